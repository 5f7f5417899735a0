package score

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
)

// unseenFor is the longest that a host may be blind while its pairs still pass for watched.
const unseenFor = 1500 * time.Millisecond

// PairTally counts the answers of `between` by what was true.
type PairTally struct {
	// Quiet pairs were watched and unharmed. The next two are those called clean, and harmed.
	Quiet       int `json:"quiet"`
	QuietClean  int `json:"quiet_clean"`
	QuietHarmed int `json:"quiet_harmed"`
	// QuietVague were not called clean only because the locator had not placed a fault that was elsewhere.
	QuietVague int `json:"quiet_vague"`
	// Reported pairs were harmed by a fault that has a finding. Any that is called clean fails the run.
	Reported       int `json:"reported"`
	ReportedHarmed int `json:"reported_harmed"`
	ReportedClean  int `json:"reported_clean"`
	// Missed pairs were harmed only by faults without one.
	Missed      int `json:"missed"`
	MissedClean int `json:"missed_clean"`
	// Blind pairs were unharmed, but the agent of either was down. Any that is called clean fails the run.
	Blind      int `json:"blind"`
	BlindClean int `json:"blind_clean"`
	// Drained pairs were unharmed, with a drained link on a path.
	Drained      int `json:"drained"`
	DrainedClean int `json:"drained_clean"`
	// Troubled pairs had some other event, such as a partition or an overload.
	Troubled int `json:"troubled"`
}

// Add adds o to t.
func (t *PairTally) Add(o PairTally) {
	*t = PairTally{
		t.Quiet + o.Quiet, t.QuietClean + o.QuietClean, t.QuietHarmed + o.QuietHarmed, t.QuietVague + o.QuietVague,
		t.Reported + o.Reported, t.ReportedHarmed + o.ReportedHarmed, t.ReportedClean + o.ReportedClean,
		t.Missed + o.Missed, t.MissedClean + o.MissedClean, t.Blind + o.Blind, t.BlindClean + o.BlindClean, t.Drained + o.Drained, t.DrainedClean + o.DrainedClean, t.Troubled + o.Troubled,
	}
}

func (t PairTally) String() string {
	return fmt.Sprintf("clean for %d of %d watched and unharmed (%.1f%%; %.1f%% without the %d that a shortlist or an unlocated finding spoilt; harmed for %d), "+
		"%d of %d harmed by a reported fault (harmed for %d), "+
		"%d of %d harmed by an unreported one, %d of %d with an agent down, %d of %d with a drained link; %d had other trouble",
		t.QuietClean, t.Quiet, 100*share(t.QuietClean, t.Quiet), 100*share(t.QuietClean, t.Quiet-t.QuietVague), t.QuietVague, t.QuietHarmed, t.ReportedClean, t.Reported, t.ReportedHarmed,
		t.MissedClean, t.Missed, t.BlindClean, t.Blind, t.DrainedClean, t.Drained, t.Troubled)
}

// JudgePairs adds the answers of `between` to a run's score. It returns what was true of each pair.
func JudgePairs(r *Run, answers []api.Between, s *Score) (truths []string) {
	j := newJudge(r)
	j.score = s
	t, reported := &s.Pairs, map[*fault]bool{}
	for _, f := range j.faults {
		h, _ := j.find(f)
		reported[f] = h != nil || j.missed(f) != Unreported
	}
	for i := range answers {
		a := &answers[i]
		truth, clean, harmed := j.truthOf(a, reported), count(a.Outcome == api.Clean), count(a.Outcome == api.Harmed)
		switch truths = append(truths, truth); truth {
		case "reported":
			t.Add(PairTally{Reported: 1, ReportedClean: clean, ReportedHarmed: harmed})
		case "missed":
			t.Add(PairTally{Missed: 1, MissedClean: clean})
		case "blind":
			t.Add(PairTally{Blind: 1, BlindClean: clean})
		case "drained":
			t.Add(PairTally{Drained: 1, DrainedClean: clean})
		case "troubled":
			t.Troubled++
		default:
			t.Add(PairTally{Quiet: 1, QuietClean: clean, QuietHarmed: harmed, QuietVague: count(clean == 0 && vague(a))})
		}
		if clean == 1 && (truth == "reported" || truth == "blind") {
			j.failGravely("between %s and %s from %s to %s is clean, but they were %s", a.A, a.B, j.clock(a.Since), j.clock(a.Until),
				map[string]string{"reported": "harmed by a reported fault", "blind": "not watched"}[truth])
		}
	}
	s.OK = len(s.Failures) == 0
	return truths
}

