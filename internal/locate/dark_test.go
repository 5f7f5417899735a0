package locate_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// pagesWhileTracesDraw silences the victim's rack, and reports whether it pages. Traces from another rack of its pod
// draw these answers in turn. A hop is a switch's name, an address, or empty for no answer. Until then the rack's
// switch has answered them from lastHop.
func pagesWhileTracesDraw(t *testing.T, lastHop string, traces ...[]string) bool {
	d := newDesk(t, build(t, clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 2, 2}}}, ECMP: 2}))
	address := func(name string) netip.Addr {
		if device, ok := d.topo.Named(name); ok {
			return d.topo.Devices[device].Addrs[0]
		}
		a, _ := netip.ParseAddr(name)
		return a
	}
	const sender = "host-0-1-1-0"
	tuple := api.Tuple{Src: address(sender), Dst: address(victim), SrcPort: 1, DstPort: 2}
	trace := func(hops []string) *api.Path {
		path := &api.Path{At: at(d.now), Asked: 0b111}
		for _, hop := range hops {
			path.Hops = append(path.Hops, address(hop))
		}
		return path
	}
	there := trace([]string{"tor-0-1-1", "agg-0-1-0", lastHop})
	back := trace([]string{"tor-0-1-0", "agg-0-1-0", "tor-0-1-1"})
	d.report(sender, api.Report{Surveys: []api.Survey{{Tuple: tuple, Path: *there}}})
	d.report(victim, api.Report{Surveys: []api.Survey{{Tuple: api.Tuple{Src: tuple.Dst, Dst: tuple.Src}, Path: *back}}})
	for name := range d.beats {
		d.down[name] = strings.HasPrefix(name, "host-0-1-0-")
	}
	for i := range 30 {
		d.wait(sec)
		visit := api.Unanswered{Tuple: tuple, Trains: 1, Sent: 1, At: at(d.now), Path: trace(traces[i%len(traces)])}
		d.report(sender, api.Report{Unanswered: []api.Unanswered{visit}})
	}
	return slices.ContainsFunc(d.findings, func(f api.Finding) bool { return f.Severity == api.Critical })
}

func TestADarkRackPagesWhereverItsTracesEnd(t *testing.T) {
	blank, unlisted := []string{"", "", ""}, []string{"tor-0-1-1", "agg-0-1-0", "203.0.113.1"}
	for name, c := range map[string]struct {
		traces [][]string
		pages  bool
	}{
		"a summary route":            {[][]string{{"tor-0-1-1", "agg-0-1-0", ""}}, true},
		"no route":                   {[][]string{blank}, true},
		"a default route":            {[][]string{{"tor-0-1-1", "agg-0-1-0", "tor-0-1-2"}}, true},
		"a loop":                     {[][]string{{"tor-0-1-1", "agg-0-1-0", "tor-0-1-1"}}, true},
		"paused, with few answers":   {[][]string{blank, blank, blank, {"", "", "tor-0-1-0"}}, false},
		"paused, behind a tunnel":    {[][]string{blank, {"tor-0-1-1", "tor-0-1-0", ""}}, false},
		"paused, past a wrong cable": {[][]string{blank, {"tor-0-1-1", "agg-0-0-0", "tor-0-1-0"}}, false},
		"an unlisted border router":  {[][]string{unlisted}, true},
	} {
		if pages := pagesWhileTracesDraw(t, "tor-0-1-0", c.traces...); pages != c.pages {
			t.Errorf("%s: it pages: %t", name, pages)
		}
	}
	if pagesWhileTracesDraw(t, unlisted[2], blank, unlisted) {
		t.Error("a paused rack pages, whose switch has always answered from an unlisted address")
	}
}
