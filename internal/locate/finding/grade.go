package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

const (
	// floorTime is how long the promised fault lasts. A shorter one is graded by its mean over that time.
	floorTime = 2 * time.Second
	// converged is the longest that routing takes to move off a dead cable.
	converged = 5500 * time.Millisecond
)

// A grade is what a finding asks of the on-call engineer.
type grade struct {
	// lost says that its missing probes are known not to be merely late. It never falls, and nor does critical.
	lost, critical bool
	congested      bool
	// queueShown says that it has looked congested for long enough to be saved as that.
	queueShown bool
	// doubted is since when some hits of a congested port have looked like a silent fault's, or 0.
	doubted api.Instant
	// rise is when a port with a trickle of loss or a full queue began to lose more, or 0.
	rise api.Instant

	lostAt, gradedAt api.Instant
}

// isHarm reports whether it is too soon to say what has become of a finding's missing probes.
func (f *finding) isHarm() bool {
	return f.kind == api.Loss && (!f.lost || f.congested && !f.queueShown)
}

// regrade brings a finding's kind and severity up to date. It looks less often as the finding ages.
func (b *Book) regrade(f *finding) {
	const lastLook = 20 * time.Second
	pause := min(b.now.Sub(f.since)/32, time.Second)
	over := !f.Changed && b.now.Sub(max(f.brief.during.Until, f.since)) > lastLook
	if f.critical || f.brief.trains == 0 || over || b.now.Sub(f.gradedAt) < pause {
		return
	}
	kind := b.kindOf(f)
	f.gradedAt = b.now
	switch f.kind {
	case api.Corruption:
		f.critical = true
	case api.Delay:
		if host := b.slowHost(f); host != "" && f.Changed {
			b.fleet.Hosts.Trouble(host, api.Unlocated, f.brief.during, "")
			f.Changed = false
		}
	default:
		b.gradeLoss(f)
	}
	f.Urgent = f.Urgent || f.critical || kind != b.kindOf(f)
}

func (b *Book) kindOf(f *finding) api.Kind {
	switch {
	case f.isHarm():
		return api.Harm
	case f.congested:
		return api.Congestion
	case len(f.where.Links) == 0 && b.topology != nil && f.kind != api.Corruption:
		return api.Unknown
	}
	return f.kind
}

func (b *Book) gradeLoss(f *finding) {
	if !f.lost {
		b.remeasure(f)
	}
	if !f.lost && (!f.lossIsReported() || b.premature(f) || b.mayBeMisdated(f) || b.maySoonPage(f)) {
		return
	}
	if !f.lost {
		f.lost, f.lostAt = true, b.now
	}
	if !slices.ContainsFunc(f.hits, func(e *entry) bool { return !e.inherited }) {
		return // a former leader has graded all of this, and knew more
	}
	b.weighQueue(f)
	switch {
	case f.critical || f.congested:
	case len(f.where.Links) == 0: // nothing says how much traffic was spared
		f.critical = !f.displaced()
	case f.brief.mostlyWhole():
		f.critical = !b.routedAround(f)
	case b.losesEnough(f):
		f.critical = true
		if f.stands() && f.rate.During.From.Sub(f.brief.during.From) > floorTime {
			f.rise = f.rate.During.From
		}
	}
}

// lossIsReported reports whether most of the probes that receivers warned of have been reported as lost,
// as far as the reports have come.
func (f *finding) lossIsReported() bool {
	const enough = 4
	reported, overdue, waiting := 0, 0, 0
	for _, e := range f.tidy() {
		if e.pending() {
			waiting += e.trains()
		} else {
			reported, overdue = reported+e.trains(), waiting
		}
	}
	return reported >= enough && reported >= 2*(overdue+f.takenBack) || f.decidedOnReports() || len(f.where.Links) == 0
}

// premature reports whether a finding's place was decided on a part of its first seconds, and may soon be again.
// Hosts that a heavy loss cuts off tell of it last, so the first to report look like its only victims.
// A partial loss on a named link does not wait, since clean trains beside the link were needed to name it.
func (b *Book) premature(f *finding) bool {
	const longest = converged + time.Second
	if len(f.causes) == 0 || f.namesLossyLink() {
		return false
	}
	complete := max(f.brief.during.From.Add(reportLag), f.since.Add(time.Second/2))
	informed := slices.ContainsFunc(f.causes, func(c *cause) bool { return c.decided >= complete && c.Final })
	return !informed && (b.now.Sub(f.brief.during.From) < longest || b.now.Sub(f.since) < shortlistWait)
}

// mayBeMisdated reports whether a finding's probes were held up at its place, and may have been lost elsewhere.
// Their times are then off by the delay, so the fault that took them seems not to have been on.
func (b *Book) mayBeMisdated(f *finding) bool {
	const sample, part = 64, 3
	var delay time.Duration
	for _, other := range b.at(f.where.Links) {
		if other.kind == api.Delay && other.span(publish.CloseAfter).Meets(f.brief.during) {
			for _, e := range spread(other.hits, sample) {
				delay = min(max(delay, e.Delay), reportLag)
			}
		}
	}
	if delay < 2*interval.Grain {
		return false
	}
	hits := spread(filter(f.tidy(), func(e *entry) bool { return e.final }), sample)
	explained := count(hits, func(e *entry) bool {
		return slices.ContainsFunc(b.along(&e.Path), func(other *finding) bool {
			return other.lost && other.brief.trains > f.brief.trains && other.span(delay+2*interval.Grain).Holds(e.At)
		})
	})
	return part*explained >= len(hits) || b.now.Sub(hits[0].At) < delay+2*reportLag
}

