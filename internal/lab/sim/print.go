package sim

import (
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"text/tabwriter"
)

// Row is a campaign with its result.
type Row struct {
	Campaign Campaign `json:"campaign"`
	*Result
}

// Sum adds up the rows of like campaigns. They must have come from JSON, which leaves out seeds and sizes.
func Sum(rows []Row) (sums []Row) {
	for _, r := range rows {
		i := slices.IndexFunc(sums, func(sum Row) bool { return reflect.DeepEqual(sum.Campaign, r.Campaign) })
		if i < 0 {
			i, sums = len(sums), append(sums, Row{r.Campaign, &Result{}})
		}
		if r.Result != nil {
			sums[i].Add(r.Result)
		}
	}
	return sums
}

// cells returns the headings and the values of a row, in turn.
func (r Row) cells() []any {
	c, cost := r.Campaign, &r.Cost
	timed := r.OnsetError.Total(math.MaxInt)
	seconds := func(h Histogram, q float64) string { return figure("%.2fs", h.Quantile(q, r.Counts[Due])/1000) }
	cells := []any{
		"background", c.Background, "measured", figure("%.2g", cost.Background/cost.Seconds),
		"uneven", c.Uneven, "threshold", orDefault(c.Threshold), "follow-up", orDefault(float64(c.FollowUp)),
		"probes/s per port", figure("%.0f", cost.PerPort()), "of those, follow-ups", percent(cost.Retests / (cost.Probes + cost.Retests + cost.Tests)),
		"tests, of routine probes", percent(cost.Tests / cost.Probes),
		"loss", fmt.Sprintf("%g%%", 100*c.Rate), "for", c.For,
		"faults due", r.Counts[Due], "excused", r.Counts[Excused],
		"named", percent(r.Share(Named, Due)), "shortlisted", r.Counts[Shortlisted], "of those, inseparable", r.Counts[Inseparable],
		"never named", r.Counts[Due] - r.Counts[Named],
		"p50", figure("%.2fs", r.Seconds(0.5)), "p90", figure("%.2fs", r.Seconds(0.9)), "p99", figure("%.2fs", r.Seconds(0.99)),
		"p50 since first loss", seconds(r.SinceLoss, 0.5), "p90 since first loss", seconds(r.SinceLoss, 0.9), "p99 since first loss", seconds(r.SinceLoss, 0.99),
		"p50 until critical", seconds(r.Page, 0.5), "p99 until critical", seconds(r.Page, 0.99), "undergraded", r.Counts[Undergraded],
		"findings per fault", figure("%.3f", r.Share(Findings, Named)), "loss in 95% range", percent(r.Share(InRange, Named)),
		"first loss within 50 ms", percent(float64(r.FirstLossError.Total(50)) / float64(timed)),
		"first loss, p99", figure("%.0fms", r.FirstLossError.Quantile(0.99, timed)),
		"onset within 50 ms", percent(float64(r.OnsetError.Total(50)) / float64(timed)), "onset bounded", percent(r.Share(Bounded, Named)),
	}
	counts := wrongs
	if c.Standing.Links > 0 {
		counts = slices.Concat(wrongs, []Count{StandingDue}, StandingWrongs)
	}
	for _, count := range counts {
		cells = append(cells, strings.ReplaceAll(string(count), "_", " "), r.Counts[count])
	}
	return append(cells,
		"fleet-hours", figure("%.2f", cost.Seconds/3600), "hits/s", figure("%.0f", cost.Hits/cost.Seconds),
		"trace probes/s", figure("%.0f", cost.Traces/cost.Seconds), "answered", percent(cost.Replies/cost.Traces),
		"locator, of a core", percent(cost.LocatorSeconds/cost.Seconds), "its longest call", figure("%.0fms", 1000*cost.LongestCall))
}

// Print writes a table with a column for each row of results, and then their notes.
func Print(w io.Writer, rows []Row) error {
	var lines []string
	for _, r := range rows {
		for i, cell := range slices.Collect(slices.Chunk(r.cells(), 2)) {
			if i == len(lines) {
				lines = append(lines, fmt.Sprint(cell[0]))
			}
			lines[i] += fmt.Sprint("\t", cell[1])
		}
	}
	for i, r := range rows {
		for _, n := range slices.Concat(r.Notes, r.Slowest) {
			lines = append(lines, fmt.Sprintf("column %d, --seed %d --only %d: %s", i+1, n.Seed, n.Fleet, n.Text))
		}
	}
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, line := range lines {
		fmt.Fprintln(t, line)
	}
	return t.Flush()
}

func orDefault(v float64) any {
	switch {
	case v == 0:
		return "default"
	case v < 0:
		return "none"
	}
	return v
}

func percent(share float64) string { return figure("%.2f%%", 100*share) }

func figure(format string, v float64) string {
	switch {
	case math.IsNaN(v):
		return "-"
	case math.IsInf(v, 1):
		return "never"
	}
	return fmt.Sprintf(format, v)
}
