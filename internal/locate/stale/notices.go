package stale

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
)

// answerWithin is how long after the first probes some switch should have answered a trace.
const answerWithin = 12 * time.Second

// answers is what a sample of traces has shown of how switches answer.
type answers struct {
	probing        api.Instant // since when agents have sent probes that could be traced
	some, skipping int         // traces with an answer, and those of them that skipped a switch
}

// Heartbeat samples the first trace in a heartbeat that has its five-tuple and an answer.
func (t *Topology) Heartbeat(hb *api.Heartbeat, now api.Instant) {
	if t.answers.probing == 0 && hb.Counters.Received > 0 && len(t.fabric.Switches) > 1 {
		t.answers.probing = now
	}
	for i := range hb.Surveys {
		if t.sample(hb.Surveys[i].Tuple, &hb.Surveys[i].Path) {
			return
		}
	}
	if hb.Mapped == nil {
		return
	}
	for _, news := range hb.Mapped.Tuples {
		if news.New != nil && len(news.Traces) > 0 && t.sample(news.New.Tuple, &news.Traces[0].Path) {
			return
		}
	}
}

// sample counts a trace, and reports whether it had an answer.
func (t *Topology) sample(tuple api.Tuple, path *api.Path) bool {
	if !slices.ContainsFunc(path.Hops, netip.Addr.IsValid) {
		return false
	}
	t.answers.some++
	trace, _ := t.fabric.Trace(tuple, path)
	if trace.Hidden > 0 {
		t.answers.skipping++
	}
	return true
}

// Notices returns what an operator should know about the topology and the traces. unstable is as for Due.
func (t *Topology) Notices(now api.Instant, unstable bool) []string {
	notices, a := t.sentences(t.standing()), &t.answers
	if unstable {
		notices = append(notices, "A five-tuple does not keep to one path: switches spray packets, use flowlets or "+
			"hash the TTL. Traces are set aside, so a fault between switches gives its ECMP group as a shortlist.")
	}
	if a.some == 0 && a.probing != 0 && now.Sub(a.probing) > answerWithin {
		notices = append(notices, "No switch answers traces: hosts may be bridged to each other, as inside a VXLAN "+
			"overlay, or ICMP time exceeded is filtered. A fault between switches gives a shortlist from the counts alone.")
	}
	if a.skipping >= standsAfter {
		notices = append(notices, fmt.Sprintf("%d%% of traces skip a switch, as they do across a layer-2 hop or inside "+
			"a VXLAN overlay. Links that traces cannot separate are listed together.", max(100*a.skipping/a.some, 1)))
	}
	return notices
}
