package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// watched reports whether the fleet has probed for long enough since an open finding's last hit to close it. A pause ends no fault.
func (t *Tracker) watched(f *finding) bool {
	if t.Meter == nil || f.state != api.Open {
		return true
	}
	since, known := t.Meter.Probing()
	since.From = max(since.From, f.total.during.Until)
	return !known || since.Length() > CloseAfter/2
}

// ending says whether probes went on crossing a finding's link after its harm stopped. It is empty unless that was measured.
func (t *Tracker) ending(f *finding) api.Ending {
	last := f.total.during.Until
	if was := f.shown; was != nil && was.Ending == api.Drained && last.Sub(was.Until) < time.Second {
		return api.Drained // traffic that returns after a drain does not change why the harm stopped
	}
	if f.form != oneLink && f.form != oneCable {
		return ""
	}
	// The losses just before a host stops are never reported, so what crossed the link then shows nothing.
	probing, _ := t.Meter.Probing()
	l, after := f.links[0], max(last.Add(reportLag), probing.From)
	carried := func() bool { return t.Meter.ConfirmedDuring(interval.Of(after, after.Add(CloseAfter/2))).Link(l) > 0 }
	crossed := func(l topology.LinkID) bool { return t.Meter.LastCrossed(l) > after }
	switch {
	case t.Fabric.HostLink(l):
		if carried() && !t.hasDetour(route.LinkSite(l)) {
			return api.UnderTraffic
		}
	case slices.ContainsFunc(f.links, crossed):
		if carried() {
			return api.UnderTraffic
		}
	case t.Meter.Avoided(l):
		return api.Drained
	}
	return ""
}

// drainedSince reports whether a closed finding that lacks an ending can now have one. Surveys may take longer to show a drain than it takes to close.
func (t *Tracker) drainedSince(f *finding) bool {
	return f.state == api.Closed && f.shown.Ending == "" && (f.form == oneLink || f.form == oneCable) && t.Fabric.Weight(f.links[0]) == 0 && t.ending(f) == api.Drained
}
