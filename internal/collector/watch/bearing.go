package watch

import (
	"iter"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

// A fault outlasts its evidence at both ends, within these bounds.
const (
	leastBlur, mostBlur = second / 2, 60 * second
	// It does so by up to so many of the mean time between its hits, or of the longest time if they come in bunches.
	blurGaps, blurLulls = 8, 3
	// floorLasts is how long a loss at the floor takes to be sure of showing.
	floorLasts = 2 * second
	// A lasting delay is reported only every so often. One that is seen for less may have lasted, as a steady one can show only as it begins.
	delayBlur = 3 * second
	// A host's own delay shows only in several heartbeats, each after its slow round trips have ended.
	hostDelayLag = 10 * second
	// leastLull is shorter than the quiet that closes a finding, by the width of its timeline's bars.
	leastLull = 5 * second
)

// bearing returns what a finding means for the pair, or "" if nothing.
// Each spell counts as it did before the next, so harm that returns changes no answer about the time between.
func (q *question) bearing(f *api.Finding) (surest api.Bearing) {
	if len(f.Spells) == 0 {
		return q.spellBearing(f)
	}
	for i := range f.Spells {
		if bearing := q.spellBearing(onlySpell(f, i)); surest == "" || bearing == api.OnPath {
			surest = bearing
		}
	}
	return surest
}

// onlySpell returns a finding with the times, the hits and the timeline of one of its spells.
func onlySpell(f *api.Finding, i int) *api.Finding {
	spell, part := f.Spells[i], *f
	from, until := spell.From.Sub(f.From), spell.Until.Sub(f.From)
	part.Started, part.LastSeen, part.Hits = f.Started.Add(from), f.Started.Add(until), spell.Hits
	part.Timeline, part.Spells = nil, nil
	for _, bar := range f.Timeline {
		if bar.OffsetMS >= from.Milliseconds() && bar.OffsetMS <= until.Milliseconds() {
			part.Timeline = append(part.Timeline, api.Moment{OffsetMS: bar.OffsetMS - from.Milliseconds(), Harmed: bar.Harmed})
		}
	}
	if i+1 < len(f.Spells) && f.State == api.Open {
		part.State = api.Closed
	}
	return &part
}

func (q *question) spellBearing(f *api.Finding) api.Bearing {
	seen := span{momentOf(f.Started), momentOf(f.LastSeen)}
	blur := leastBlur
	if f.Hits > 0 {
		blur = min(max(blurGaps*(seen.until-seen.from)/moment(f.Hits), leastBlur), mostBlur)
	}
	unseen := max(blur, q.unseen(f))
	possible := span{seen.from - unseen, seen.until + unseen}
	hostDelay := f.Host != "" && f.Cause == api.Unlocated
	if hostDelay {
		possible.from = min(possible.from, seen.from-hostDelayLag)
	}
	if f.Kind == api.Delay || hostDelay {
		if possible.until = max(possible.until, seen.until+delayBlur); seen.until-seen.from < delayBlur {
			possible.until = seen.until + mostBlur
		}
	}
	if f.State == api.Open {
		// Its latest harm is saved late, by up to an eighth of its age. Beyond that it is open only because its place is not watched.
		unsaved := blur + moment(api.CloseAfter.Seconds())*second + min((seen.until-seen.from)/8, mostBlur)
		seen.until, possible.until = max(seen.until, min(q.book.Judged, seen.until+unsaved)), max(possible.until, q.sought.until)
	}
	if f.State == api.Withdrawn {
		return ""
	}
	if !possible.meets(q.sought) {
		if place := q.place(f, q.sought); place == "" || place == api.OnHost || !q.mayHaveBeenHidden(f, possible) {
			return ""
		}
		return api.Perhaps
	}
	switch place := q.place(f, possible.within(q.sought)); {
	case seen.meets(q.sought) && !lulled(f, q.sought, blur) || place == "":
		return place
	case place == api.OnHost:
		return ""
	}
	return api.Perhaps
}

// unseen returns how long a fault may have gone on beside its evidence although its hits were dense:
// one that comes in bursts or harms few pairs leaves lulls, and the last part of a faint one can go to a heavier one nearby.
func (q *question) unseen(f *api.Finding) (longest moment) {
	for l := range lulls(f) {
		longest = max(longest, min(blurLulls*(l.until-l.from), mostBlur))
	}
	if rate := f.LossRate; rate > 0 {
		if len(f.Sizes) > 0 { // that is the worst-hit traffic's, and most probes are short
			rate = min(rate, f.Sizes[0].LossRate)
		}
		longest = max(longest, moment(float64(floorLasts)*min(q.floor/rate, 1)))
	}
	return longest
}

// lulls yields the time before each bar of a finding's timeline that has harm, from the end of the last such bar.
func lulls(f *api.Finding) iter.Seq[span] {
	return func(yield func(span) bool) {
		start := func(bar int) moment { return momentOf(f.Started) + moment(f.Timeline[bar].OffsetMS)*second/1000 }
		harmed := momentOf(f.Started)
		for i, bar := range f.Timeline {
			if bar.Harmed == 0 {
				continue
			}
			if !yield(span{harmed, start(i)}) || i+1 == len(f.Timeline) {
				return
			}
			harmed = start(i + 1)
		}
	}
}

// lulled reports whether a span lies in a long time without harm between two spells of a finding, as when that has reopened.
func lulled(f *api.Finding, s span, blur moment) bool {
	for l := range lulls(f) {
		if l.until-l.from >= leastLull && l.from+blur < s.from && s.until < l.until-blur {
			return true
		}
	}
	return false
}

// onPath reports whether one of a finding's links, by its number, was on a path during a span.
// Names count only where a release without ids saved the finding or the layout.
func (q *question) onPath(f *api.Finding, i int, id api.StableID, during span) bool {
	if q.paths.crossed[id].meets(during) {
		return true
	}
	names := []api.Link{f.Links()[i]}
	for _, former := range f.Formerly {
		if links := (&api.Finding{Link: former.Link, Suspects: former.Suspects}).Links(); len(links) == len(f.Links()) {
			names = append(names, links[i])
		}
	}
	return slices.ContainsFunc(names, func(name api.Link) bool {
		l := q.paths.links[linkSubject(name)]
		return l.meets(during) && (l.guessed || id == "" || len(f.IDs.Links) == 0)
	})
}

// place is the bearing of a finding that is sure to fall in the span.
func (q *question) place(f *api.Finding, during span) api.Bearing {
	ids := f.PlaceIDs()
	own := q.paths.hosts[0][ids.Host] || q.paths.hosts[1][ids.Host]
	links, on := f.Links(), 0
	for i, l := range ids.Links {
		if q.onPath(f, i, l.Link, during) {
			on++
		}
	}
	switch {
	case f.Kind != api.Host && f.Cause != api.StaleTopology && q.listsPair(f),
		f.LinkFault() && on > 0 && (on == len(links) || f.Device != ""):
		return api.OnPath
	case on > 0, q.paths.devices[ids.Device] != "":
		return api.Perhaps
	case own:
		return q.hostBearing(f)
	case f.Host == "" && len(links) == 0 && f.Device == "" && q.mayShareALink(f, during):
		return api.Perhaps
	}
	return ""
}

// listsPair reports whether a finding lists traffic between the two hosts as harmed.
// Their racks stand for them only if it names no link: one host's dead cable is listed under its rack too.
func (q *question) listsPair(f *api.Finding) bool {
	a, b := q.paths.racks[0], q.paths.racks[1]
	if f.Link != nil {
		a, b = q.paths.hosts[0], q.paths.hosts[1]
	}
	return slices.ContainsFunc(store.HarmedPairs(f, q.Topology), func(pair [2]api.StableID) bool {
		from, to := pair[0], pair[1]
		return a[from] && b[to] || b[from] && a[to]
	})
}

// hostBearing is for a finding about one of the two. Whether its agent watched meanwhile is for the history to say.
func (q *question) hostBearing(f *api.Finding) api.Bearing {
	switch f.Cause {
	case api.Paused, api.Restarted, api.Stopped, api.Silent, api.ClockJump, api.ClockDrift, api.DiskFull:
		return api.OnHost
	case api.InterfaceDown:
		if d, ok := q.Topology.DeviceByStable(f.PlaceIDs().Host); ok && len(q.Topology.Devices[d].Out) == 1 {
			return api.OnPath
		}
	}
	return api.Perhaps
}
