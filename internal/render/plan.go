package render

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/plan"
)

// A plan's lists are cut to this many entries.
const planListed = 5

// Plan writes a plan's cost and coverage, and where it falls short.
func Plan(w io.Writer, s plan.Summary) error {
	p := newPage()
	p.row("Fabric", fmt.Sprintf("%d hosts, %d switches, %d ports, %s rack-to-rack paths", s.Hosts, s.Switches, s.Ports, si(s.Paths)))
	p.row("Profile", fmt.Sprintf("%s, for background loss of %g", s.Profile, s.Background))
	p.row("Target", fmt.Sprintf("%s probes/s through every port, and at most %s per host", si(s.Target), si(s.Cap)))
	p.row("Sensitivity", fmt.Sprintf("every probed port shows a loss of %s that lasts 2 s", percent(s.Floor)))
	if len(s.Classes) > 1 || len(s.ECT) > 0 {
		p.row("Classes", fmt.Sprintf("DSCP %s; harm to only one shows from a loss of %s",
			api.ClassList(s.Classes, s.ECT), percent(s.Floor*float64(len(s.Classes)))))
	}
	p.row("Limit", fmt.Sprintf("no host ever sends over %s Mbit/s, or over %s Mbit/s outside a test of a link", digits(s.MaxMbit), digits(s.MostMbit)))
	p.row("Traces", fmt.Sprintf("for switches that give %g replies/s; each link is traced at most every %s s", s.TraceRate, digits(s.SurveySeconds)))

	costs := [][]any{
		{"mean host", cost(s.Plan.Mean), cost(s.Naive.Mean)},
		{"busiest host", cost(s.Plan.Busiest), cost(s.Naive.Busiest)},
		{"whole fleet", cost(s.Plan.Fleet), cost(s.Naive.Fleet)},
		{"every pair of hosts in", digits(s.Plan.PairSeconds) + " s", digits(s.Naive.PairSeconds) + " s"},
		{"every path in", digits(s.Plan.PathSeconds) + " s", digits(s.Naive.PathSeconds) + " s"},
	}
	p.section("Cost and coverage", len(costs), func(i int) []any { return costs[i] },
		"", "PLAN", fmt.Sprintf("NAIVE MESH (%d probes/s per peer)", plan.NaiveRate))

	p.someOf("Busiest racks, per host", len(s.Racks), func(i int) []any {
		r := s.Racks[i]
		return []any{strings.Join(r.Switches, "+"), r.Hosts, si(r.Probes), si(r.Inbound), r.Train, r.Visit}
	}, "RACK", "HOSTS", "PROBES/S OUT", "IN", "TRAIN", "VISIT")

	if len(s.BelowTarget) == 0 {
		p.planPorts("Every port reaches the target. The thinnest", s.Thinnest[:min(planListed, len(s.Thinnest))])
	}
	p.planPorts("Ports below the target", s.BelowTarget)
	p.planPorts("Ports between switches that fall below the target while one host is gone", s.Fragile)

	if len(s.Indistinguishable) == 0 {
		p.row()
		p.row("Every port that probes cross can be told from every other.")
	}
	p.someOf("Ports that cannot be told apart, so that a finding lists them together", len(s.Indistinguishable), func(i int) []any {
		var names []string
		for _, l := range s.Indistinguishable[i] {
			names = append(names, l.String())
		}
		return []any{strings.Join(names, ", ")}
	})
	p.someOf("Hosts that are left out", len(s.Unprobed), func(i int) []any { return []any{s.Unprobed[i], s.WhyUnprobed[s.Unprobed[i]]} })
	p.someOf("Switches that no probe crosses (check that none is a server)", len(s.Uncrossed), func(i int) []any { return []any{s.Uncrossed[i]} })
	return p.writeTo(w)
}

// someOf writes the start of a section.
func (p *page) someOf(title string, n int, row func(i int) []any, header ...any) {
	if n > planListed {
		title += fmt.Sprintf(" (%d of %d; --json lists all)", planListed, n)
	}
	p.section(title, min(n, planListed), row, header...)
}

func (p *page) planPorts(title string, ports []plan.PortSummary) {
	p.someOf(title, len(ports), func(i int) []any {
		floor := percent(ports[i].Floor)
		if ports[i].Rate == 0 {
			floor = "none: no probe crosses it"
		}
		return []any{ports[i].Link, si(ports[i].Rate), si(ports[i].Reserve), floor}
	}, "PORT", "PROBES/S", "WITH A HOST GONE", "SMALLEST 2 S LOSS SEEN")
}

func cost(c plan.Cost) string {
	bits, prefix := scaled(c.Bits)
	return fmt.Sprintf("%s probes/s, %s sends/s, %s %sbit/s", si(c.Probes), si(c.Sends), bits, prefix)
}

// si writes 30160 as 30.2k.
func si(x float64) string {
	number, prefix := scaled(x)
	return number + prefix
}

func scaled(x float64) (number, prefix string) {
	for _, larger := range []string{"k", "M", "G", "T"} {
		if x >= 999.5 {
			x, prefix = x/1000, larger
		}
	}
	return digits(x), prefix
}

// digits keeps three significant digits and never uses an exponent.
func digits(x float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}
