package finding

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
)

// A new leader starts from the saved findings, and reads the last reports again. A hit that a saved finding has
// counted is evidence like any other, but is not counted twice.

// An inheritance is what a finding had counted when this leader took it over.
type inheritance struct {
	during  interval.Interval
	through uint64
	// flips are the keys of its flips beyond the settled reports. It is nil if the former leader did not list them.
	flips map[uint64]bool
	// displaced says that the topology no longer has its place. It goes on saying what it said, and closes.
	displaced bool
}

func (f *finding) displaced() bool { return f.inherited != nil && f.inherited.displaced }

// A checkpoint is what a finding's public fields lack. It is stored, so a field whose meaning changes needs a new name.
type checkpoint struct {
	Rate         rate
	Whole, Faint int
	Sharp        bool
	Picks        place.Picks
	ListsPath    bool
	Rise         api.Instant
	Flips        []uint64 `cbor:",omitempty"`
}

// checkpointMark comes first. No CBOR starts with it, so release 0.4.0 does not take the rest for its own.
const checkpointMark = "\xff"

// flipKey names a hit with flips to every leader.
func flipKey(e *entry) uint64 {
	text := fmt.Append(nil, e.Tuple, e.Wall.UnixMicro(), e.Flips[:min(len(e.Flips), 1)])
	return e.Seq<<32 | uint64(crc32.ChecksumIEEE(text))
}

func (b *Book) checkpoint(f *finding) []byte {
	c := checkpoint{Rate: f.rate, Sharp: f.where.Sharp, ListsPath: f.listsPath(), Rise: f.rise}
	c.Whole, c.Faint, c.Picks = f.brief.whole, f.brief.faint, f.where.Picks
	for _, e := range f.hits {
		if e.Kind == api.Corruption && e.Seq > b.settled {
			c.Flips = append(c.Flips, flipKey(e))
		}
	}
	data, _ := api.Marshal(c) // it holds only numbers
	return append([]byte(checkpointMark), data...)
}

// checkpointOf returns a saved finding's checkpoint. If it has none of this form, its public fields give a fair one.
func checkpointOf(saved *api.Finding) (c checkpoint, own bool) {
	data, marked := bytes.CutPrefix(saved.Checkpoint, []byte(checkpointMark))
	if marked && api.Unmarshal(data, &c) == nil {
		return c, true
	}
	c = checkpoint{Sharp: saved.Link != nil || saved.Device != "", Rate: rate{
		PerProbe: saved.LossRate, Low: saved.LossRateLow, High: saved.LossRateHigh,
		PerTrain: min(saved.LossRate*place.MeanTrain, 1),
	}}
	if len(saved.Unreachable) > 0 || saved.LossRate > 0.9 && saved.Kind == api.Loss {
		c.Whole = saved.Hits
	} else {
		c.Faint = saved.Hits / 2
	}
	return c, false
}

func (b *Book) restore(saved *api.Finding) {
	if saved.Kind == api.Corruption && saved.Checkpoint == nil { // release 0.1 saved all flips together
		b.settled = max(b.settled, saved.Through)
	}
	if saved.State == api.Withdrawn {
		return
	}
	kind := saved.Kind
	switch {
	case kind == api.Unknown && saved.DelayMS > 0:
		kind = api.Delay
	case kind == api.Unknown || kind == api.Congestion || kind == api.Harm:
		kind = api.Loss
	}
	c, own := checkpointOf(saved)
	f := b.open(kind)
	f.shown, f.rate, f.past = saved, c.Rate, tallyOf(saved)
	f.past.whole = min(c.Whole, f.past.trains)
	f.past.faint = min(c.Faint, f.past.trains-f.past.whole)
	f.brief = f.past.summary
	congested := saved.Kind == api.Congestion
	f.grade = grade{
		lost: saved.Kind != api.Harm, critical: saved.Graded() == api.Critical,
		congested: congested, queueShown: congested, rise: c.Rise,
	}
	f.inherited = &inheritance{during: f.past.during, through: saved.Through}
	b.inherited = max(b.inherited, saved.Through)
	if own && kind == api.Corruption {
		f.inherited.flips = map[uint64]bool{}
		for _, key := range c.Flips {
			f.inherited.flips[key] = true
		}
	}

	where, found := b.placeOf(saved)
	where.Kind, where.Whole, where.Sharp, where.Real = kind, 2*c.Whole > saved.Hits, c.Sharp, !c.ListsPath
	where.Picks, f.inherited.displaced = c.Picks, !found
	if found && len(where.Links) > 0 {
		b.move(f, where)
		f.earlier = &where
	}
	f.Record = publish.RecordOf(saved)
}