// maySoonPage reports whether a finding that shows as harm has a critical rate, but too few reported hits as yet.
// It would send a warning just before its page.
func (b *Book) maySoonPage(f *finding) bool {
	young := b.now.Sub(f.brief.during.From) < 2*reportLag
	return young && f.stands() && f.rate.PerProbe >= b.critical && !b.losesEnough(f)
}

func (f *finding) namesLossyLink() bool {
	return f.where.Sharp && !f.where.Whole && f.where.Device == place.NoDevice
}

func (f *finding) decidedOnReports() bool {
	return slices.ContainsFunc(f.causes, func(c *cause) bool { return c.reported })
}

// losesEnough reports whether a partial loss is known to reach the critical rate.
func (b *Book) losesEnough(f *finding) bool {
	const sure, nearly = 2, 0.8 // in multiples of the critical rate
	r := &f.rate
	reported := count(f.tidy(), func(e *entry) bool { return !e.pending() && e.At >= r.During.From })
	lasted := r.Seconds * max(float64(reported)/r.Hits, 1) // it may have gone on since the rate was measured
	sustained := r.PerProbe * min(lasted/floorTime.Seconds(), 1)
	switch {
	case reported < 2 || r.Seconds == 0:
		return false
	case r.Low >= b.critical:
		return true
	case r.PerSecond <= r.Usual:
		return false
	}
	// The rate is near the line. A trickle would have gone on, so harm that soon ended was a stronger fault's.
	ended := f.brief.during.Length() < 3*floorTime && b.now.Sub(f.brief.during.Until) > 2*reportLag
	return sustained >= sure*b.critical || sustained >= nearly*b.critical && ended
}

// routedAround reports whether a total loss may be that of a cable or a switch which went down, and which routing
// has noticed or may still notice in time.
func (b *Book) routedAround(f *finding) bool {
	const lull = time.Second
	var outage interval.Interval
	for _, e := range filter(f.tidy(), (*entry).Whole) {
		if e.At.Sub(outage.Until) > lull {
			outage = e.during()
		}
		outage = outage.Join(e.during())
		if outage.Length() > converged {
			return false
		}
	}
	// Loss that went on for a while, and ended with the place still in use, was not noticed by routing.
	left := func(links []topology.LinkID) bool { return outage.Length() < lull || !b.keptRoutes(links, outage) }
	wentDown := func(fault *place.Fault) bool {
		if fault.Site.Shape == place.Switch {
			in := b.topology.Devices[fault.Site.Device].In
			return count(in, b.hasDetour) == len(in) && left(in)
		}
		return fault.Device == place.NoDevice && slices.ContainsFunc(fault.Links, func(l topology.LinkID) bool {
			cable := []topology.LinkID{l, b.topology.Links[l].Reverse}
			return within(cable, fault.Links) && b.hasDetour(l) && left(cable)
		})
	}
	return wentDown(&f.where) || slices.ContainsFunc(f.causes, func(c *cause) bool { return wentDown(&c.Fault) })
}

// keptRoutes reports whether many of the five-tuples that were harmed on some links were traced across them
// afterwards, with no sign of a route change.
func (b *Book) keptRoutes(links []topology.LinkID, outage interval.Interval) bool {
	var rows []*row.Row
	for _, l := range links {
		rows = b.fleet.Rows.Across(rows, l, outage)
	}
	rows = filter(rows, func(r *row.Row) bool {
		return !r.Question && !r.Chosen && len(r.Hits) > 0 && len(shared(r.Path.Certain, links)) > 0
	})
	kept := count(rows, func(r *row.Row) bool { return !r.Moved && r.Traced > outage.Until.Add(interval.Grain) })
	return kept >= 2 && 2*kept >= len(rows)
}

// hasDetour reports whether a link's cable is not a host's only one.
func (b *Book) hasDetour(l topology.LinkID) bool {
	link := &b.topology.Links[l]
	return len(b.topology.Devices[link.From].Out) > 1 && len(b.topology.Devices[link.To].Out) > 1
}

// slowHost returns the host whose own link a finding of delay names, if any. A queue in the host looks the same.
func (b *Book) slowHost(f *finding) string {
	if f.kind != api.Delay || !f.namesLink() {
		return ""
	}
	return b.hostAt(f.where.Links[0])
}

// hostAt returns the name of the host at either end of a link, if there is one.
func (b *Book) hostAt(l topology.LinkID) string {
	for _, d := range [...]topology.DeviceID{b.topology.Links[l].From, b.topology.Links[l].To} {
		if device := &b.topology.Devices[d]; device.Host {
			return device.Name
		}
	}
	return ""
}

// queueing reports whether delay is the wait in a queue that has a finding of congestion, or may soon have one.
func (b *Book) queueing(f *finding) bool {
	return nil != b.beside(f, api.Loss, func(loss *finding) bool {
		overflows := func(e *entry) bool { return e.Queue != nil && e.Queue.Tail && e.Harmed > 1 }
		return loss.congested || !loss.lost && b.now.Sub(f.since) < harmFor && count(loss.hits, overflows) >= leastHeld
	})
}