// vague reports whether all that an answer has against a pair is findings of its time that name no one place.
func vague(a *api.Between) bool {
	return len(a.Unwatched) == 0 && !slices.ContainsFunc(a.Findings, func(f api.Relevant) bool {
		placed := f.Link != nil || f.Device != "" || f.Kind == api.Host
		return f.Bearing != api.OnHost && (placed || !(Span{f.Started, f.LastSeen}).overlaps(Span{a.Since, a.Until}))
	})
}

func (j *judge) truthOf(a *api.Between, reported map[*fault]bool) string {
	during, links := Span{a.Since, a.Until}, linksBetween(j.Scenario.Clos, a.A, a.B)
	is := map[string]bool{}
	for _, f := range j.faults {
		switch {
		case !links[f.link] || !f.active.overlaps(during):
		case f.kind() == "" || f.Do == "blackhole" && !f.swallows(a.A, a.B) && !f.swallows(a.B, a.A): // it does them no harm
			is["troubled"] = true
		case f.Do == "congest" && (f.Probes == 0 || !(Span{f.First, f.Last}).overlaps(during)): // its queue overflows only in bursts
			is["troubled"] = true
		case reported[f]:
			is["reported"] = true
		default:
			is["missed"] = true
		}
	}
	for i := range j.Events {
		e := &j.Events[i]
		own := slices.Contains(e.Hosts, a.A) || slices.Contains(e.Hosts, a.B)
		down := e.Span
		if e.Do == "agent_join" {
			down = Span{j.Zero, e.Start}
		}
		switch overlap := earlier(down.End, during.End).Sub(later(down.Start, during.Start)); {
		case overlap < 0:
		case own && overlap > unseenFor && slices.Contains([]string{"agent_kill", "agent_stop", "agent_pause", "agent_join"}, e.Do):
			is["blind"] = true
		case own && !e.SetsClock() && e.Do != "clock_jump":
			is["troubled"] = true
		case (e.Do == "drain" || e.Do == "link_down") && slices.ContainsFunc(bothWays(e.Links), func(l api.Link) bool { return links[l] }):
			is["drained"] = true
		}
	}
	for _, truth := range []string{"reported", "missed", "blind", "drained", "troubled"} {
		if is[truth] {
			return truth
		}
	}
	return "quiet"
}

// swallows reports whether a black hole discards what one host sends to another.
func (f *fault) swallows(from, to string) bool {
	for p := range f.Pairs {
		if p.Receiver == to && (p.Sender == from || f.PairShare == 0) {
			return true
		}
	}
	return false
}

// linksBetween returns the links of the shortest paths between two hosts, both ways.
func linksBetween(c *clos.Clos, a, b string) map[api.Link]bool {
	from, _ := c.Named(a)
	to, _ := c.Named(b)
	near, far, links := hopsFrom(c, from), hopsFrom(c, to), map[api.Link]bool{}
	forwards := func(d int) bool { return d == from || d == to || len(c.Devices[d].Down) > 0 }
	for id, l := range c.Links {
		if forwards(l.From) && forwards(l.To) && near[l.From]+1+far[l.To] == near[to] {
			links[c.API(id)], links[c.API(id^1)] = true, true
		}
	}
	return links
}

// hopsFrom returns each device's distance from a host. Other hosts forward nothing.
func hopsFrom(c *clos.Clos, host int) []int {
	hops := slices.Repeat([]int{len(c.Devices)}, len(c.Devices))
	hops[host] = 0
	for queue := []int{host}; len(queue) > 0; queue = queue[1:] {
		d := &c.Devices[queue[0]]
		for _, id := range slices.Concat(d.Up, d.Down) {
			if next := c.Links[id].To; hops[next] == len(c.Devices) && (queue[0] == host || len(d.Down) > 0) {
				hops[next], queue = hops[queue[0]]+1, append(queue, next)
			}
		}
	}
	return hops
}