// placeOf returns a saved finding's place, if the topology has it. A switch is the same one with other cables.
func (b *Book) placeOf(saved *api.Finding) (where place.Fault, found bool) {
	links := saved.Links()
	where = place.Fault{Device: place.NoDevice, Cable: saved.Link != nil && len(links) == 2, Final: true}
	where.Confirmed = saved.Confirmed
	if b.topology == nil {
		return where, len(links) == 0
	}
	for _, link := range links {
		if l, ok := b.topology.Find(link); ok {
			where.Links = append(where.Links, l)
		}
	}
	slices.Sort(where.Links)
	if d, ok := b.topology.Named(saved.Device); ok {
		where.Device, where.Site = d, place.Site{Shape: place.Switch, Device: d}
		return where, len(where.Links) > 0
	}
	return where, len(where.Links) == len(links)
}

// tallyOf returns the tally of a saved finding, less the hits that had yet to be reported.
func tallyOf(saved *api.Finding) (t tally) {
	t.during = interval.Of(saved.From, saved.Until)
	t.trains, t.harmed = saved.Hits-saved.Pending.Hits, saved.Harmed-saved.Pending.Harmed
	if saved.Kind != api.Harm {
		t.trains = max(t.trains, 1) // release 0.1 has findings without hits
	}
	t.delay = time.Duration(saved.DelayMS * float64(t.trains) * float64(time.Millisecond))
	for _, dscp := range saved.Classes {
		t.classes |= 1 << (uint(dscp) % 64)
	}
	t.addFlips(saved.AllFlips())
	left := t.harmed // the unreported ones were the latest
	for _, bar := range saved.Timeline {
		t.chart(saved.From.Add(time.Duration(bar.OffsetMS+1)*time.Millisecond), min(bar.Harmed, left))
		left -= min(bar.Harmed, left)
	}
	t.extent = publish.ExtentOf(saved)
	return t
}

// resume comes with the first step. Nobody has watched the open findings' places for a while.
func (b *Book) resume(now api.Instant) {
	for _, f := range b.all {
		f.since = now
		if f.Published == api.Open {
			f.quiet.blind = now
		}
	}
}

// reclaim reports whether a former leader has counted a reported hit, and gives it back to its finding.
func (b *Book) reclaim(e *entry) bool {
	e.inherited = e.Kind == api.Corruption && e.Seq <= b.settled
	if e.Seq > b.inherited {
		return e.inherited
	}
	candidates := b.all // a load may have changed its way
	if e.hasPath() && e.Kind != api.Corruption {
		candidates = append(b.along(&e.Path), b.byLink[nowhere]...)
	}
	var best *finding
	most := -1.0
	for _, f := range candidates {
		if f.kind == e.Kind && f.inherited != nil && f.hasCounted(e) {
			if chance := crossing(&e.Path, f.where.Links) * f.rate.PerTrain; chance > most {
				best, most = f, chance
			}
		}
	}
	if best != nil {
		changed := best.Changed
		e.inherited = true
		b.give(e, best)
		best.Changed = changed
	}
	return e.inherited
}

// hasCounted goes by a hit's report, time and path, unless the finding lists it.
func (f *finding) hasCounted(e *entry) bool {
	was := f.inherited
	if was.flips != nil && !e.inherited {
		return was.flips[flipKey(e)]
	}
	onPath := !e.hasPath() || len(f.where.Links) == 0 || crossing(&e.Path, f.where.Links) > 0
	lacks := func(flip api.Flip) bool {
		flip.Count = 0
		return f.past.flips[flip] == 0
	}
	return e.Seq <= was.through && was.during.Widen(interval.Grain).Holds(e.At) && onPath &&
		!slices.ContainsFunc(e.Flips, lacks)
}

// flipsWait reports whether a finding's new flips have held back the settled reports for long enough.
func (b *Book) flipsWait(f *finding) bool {
	return f.kind == api.Corruption && f.Changed && b.now.Sub(f.SentAt) >= publish.CloseAfter
}

// Settled returns the last report, up to the given one, whose flips are all in the findings that Step has returned.
func (b *Book) Settled(seq uint64) uint64 {
	b.unsaved = slices.DeleteFunc(b.unsaved, func(e *entry) bool {
		return e.saved || e.State == row.TakenBack || b.entries[e.Hit] == nil
	})
	for _, e := range b.unsaved {
		seq = min(seq, e.Seq-1)
	}
	b.settled = max(b.settled, seq)
	return b.settled
}
