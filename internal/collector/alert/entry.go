package alert

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// A finding that ended this long ago is no longer news to a receiver that was down.
	staleFault = 24 * time.Hour
	staleHost  = time.Hour
	// settle is the quiet before an alert resolves. A finding closes sooner, and opens again if its fault flaps.
	settle = api.ResolveAfter
	// After maxPages an alert stays critical, so that a loss rate that hovers at the line does not page for ever.
	maxPages = 2
)

// entry follows a finding until its alert is resolved, or can no longer fire. Field numbers keep the saved form small.
type entry struct {
	Admitted uint64 `cbor:"1,keyasint"`           // the finding's Revision then; tells a reopening from the first time
	Events   int    `cbor:"2,keyasint,omitempty"` // how many the receiver has taken
	Fired    int64  `cbor:"3,keyasint,omitempty"` // milliseconds on the timeline, as are Joined and Resolving
	Told     view   `cbor:"4,keyasint"`
	Pages    int    `cbor:"5,keyasint,omitempty"` // how often it has fired as critical
	// Recurrence is the Revision at which the finding came back after being dealt with, if it did.
	Recurrence uint64 `cbor:"6,keyasint,omitempty"`
	Joined     int64  `cbor:"7,keyasint,omitempty"` // when it became due, or its group last grew
	Lasting    bool   `cbor:"8,keyasint,omitempty"` // it has left another group
	Group      *group `cbor:"9,keyasint,omitempty"`
	Unpaged    bool   `cbor:"10,keyasint,omitempty"` // Told has not been sent as a page
	// Resolving is the finding's Until when Resolved became due. That event may have arrived
	// unrecorded, so there is no way back: harm that returns is a new alert.
	Resolving int64 `cbor:"11,keyasint,omitempty"`
	// Attempt is the event on its way. Any try may have arrived, so another event takes another key: Replaced counts those.
	Attempt  *attempt `cbor:"12,keyasint,omitempty"`
	Replaced int      `cbor:"13,keyasint,omitempty"`
	Doubtful []view   `cbor:"14,keyasint,omitempty"` // what the receiver may hold in place of Told, without the Place
	Returned uint64   `cbor:"15,keyasint,omitempty"` // the finding's, when Resolved became due
	// Former are the extra labels that the alert began with, if the receiver's have changed since. Others would make it another alert.
	Former *labelSet `cbor:"16,keyasint,omitempty"`
	// Listed holds checksums of every link that the shortlist has had. Relisted counts the times that it gained one.
	Listed   []uint32 `cbor:"17,keyasint,omitempty"`
	Relisted int      `cbor:"18,keyasint,omitempty"`
	// Copied marks an entry that came from another Alertmanager's ledger, until this one has taken the alert too.
	Copied  bool    `cbor:"19,keyasint,omitempty"`
	Custody custody `cbor:"20,keyasint,omitzero"`
	// BlindAgain says that the analysis has been late for long enough to page, while Resolved was on its way.
	BlindAgain bool `cbor:"21,keyasint,omitempty"`

	finding *api.Finding
}

// view is the part of a finding whose changes are worth an event.
type view struct {
	Severity   api.Severity `cbor:"1,keyasint,omitempty"`
	Place      uint32       `cbor:"2,keyasint,omitempty"` // a checksum
	Quiet      Change       `cbor:"3,keyasint,omitempty"` // Acknowledged or Silenced while the alert must not page
	Name       string       `cbor:"4,keyasint,omitempty"` // read it with name
	Recurrence uint64       `cbor:"5,keyasint,omitempty"`
}

// name is the alertname. Version 0.1 saved none, and went by the severity.
func (v view) name() string {
	switch {
	case v.Name != "":
		return v.Name
	case v.Severity == api.Critical:
		return linkFault
	}
	return hostTrouble
}

// recurrence is the same for every receiver, whenever it reads the finding, so that a cluster of Alertmanagers pages once.
// The store says when a finding returned only from format 5 on.
func recurrence(f *api.Finding) uint64 { return cmp.Or(f.Returned, f.Revision) }

// update takes in the finding's latest state.
func (e *entry) update(f *api.Finding) {
	e.finding = f
	acknowledged := func(v view) bool { return v.Quiet == Acknowledged && v.Recurrence == e.Recurrence }
	if f.Acknowledged == nil && (acknowledged(e.Told) || e.Attempt != nil && acknowledged(e.Attempt.View)) {
		e.Recurrence = recurrence(f) // the store ends an acknowledgement when the fault comes back or gets worse
	}
	e.Recurrence = max(e.Recurrence, f.Worsened)
}

// relist makes a shortlist that has gained a link that it never had another place. It reports whether the entry has changed.
func (e *entry) relist() bool {
	f := e.finding
	if e.Group != nil || f.Kind == api.Harm || f.Link != nil || f.Device != "" {
		return false
	}
	var gained []uint32
	for _, l := range f.Suspects {
		sum := crc32.ChecksumIEEE([]byte(l.String()))
		if _, had := slices.BinarySearch(e.Listed, sum); !had {
			gained = append(gained, sum)
		}
	}
	if len(gained) == 0 {
		return false
	}
	if len(e.Listed) > 0 { // an earlier version saved none
		e.Relisted++
	}
	e.Listed = slices.Concat(e.Listed, gained)
	slices.Sort(e.Listed)
	return true
}

