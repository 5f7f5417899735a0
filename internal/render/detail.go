package render

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// Finding writes all that is known of one finding.
func Finding(w io.Writer, f *api.Finding) error {
	p := newPage()
	p.row("Finding", fmt.Sprintf("%s (%s, %s, %s)", f.ID, f.Graded(), f.Kind, f.State))
	p.row("Where", Where(f))
	p.row("What", What(f))
	if f.LossRateHigh > 0 {
		p.row("95% range", percent(f.LossRateLow)+" to "+percent(f.LossRateHigh))
	}
	if f.LossRatePeak > 0 {
		p.row("Peak", percent(f.LossRatePeak))
	}
	p.field("Why", f.Why)
	p.field("Confirmed", confirmation(f))
	p.field("Drain", drain(f.Drain))
	p.field("Ending", ending(f))
	if f.Hits > 0 {
		p.row("Harmed", count(f.Harmed, "probe")+" in "+count(f.Hits, "train"))
	}
	if f.Pending.Hits > 0 {
		p.row("Pending", count(f.Pending.Harmed, "probe")+" of those, in "+count(f.Pending.Hits, "train")+", may yet arrive late")
	}
	if slices.ContainsFunc(f.Classes, func(dscp int) bool { return dscp != 0 }) {
		p.row("DSCP", strings.Trim(fmt.Sprint(f.Classes), "[]"))
	}
	p.row("Started", millis(f.Started))
	p.row("Last seen", fmt.Sprintf("%s (%s later)", millis(f.LastSeen), span(f.LastSeen.Sub(f.Started))))
	p.row("Opened", millis(f.Opened))
	p.field("Timeline", sparkline(f.Timeline))
	acks := f.Acknowledgements
	if len(acks) == 0 && f.Acknowledged != nil {
		acks = []api.Acknowledgement{*f.Acknowledged}
	}
	for _, ack := range acks {
		p.row("Acknowledged", fmt.Sprintf("by %s at %s", ack.By, seconds(ack.At)))
		p.field("Note", ack.Note)
	}

	p.section("Suspects", len(f.Suspects), func(i int) []any { return []any{f.Suspects[i]} })
	p.section("Tests", len(f.Verified), func(i int) []any {
		test := f.Verified[i]
		return []any{seconds(test.At), cmp.Or(test.By, "-"), test.Outcome, test.Summary}
	}, "AT", "BY", "OUTCOME", "RESULT")
	p.section("Unreachable, on some paths or on all", len(f.Unreachable), func(i int) []any {
		return []any{f.Unreachable[i].From, f.Unreachable[i].To}
	}, "FROM", "TO")
	title, harmed, share := "Loss by packet size", "LOST", "LOSS"
	if f.Kind != api.Loss && f.Kind != api.Congestion && f.LinkFault() {
		title, harmed, share = "Harm by packet size", "HARMED", "SHARE"
	}
	p.section(title, len(f.Sizes), func(i int) []any {
		s := f.Sizes[i]
		return []any{fmt.Sprintf("%d to %d", s.MinBytes, s.MaxBytes), s.Harmed, percent(s.LossRate)}
	}, "IP BYTES", harmed, share)
	flipped := f.AllFlips()
	p.section("Flips", len(flipped), func(i int) []any {
		flip := flipped[i]
		return []any{flip.Layer, flip.Offset, flip.Bit, flip.Value, flip.Count}
	}, "LAYER", "BYTE", "BIT", "ARRIVED AS", "COUNT")
	tuples(p, "Five-tuples that were hit", f.Tuples, f.Paths)
	tuples(p, "Five-tuples that were not", f.CleanTuples, f.Paths)
	p.section("Other links that hits crossed", len(f.Rivals), func(i int) []any {
		return []any{f.Rivals[i].Link, count(f.Rivals[i].Explains, "hit")}
	}, "LINK", "EXPLAINS")
	p.section("Witnesses, each on its own clock", len(f.Witnesses), func(i int) []any {
		w := f.Witnesses[i]
		return []any{w.Receiver, millis(w.FirstLoss), millis(w.Onset), millis(w.OnsetEarliest)}
	}, "RECEIVER", "FIRST LOSS", "ONSET", "ONSET AT THE EARLIEST")
	return p.writeTo(w)
}

// ending says how a closed finding's harm stopped, and what tests have shown since.
func ending(f *api.Finding) string {
	if f.State != api.Closed {
		return ""
	}
	switch f.Proof() {
	case api.Clean:
		return "It has tested clean since."
	case api.Harmed:
		return "It failed its last test, so it is not repaired."
	}
	return map[api.Ending]string{
		api.UnderTraffic: "The harm stopped while probes still crossed the link.",
		api.Drained:      "Routes moved off the link, which is no repair.",
	}[f.Ending]
}

func tuples(p *page, title string, tuples []api.Tuple, routes []api.Route) {
	p.section(title, len(tuples), func(i int) []any {
		t, path := tuples[i], "not traced"
		if j := slices.IndexFunc(routes, func(r api.Route) bool { return r.Tuple == t }); j >= 0 {
			path = cmp.Or(route(routes[j]), path)
		}
		return []any{t.Proto, netip.AddrPortFrom(t.Src, t.SrcPort), netip.AddrPortFrom(t.Dst, t.DstPort), path}
	}, "PROTO", "FROM", "TO", "PATH")
}

// route prefers devices to the addresses that they answered from. A star stands for an unknown hop.
func route(r api.Route) string {
	var names []string
	for _, device := range r.Devices {
		names = append(names, cmp.Or(device, "*"))
	}
	if len(names) == 0 {
		for _, hop := range r.Hops {
			text, _ := hop.MarshalText()
			names = append(names, cmp.Or(string(text), "*"))
		}
	}
	return strings.Join(names, " > ")
}

// sparkline draws a timeline with time to scale.
func sparkline(moments []api.Moment) string {
	const width = 48
	if len(moments) < 2 {
		return ""
	}
	first, last := moments[0].OffsetMS, moments[len(moments)-1].OffsetMS
	bars := make([]int, min(width, len(moments)))
	for _, m := range moments {
		i := (m.OffsetMS - first) * int64(len(bars)-1) / max(last-first, 1)
		bars[min(max(int(i), 0), len(bars)-1)] += max(m.Harmed, 0)
	}
	levels, top := []rune("_▁▂▃▄▅▆▇█"), max(slices.Max(bars), 1)
	var line []rune
	for _, n := range bars {
		line = append(line, levels[(n*8+top-1)/top])
	}
	return string(line)
}

// confirmation says whether later probes have borne out a finding's place, if it has one.
func confirmation(f *api.Finding) string {
	switch {
	case f.Confirmed:
		return "yes, by later probes on other five-tuples"
	case len(f.Links()) > 0 && f.State != api.Withdrawn:
		return "no"
	}
	return ""
}
