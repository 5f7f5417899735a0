package finding

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/publish"
	"dropsight/internal/topology"
)

// publish makes the next version of a finding.
func (b *Book) publish(f *finding, state api.State, p *publish.Publisher) api.Finding {
	f.tidy()
	if f.Published == "" && f.kind == api.Delay {
		b.succeedHarm(f)
	}
	var out api.Finding
	if state == api.Withdrawn {
		out = withdrawn(f, p)
	} else {
		out = b.describe(f, state, p)
	}
	for _, e := range f.hits {
		e.saved = e.final && state != api.Withdrawn
	}
	out.Checkpoint = b.checkpoint(f)
	f.shown, f.robbed = &out, false
	return out
}

// succeedHarm gives a finding of delay the id under which its late probes were shown as missing.
func (b *Book) succeedHarm(f *finding) {
	harm := b.beside(f, api.Loss, func(other *finding) bool { return other.stands() && !other.lost })
	if harm != nil {
		f.Record, harm.Record, harm.shown, harm.robbed = harm.Record, publish.Record{}, nil, false
	}
}

func (b *Book) describe(f *finding, state api.State, p *publish.Publisher) api.Finding {
	total := f.past.clone()
	for _, e := range f.hits {
		total.add(e)
	}
	during := interval.Of(b.firstLoss(f), total.during.Until)
	out := p.Publish(&f.Record, state, during, fmt.Sprint(f.kind, f.where.Links))
	out.Kind, out.Severity = b.kindOf(f), api.Warning
	if f.critical {
		out.Severity = api.Critical
	}
	out.Hits, out.Harmed, out.Pending = total.trains, total.harmed, total.pending
	out.Classes, out.Timeline = total.classList(), total.timeline(out.From)
	out.SetFlips(total.flipList())
	total.extent.Describe(&out, f.quietToClose())
	out.LossRate, out.LossRateLow, out.LossRateHigh = f.rate.PerProbe, f.rate.Low, f.rate.High
	if f.kind == api.Delay {
		out.DelayMS = float64(total.delay) / float64(max(total.trains, 1)) / float64(time.Millisecond)
	}
	if state == api.Closed {
		out.Ending = b.ending(f)
	}
	sure := b.surest(f, f.hits)
	b.describePlace(&out, f)
	b.describeTuples(&out, f, sure)
	b.sizes.describe(&out, sure)
	out.Unreachable = b.unreachable(&out, f)
	out.Witnesses, out.Rivals = b.witnesses(f, max(out.From, f.rise)), b.rivals(f, sure)
	out.Why = b.why(&out, f)
	if f.shown != nil {
		keep(&out, f)
	}
	for _, e := range f.hits {
		if len(out.Reports) < publish.MaxReports && e.final {
			out.Reports = appendNew(out.Reports, e.Seq)
		}
	}
	slices.Sort(out.Reports)
	return out
}

// keep carries over what the last version said from hits that are no longer at hand.
func keep(out *api.Finding, f *finding) {
	was := f.shown
	out.Reports, out.Continues = slices.Clone(was.Reports), was.Continues
	if f.past.empty() {
		return
	}
	justRisen := f.rise != 0 && was.Severity != api.Critical
	if len(was.Witnesses) > 0 && f.startIsPast() && !justRisen {
		out.Witnesses = was.Witnesses
	}
	if f.displaced() {
		out.Kind, out.Cause, out.Host, out.IDs = was.Kind, was.Cause, was.Host, was.IDs
		out.Link, out.Suspects, out.Device = was.Link, was.Suspects, was.Device
	}
	// What a new leader reads again lacks the clean five-tuples of its time.
	poorer := len(out.Tuples) < len(was.Tuples) || out.Until.Sub(was.Until) < time.Second && was.Kind == out.Kind
	if (poorer || f.displaced()) && slices.Equal(out.Links(), was.Links()) {
		out.Tuples, out.CleanTuples, out.Paths, out.Rivals = was.Tuples, was.CleanTuples, was.Paths, was.Rivals
		out.Sizes, out.BySize, out.Why = was.Sizes, was.BySize, was.Why
	}
	if len(out.Unreachable) < len(was.Unreachable) && (f.where.Whole || f.displaced()) {
		out.Unreachable = was.Unreachable
	}
}

// withdrawn returns a version that keeps the finding's place and five-tuples, and has no flips.
func withdrawn(f *finding, p *publish.Publisher) api.Finding {
	out := *f.shown
	out.Through = p.Publish(&f.Record, api.Withdrawn, interval.Of(out.From, out.Until), "").Through
	out.State, out.Ending, out.Pending = api.Withdrawn, "", api.Pending{}
	out.Hits, out.Harmed = f.brief.trains-f.brief.pending.Hits, f.brief.harmed-f.brief.pending.Harmed
	out.SetFlips(nil)
	out.Why = whyWithdrawn(f)
	return out
}

// namesLink reports whether a finding's place is one link, or one cable.
func (f *finding) namesLink() bool {
	return f.where.Real && f.where.Device == place.NoDevice && (len(f.where.Links) == 1 || f.where.Cable)
}

func (b *Book) describePlace(out *api.Finding, f *finding) {
	links := f.where.Links
	out.Confirmed = f.where.Confirmed
	for _, l := range links {
		out.Suspects = append(out.Suspects, b.topology.API(l))
	}
	switch {
	case len(links) == 0:
		out.Cause = api.Unlocated
	case f.where.Device != place.NoDevice:
		out.Device = b.topology.Devices[f.where.Device].Name
	case f.where.Cable:
		out.Link = b.worseDirection(f, out.Suspects)
	case f.namesLink():
		out.Link, out.Suspects = &out.Suspects[0], nil
		host := b.hostAt(links[0])
		if host != "" && (f.kind == api.Corruption || b.fleet.Hosts.Unseen(host) != "") {
			out.Host = host
		}
	}
}

// worseDirection returns the direction of a cable that was named first, or else the one that more hits may have taken.
func (b *Book) worseDirection(f *finding, both []api.Link) *api.Link {
	if was := f.shown; was != nil && was.Link != nil && slices.Contains(both, *was.Link) {
		return was.Link
	}
	hits := func(l topology.LinkID) int { return count(f.hits, func(e *entry) bool { return e.Path.Chance(l) > 0 }) }
	worse := slices.MaxFunc(f.where.Links, func(l, m topology.LinkID) int { return hits(l) - hits(m) })
	return new(b.topology.API(worse))
}

// rivals lists the other links that most of a named link's hits crossed.
func (b *Book) rivals(f *finding, hits []*entry) (rivals []api.Rival) {
	const most = 6
	if !f.namesLink() || f.where.Cable {
		return nil
	}
	crossed := map[topology.LinkID]int{}
	for _, e := range hits {
		for _, l := range e.Path.Certain {
			crossed[l]++
		}
	}
	delete(crossed, f.where.Links[0])
	links := slices.SortedFunc(maps.Keys(crossed), func(l, m topology.LinkID) int {
		return cmp.Or(crossed[m]-crossed[l], cmp.Compare(l, m))
	})
	for _, l := range links[:min(len(links), most)] {
		rivals = append(rivals, api.Rival{Link: b.topology.API(l), Explains: crossed[l] * f.brief.trains / len(hits)})
	}
	return rivals
}
