package lab

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/parts"
	"dropsight/internal/lab/score"
)

// account is what one part did and counted, with every time in the lab's.
type account struct {
	Hosts    []string              // whose agents it ran
	Events   map[string]score.Span // by ID
	Clocks   map[string][]score.ClockSetting
	Stalls   []score.Span
	Counts   fabric.Counts
	Minutes  []fabric.Coverage // of the probes that its own hosts received
	PeakICMP int
	Usage    []score.Usage
	Problems []string
	Cost     partCost
}

func (p *part) account(run *score.Run, cost partCost) account {
	lab := p.mesh.Clock.Lab
	a := account{
		Events: map[string]score.Span{}, Clocks: map[string][]score.ClockSetting{}, Cost: cost,
		Counts: run.Counts, Minutes: run.Minutes, PeakICMP: run.PeakICMP, Usage: run.Usage, Problems: run.Problems,
	}
	a.Hosts = slices.Collect(maps.Keys(p.agents))
	for _, e := range run.Events {
		a.Events[e.ID] = score.Span{Start: lab(e.Start), End: lab(e.End)}
	}
	for host, settings := range run.Clocks {
		for _, setting := range settings {
			setting.From = lab(setting.From)
			a.Clocks[host] = append(a.Clocks[host], setting)
		}
	}
	for _, stall := range run.Stalls {
		a.Stalls = append(a.Stalls, score.Span{Start: lab(stall.Start), End: lab(stall.End)})
	}
	if n, err := p.gateway.Overflows(); err != nil {
		a.Problems = append(a.Problems, err.Error())
	} else {
		p.mesh.Management.Drop(fmt.Sprintf("the queue of part %d's gateway", p.mesh.Index), n)
	}
	for _, tunnel := range []*parts.Tunnel{p.mesh.Fabric, p.mesh.Management} {
		drops, stalls := tunnel.Trouble()
		maps.Copy(a.Counts.Drops, drops)
		for _, stall := range stalls {
			a.Stalls = append(a.Stalls, score.Span{Start: stall[0], End: stall[1]})
		}
	}
	if doubt := p.mesh.Clock.Doubt(); doubt >= mostClockError {
		a.Problems = append(a.Problems, fmt.Sprintf("it knew the lab's time only to within %s", doubt))
	}
	return a
}

// mergeAccounts turns the judge's run into the whole lab's. The accounts are those of all parts, in order.
func mergeAccounts(run *score.Run, accounts []account) {
	run.Clocks, run.Counts = map[string][]score.ClockSetting{}, fabric.NewCounts()
	run.Stalls, run.Minutes, run.Usage, run.Problems = nil, nil, nil, nil
	run.StallsAt = map[string][]score.Span{}
	for part, a := range accounts {
		for _, host := range a.Hosts {
			run.StallsAt[host] = a.Stalls
		}
		// An event lasts from when the first part began it until the last ended it.
		for i, e := range run.Events {
			if span, ok := a.Events[e.ID]; ok {
				run.Events[i].Span = covering(e.Span, span)
			}
		}
		maps.Copy(run.Clocks, a.Clocks)
		addCounts(&run.Counts, a.Counts)
		run.PeakICMP = max(run.PeakICMP, a.PeakICMP)
		run.Stalls, run.Usage = append(run.Stalls, a.Stalls...), append(run.Usage, a.Usage...)
		for _, problem := range a.Problems {
			run.Problems = append(run.Problems, fmt.Sprintf("part %d: %s", part, problem))
		}
	}
	run.Stalls, run.Minutes = joinSpans(run.Stalls), mergeMinutes(accounts)
}

func addCounts(sum *fabric.Counts, c fabric.Counts) {
	sum.Probes, sum.Bytes, sum.Sends = sum.Probes+c.Probes, sum.Bytes+c.Bytes, sum.Sends+c.Sends
	addEach(sum.PerLink, c.PerLink)
	addEach(sum.Exposed, c.Exposed)
	addEach(sum.Drops, c.Drops)
	addEach(sum.Replies, c.Replies)
	addEach(sum.Limited, c.Limited)
}

func addEach[K comparable](sum, counts map[K]uint64) {
	for key, n := range counts {
		sum[key] += n
	}
}

// mergeMinutes adds up the visits in the minutes that all parts completed. A path or a pair ends in one part only.
func mergeMinutes(accounts []account) []fabric.Coverage {
	minutes := slices.Clone(accounts[0].Minutes)
	for _, a := range accounts[1:] {
		minutes = minutes[:min(len(minutes), len(a.Minutes))]
		for i := range minutes {
			minutes[i].PathsMissed -= a.Minutes[i].Paths - a.Minutes[i].PathsMissed
			minutes[i].PairsMissed -= a.Minutes[i].Pairs - a.Minutes[i].PairsMissed
		}
	}
	return minutes
}

// joinSpans makes one span of those that overlap.
func joinSpans(spans []score.Span) (joined []score.Span) {
	slices.SortFunc(spans, func(a, b score.Span) int { return a.Start.Compare(b.Start) })
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && !span.Start.After(joined[last].End) {
			joined[last] = covering(joined[last], span)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

func covering(a, b score.Span) score.Span {
	return score.Span{
		Start: slices.MinFunc([]time.Time{a.Start, b.Start}, time.Time.Compare),
		End:   slices.MaxFunc([]time.Time{a.End, b.End}, time.Time.Compare),
	}
}
