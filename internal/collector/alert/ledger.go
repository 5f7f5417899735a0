package alert

import (
	"fmt"
	"hash/crc32"
	"time"

	"dropsight/internal/api"
)

const (
	ledgerVersion = 1
	// maxWarnings bounds the ledger when a whole hall loses power. Link faults are never left out.
	maxWarnings = 2000
	// A finding that ended this long ago is no longer news to a receiver that was down.
	staleCritical = 24 * time.Hour
	staleWarning  = time.Hour
	// settle is the quiet before an alert resolves. A finding closes sooner, and opens again if its fault flaps.
	settle = time.Minute
)

// ledger is what one receiver has been told. It does no I/O.
//
// After may lag behind in the saved copy: reading the same changes again leads to the same entries.
type ledger struct {
	Version int               `json:"version"`
	After   uint64            `json:"after"` // the Revision up to which findings have been considered
	Entries map[string]*entry `json:"entries"`
}

// entry follows a finding until its alert is resolved, or can no longer fire. Field numbers keep the saved form small.
type entry struct {
	Admitted uint64 `cbor:"1,keyasint"`           // the finding's Revision then; tells a reopening from the first time
	Events   int    `cbor:"2,keyasint,omitempty"` // how many the receiver has taken
	Fired    int64  `cbor:"3,keyasint,omitempty"` // Unix milliseconds
	Told     view   `cbor:"4,keyasint"`

	finding *api.Finding
}

// view is the part of a finding whose changes are worth an event.
type view struct {
	Severity string `cbor:"1,keyasint,omitempty"`
	Place    uint32 `cbor:"2,keyasint,omitempty"` // a checksum
	Quiet    Change `cbor:"3,keyasint,omitempty"` // Acknowledged or Silenced while the alert must not page
}

func viewOf(f *api.Finding, mutes []api.Mute, now time.Time) view {
	v := view{Severity: severity(f)}
	// A shortlist that only loses members is the same place: it may do so many times a second.
	v.Place = crc32.ChecksumIEEE(fmt.Append(nil, f.Kind, f.Link, f.Device, f.Host))
	if f.Acknowledged != nil {
		v.Quiet = Acknowledged
	} else if f.SilencedBy(mutes, now) {
		v.Quiet = Silenced
	}
	return v
}

// admit takes in changed findings. It reports whether an entry was added, and how many found no room.
func (l *ledger) admit(changed []api.Finding) (added bool, skipped int) {
	for i := range changed {
		f := new(changed[i])
		e := l.Entries[f.ID]
		switch {
		case e != nil:
			e.finding = f
		case f.State == api.Withdrawn, f.State == api.Closed && f.FirstRevision <= l.After: // late evidence for an old one
		case !f.LinkFault() && len(l.Entries) >= maxWarnings:
			skipped++
		default:
			l.Entries[f.ID] = &entry{Admitted: f.Revision, finding: f}
			added = true
		}
	}
	return added, skipped
}

// spent reports whether the finding has ended without firing, and never will.
func (e *entry) spent(now view) bool {
	state := e.finding.State
	return e.Events == 0 && (state == api.Withdrawn || state == api.Closed && now.Quiet != "")
}

// stale reports whether the finding ended too long ago to fire now.
func (e *entry) stale(now time.Time) bool {
	limit := staleWarning
	if e.finding.LinkFault() {
		limit = staleCritical
	}
	news := e.finding.LastSeen
	if e.finding.Opened.After(news) { // the evidence came late
		news = e.finding.Opened
	}
	return e.Events == 0 && e.finding.State == api.Closed && now.Sub(news) > limit
}

// due returns what the receiver must be told next, if anything.
func (e *entry) due(v view, now time.Time, hold time.Duration) Change {
	state := e.finding.State
	// A clock that has stepped back must not hold the alert for longer.
	held := v.Quiet == "" && (now.Sub(time.UnixMilli(e.Fired)).Abs() < hold || now.Sub(e.finding.LastSeen).Abs() < settle)
	switch {
	case e.Events == 0 && v.Quiet != "":
		return ""
	case e.Events == 0:
		return Firing
	case state == api.Withdrawn, state == api.Closed && !held && (v == e.Told || v.Quiet != ""):
		return Resolved
	case v == e.Told:
		return ""
	case v.Quiet != "" && v.Quiet != e.Told.Quiet:
		return v.Quiet
	case v.Quiet == "" && v.Severity == critical && e.Told.Severity != critical:
		return Firing
	}
	return Updated
}

// told records that the receiver has taken an event.
func (l *ledger) told(id string, change Change, v view, now time.Time) {
	e := l.Entries[id]
	e.Events++
	e.Told = v
	switch change {
	case Firing:
		e.Fired = now.UnixMilli()
	case Resolved:
		delete(l.Entries, id)
	}
}