func (e *entry) view(mutes []api.Mute) view {
	f := e.finding
	v := view{Severity: f.Graded(), Name: alertName(f), Recurrence: e.Recurrence}
	if e.Told.Severity == api.Critical && v.Recurrence == e.Told.Recurrence && e.Pages >= maxPages {
		v.Severity, v.Name = api.Critical, e.Told.name()
	}
	// A shortlist that only loses members is the same place: it may do so many times a second.
	place := fmt.Append(nil, f.Kind, f.Link, f.Device, f.Host)
	if e.Group != nil {
		place = e.Group.gist()
	} else if f.BySize || len(f.Unreachable) > 0 {
		place = fmt.Append(place, f.BySize, len(f.Unreachable) > 0)
	}
	if e.Relisted > 0 && e.Group == nil {
		place = fmt.Append(place, e.Relisted)
	}
	v.Place = crc32.ChecksumIEEE(place)
	if f.Kind == api.Harm && e.Events > 0 { // the alert of its earlier harm stays as it is
		v = view{Severity: e.Told.Severity, Place: e.Told.Place, Name: e.Told.name(), Recurrence: e.Told.Recurrence}
		if e.Recurrence != v.Recurrence {
			v.Quiet = e.Told.Quiet
			return v
		}
	}
	if e.Group.quiet(mutes) {
		v.Quiet = quiet(f, mutes)
	}
	return v
}

// quiet returns why a finding must not page, if it must not.
func quiet(f *api.Finding, mutes []api.Mute) Change {
	switch {
	case f.Acknowledged != nil:
		return Acknowledged
	case f.SilencedBy(mutes):
		return Silenced
	}
	return ""
}

// state is the finding's, but a group is open while any member is, or more may come.
func (e *entry) state(now time.Time) api.State {
	switch {
	case e.Group == nil:
		return e.finding.State
	case e.finding.State == api.Open, len(e.Group.Open) > 0, e.takesMembers(now):
		return api.Open
	}
	return api.Closed
}

// spent reports whether the finding has ended without firing, and never will.
func (e *entry) spent(v view, now time.Time) bool {
	state := e.state(now)
	return !e.standing() && (state == api.Withdrawn || state == api.Closed && v.Quiet != "")
}

// stale reports whether the finding ended too long ago to fire now.
func (e *entry) stale(now time.Time) bool {
	limit := staleFault
	if alertName(e.finding) == hostTrouble {
		limit = staleHost
	}
	late := max(0, e.finding.Opened.Sub(e.finding.LastSeen)) // how long the evidence took to come
	news := e.finding.Until.Time().Add(late)
	return e.Events == 0 && e.finding.State == api.Closed && (e.Group == nil || len(e.Group.Open) == 0) && now.Sub(news) > limit
}

// due returns what the receiver must be told next, if anything.
func (e *entry) due(v view, now time.Time, hold time.Duration) Change {
	state, told := e.state(now), e.Told
	told.Name = told.name()
	held := v.Quiet == "" && (e.firedFor(now) < hold || now.Sub(e.finding.Until.Time()).Abs() < settle)
	switch {
	case e.Resolving != 0:
		return Resolved
	case !e.standing() && v.Quiet != "" && e.finding.Continues != "" && state == api.Open:
		return v.Quiet // its forerunner's alert resolves, and the fault is not over
	case !e.standing() && v.Quiet != "", e.Events == 0 && e.finding.Kind == api.Harm && (!e.standing() || state == api.Open):
		return ""
	case e.Events == 0 && v.Quiet == "" && state != api.Withdrawn && e.finding.Kind != api.Harm:
		return Firing
	case state == api.Withdrawn, e.Events == 0 && e.finding.Kind == api.Harm, state == api.Closed && !held && (v == told || v.Quiet != ""):
		return Resolved
	case v == told:
		return ""
	case v.Quiet != "" && v.Quiet != told.Quiet:
		return v.Quiet
	case v.Quiet == "" && (v.Recurrence != told.Recurrence || v.Severity == api.Critical && !e.paged()):
		return Firing
	}
	return Updated
}

// paged reports whether the receiver has had a page for the alert as it stands.
// One that became critical while it was quiet has not.
func (e *entry) paged() bool { return e.Told.Severity == api.Critical && !e.Unpaged }

// told records that the receiver has taken an event.
func (e *entry) told(change Change, v view, now time.Time) {
	e.Unpaged = change != Firing && (!e.paged() || v.Recurrence != e.Told.Recurrence)
	e.Events++
	e.Told, e.Attempt, e.Doubtful = v, nil, nil
	if change == Firing {
		if e.Fired = now.UnixMilli(); v.Severity == api.Critical {
			e.Pages++
		}
	}
	e.update(e.finding) // it may have changed while the event was on its way
}
