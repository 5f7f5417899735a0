package verify

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"dropsight/internal/api"
)

func counts(r api.LinkTest) string {
	english := message.NewPrinter(language.English)
	if r.Corrupt > 0 {
		return english.Sprintf("%d of %d lost and %d corrupt", r.Lost, r.Sent, r.Corrupt)
	}
	return english.Sprintf("%d of %d lost", r.Lost, r.Sent)
}

func rate(r float64) string { return strings.Replace(fmt.Sprintf("%.1e", r), "e-0", "e-", 1) }

// trafficLimit has a default, so it holds even where nobody has set the flag.
const trafficLimit = "the limit on each host's traffic, which --max-mbit can raise,"

// tooFew describes a result whose bound is too high for a clean link.
func (t *test) tooFew(r api.LinkTest) string {
	const meaningless = 0.5
	text := counts(r) + ", which shows nothing"
	if r.LossRateHigh < meaningless {
		text = counts(r) + ", which shows only that it loses under " + rate(r.LossRateHigh)
	}
	return text + t.whyFew()
}

// whyFew ends a sentence that says that there are too few probes.
func (t *test) whyFew() string {
	switch {
	case t.starved:
		return ": the hosts sent far fewer probes than they were asked to, as when they are short of CPU"
	case t.limited || t.capped:
		return ": " + trafficLimit + " leaves too few probes"
	}
	return ""
}

// whyNone says why no flow was traced across a direction.
func (t *test) whyNone(d *direction) string {
	ends := t.Topology.Links[d.link]
	aimed := slices.DeleteFunc(t.chosen(), func(f *flow) bool { return f.aim != d })
	switch {
	case len(d.from) == 0 || len(d.to) == 0:
		return "no pair of probing agents has a path across it"
	case slices.ContainsFunc(aimed, t.across) || d.expected < leastFlows || slices.ContainsFunc(t.flows, func(f *flow) bool {
		return f.aim == d && f.trace.Traced() && t.chance(f.trace.Route, d.link) >= sure && !t.usable(f)
	}):
		return "too few agents answered in time"
	case len(t.Topology.Parallel(d.link)) > 1 && slices.ContainsFunc(aimed, func(f *flow) bool {
		answered := slices.ContainsFunc(f.before.Hops, func(hop netip.Addr) bool { return slices.Contains(t.Topology.Devices[ends.To].Addrs, hop) })
		return answered && t.chance(f.trace.Route, d.link) > 0
	}):
		return fmt.Sprintf("traces do not show which of the cables from %s to %s they take", t.name(ends.From), t.name(ends.To))
	case slices.ContainsFunc(aimed, func(f *flow) bool { return f.counted }) || t.unanswered(d):
		return fmt.Sprintf("no trace crossed it, but some from %s went unanswered; try again in a few seconds", t.name(ends.From))
	}
	return noTraffic
}

// unanswered reports whether the flows across a direction's link may all be among those whose traces got no answer.
// Those that were asked again, and turned out to pass beside it, speak for the others unless those are most.
func (t *test) unanswered(d *direction) bool {
	aimed, open, chosen := 0, 0, false
	for _, f := range t.flows {
		if f.aim == d && t.usable(f) && !t.settles(f.trace, d) {
			open, chosen = open+1, chosen || f.chosen
		}
		if cmp.Or(f.aim, f.missed) == d {
			aimed++
		}
	}
	return 2*float64(open) > d.expected && (chosen || 2*open > aimed)
}

const noTraffic = "no traffic crosses it"

// Drained reports whether a test found that routes avoid the cable, either way.
func Drained(v api.Verification) bool {
	return slices.ContainsFunc(v.Directions, func(d api.LinkTest) bool { return strings.HasSuffix(d.Summary, noTraffic) })
}

// twinNote names the links that the harm could as well be on.
func (e *evidence) twinNote() string {
	var names []string
	for _, twin := range e.Topology.Twins(e.link) {
		if twin != e.link && e.crossedBy(e.across, linkSite(twin)) {
			names = append(names, e.describe(linkSite(twin)))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return ", here or on " + strings.Join(names, " or ") + ", which all the same traffic crosses"
}

// excuse says why the harm to a clean link's probes is not held against it.
func (e *evidence) excuse(r api.LinkTest, causes []site) string {
	if r.Lost+r.Corrupt == 0 {
		return ""
	}
	if i := slices.IndexFunc(causes, func(s site) bool { return e.crossedBy(e.across, s) }); i >= 0 {
		return ", but at " + e.describe(causes[i])
	}
	if r.Lost > 0 {
		return ", about as on the paths beside it"
	}
	return ""
}

// summarize makes a cable's result of its two directions'.
func summarize(there, back api.LinkTest) api.Verification {
	v := api.Verification{Directions: []api.LinkTest{there, back}}
	v.Outcome = api.Worst(there.Outcome, back.Outcome)
	fewer := there
	if back.Sent < there.Sent {
		fewer = back
	}
	switch alike := 20*max(there.Sent, back.Sent) <= 21*fewer.Sent; {
	case v.Outcome == api.Clean && alike && there.Lost+there.Corrupt+back.Lost+back.Corrupt == 0:
		v.Summary = fmt.Sprintf("%s each way, so under %s", counts(fewer), rate(fewer.LossRateHigh))
	case there.Summary == back.Summary:
		v.Summary = there.Summary
	default:
		v.Summary = fmt.Sprintf("from %s, %s; from %s, %s", there.Link.FromDevice, there.Summary, back.Link.FromDevice, back.Summary)
	}
	return v
}

// Untested returns the result for a cable that no test was begun on.
func Untested(link api.Link, why string) api.Verification {
	direction := func(l api.Link) api.LinkTest {
		return api.LinkTest{Link: l, Outcome: api.Untested, LossRateHigh: 1, Summary: why}
	}
	return summarize(direction(link), direction(link.Reverse()))
}
