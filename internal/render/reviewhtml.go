package render

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"time"

	"dropsight/internal/api"
)

//go:embed review.html
var reviewHTML string

// bar is one rectangle of a plot, whose height is 1.
type bar struct {
	X           int
	Top, Height float64
	Class, Text string
}

type plottedRow struct {
	Cells []any
	Steps int
	Bars  []bar
}

type plottedTable struct {
	Title  string
	Header []any
	Rows   []plottedRow
}

// ReviewHTML writes a review as one page with plots, which needs no script and no other file.
func ReviewHTML(w io.Writer, r *api.Review) error {
	startOf := func(step int) string {
		return seconds(r.Since.Add(time.Duration(float64(step) * r.Step * float64(time.Second))))
	}
	minutes := plottedTable{Title: "Minutes", Header: append(groupHeader(r), "BAD AND UNWATCHED")}
	for _, g := range r.Groups {
		row, whole := plottedRow{Cells: groupRow(g), Steps: len(g.Bad)}, r.Step/60
		for i := range g.Bad {
			bad, unwatched := visible(float64(g.Bad[i])/whole), float64(g.Unwatched[i])/whole
			text := fmt.Sprintf("From %s: %d bad, %d unwatched", startOf(i), g.Bad[i], g.Unwatched[i])
			row.Bars = append(row.Bars, bar{i, 0, unwatched, "unwatched", text}, bar{i, 1 - bad, bad, "bad", text})
		}
		minutes.Rows = append(minutes.Rows, row)
	}
	tables := []plottedTable{minutes}
	for _, list := range placeLists(r) {
		table := plottedTable{Title: list.Title, Header: append(placeHeader(), "LOSS WHILE HARMED")}
		for _, p := range list.Places {
			row, most := plottedRow{Cells: placeRow(p), Steps: len(p.Rates)}, slices.Max(p.Rates)
			for i, rate := range p.Rates {
				if rate > 0 {
					height := visible(rate / most)
					row.Bars = append(row.Bars, bar{i, 1 - height, height, "bad", "From " + startOf(i) + ": " + percent(rate)})
				}
			}
			table.Rows = append(table.Rows, row)
		}
		tables = append(tables, table)
	}
	page, err := template.New("review").Parse(reviewHTML)
	if err != nil {
		return err
	}
	return page.Execute(w, map[string]any{"Since": seconds(r.Since), "Until": seconds(r.Until), "Tables": tables})
}

// visible keeps a bar that is not empty from vanishing.
func visible(height float64) float64 {
	if height == 0 {
		return 0
	}
	return max(height, 0.06)
}
