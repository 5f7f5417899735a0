package render

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"dropsight/internal/api"
)

// placeList is one of a review's lists. Key names it in CSV.
type placeList struct {
	Key, Title string
	Places     []api.PlaceReview
}

func placeLists(r *api.Review) []placeList {
	return []placeList{
		{"worst", fmt.Sprintf("Worst places, of %d that lost or corrupted packets", r.Places), r.Worst},
		{"repeats", "Repeats", r.Repeats}, {"worsening", "Getting worse", r.Worsening},
		{"faint", "Loss that is too faint for a finding", r.Faint},
	}
}

func placeName(p api.PlaceReview) string {
	return Where(&api.Finding{Link: p.Link, Suspects: p.Suspects, Device: p.Device})
}

func groupHeader(r *api.Review) []any {
	by := strings.ToUpper(r.By)
	if by == "" {
		by = "GROUP"
	}
	return []any{by, "HOSTS", "BAD", "GOOD", "UNWATCHED", "ROUND TRIP P50", "P99"}
}

func groupRow(g api.GroupReview) []any {
	p50, p99 := "-", "-"
	if g.RoundTrips > 0 {
		p50, p99 = digits(g.P50MS)+" ms", digits(g.P99MS)+" ms"
	}
	return []any{g.Name, g.Hosts, g.BadMinutes, g.GoodMinutes, g.UnwatchedMinutes, p50, p99}
}

func placeHeader() []any { return []any{"WHERE", "LOSS", "FOR", "EPISODES", "GROWTH", "LAST FINDING"} }

func placeRow(p api.PlaceReview) []any {
	growth, last := "-", "-"
	if len(p.Findings) > 0 {
		last = p.Findings[len(p.Findings)-1]
	}
	if p.Growth > 0 {
		growth = digits(p.Growth) + "x"
	}
	if p.Open {
		last += " (open)"
	}
	harmed := span(time.Duration(p.HarmedSeconds * float64(time.Second)))
	return []any{placeName(p), percent(p.LossRate), harmed, p.Episodes, growth, last}
}

// Review writes a review as tables.
func Review(w io.Writer, r *api.Review) error {
	p := newPage()
	p.row(fmt.Sprintf("From %s to %s", seconds(r.Since), seconds(r.Until)))
	p.section("Minutes", len(r.Groups), func(i int) []any { return groupRow(r.Groups[i]) }, groupHeader(r)...)
	for _, list := range placeLists(r) {
		p.section(list.Title, len(list.Places), func(i int) []any { return placeRow(list.Places[i]) }, placeHeader()...)
	}
	if r.Places == 0 {
		p.row()
		p.row("No finding of this time names or lists a link.")
	}
	return p.writeTo(w)
}

// ReviewCSV writes a review as one table, whose first column says what each row is about.
func ReviewCSV(w io.Writer, r *api.Review) error {
	rows := [][]string{{
		"list", "name", "hosts", "bad_minutes", "good_minutes", "unwatched_minutes", "p50_ms", "p99_ms",
		"loss_rate", "harmed_seconds", "episodes", "growth", "findings",
	}}
	known := func(n float64) string {
		if n == 0 {
			return ""
		}
		return strconv.FormatFloat(n, 'f', -1, 64)
	}
	for _, g := range r.Groups {
		rows = append(rows, []string{
			"group", cell(g.Name), strconv.Itoa(g.Hosts), strconv.Itoa(g.BadMinutes), strconv.Itoa(g.GoodMinutes),
			strconv.Itoa(g.UnwatchedMinutes), known(g.P50MS), known(g.P99MS), "", "", "", "", "",
		})
	}
	for _, list := range placeLists(r) {
		for _, p := range list.Places {
			rows = append(rows, []string{
				list.Key, cell(placeName(p)), "", "", "", "", "", "", known(p.LossRate), known(p.HarmedSeconds),
				strconv.Itoa(p.Episodes), known(p.Growth), cell(strings.Join(p.Findings, " ")),
			})
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}
