package store

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// The index lists each finding by Revision under several terms: one for all, its kind, its state and its devices.

func allTerm() uint64                  { return 0 }
func kindTerm(kind api.Kind) uint64    { return hash("kind " + string(kind)) }
func stateTerm(state api.State) uint64 { return hash("state " + string(state)) }
func deviceTerm(name string) uint64    { return hash("device " + strings.ToLower(name)) }

func devicesOf(p api.FormerPlace) []string {
	devices := []string{p.Device, p.Host}
	if p.Link != nil {
		devices = append(devices, p.Link.FromDevice, p.Link.ToDevice)
	}
	for _, l := range p.Suspects {
		devices = append(devices, l.FromDevice, l.ToDevice)
	}
	return devices
}

func termsOf(f *api.Finding) []uint64 {
	devices := devicesOf(api.FormerPlace{Link: f.Link, Suspects: f.Suspects, Device: f.Device, Host: f.Host})
	for _, former := range f.Formerly {
		devices = append(devices, devicesOf(former)...)
	}
	terms := []uint64{allTerm(), kindTerm(f.Kind), stateTerm(f.State)}
	for _, device := range devices {
		if device != "" {
			terms = append(terms, deviceTerm(device))
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

// summary is enough of a finding to filter it: five numbers, then its id.
type summary []byte

func summarize(f *api.Finding, changed api.Instant) summary {
	numbers := kv.Key("", kindTerm(f.Kind), stateTerm(f.State), uint64(f.Started.UnixMicro()), uint64(f.LastSeen.UnixMicro()), uint64(changed))
	return append(numbers, f.ID...)
}

func (s summary) kind() uint64         { return kv.Number(s[:8]) }
func (s summary) state() uint64        { return kv.Number(s[:16]) }
func (s summary) started() int64       { return int64(kv.Number(s[:24])) }
func (s summary) lastSeen() int64      { return int64(kv.Number(s[:32])) }
func (s summary) changed() api.Instant { return api.Instant(kv.Number(s[:40])) }
func (s summary) id() string           { return string(s[40:]) }

// graded adds the severity to a finding's JSON if it was saved without one. Decoding a page would take a hundred times as long.
func (s summary) graded(finding []byte) []byte {
	if bytes.Contains(finding, []byte(`"severity":"`)) {
		return finding
	}
	var f api.Finding
	for _, kind := range api.Kinds() {
		if kindTerm(kind) == s.kind() {
			f.Kind = kind
		}
	}
	return fmt.Appendf(nil, `%s,"severity":%q}`, finding[:len(finding)-1], f.Graded())
}

// FindingQuery selects findings. Zero fields select all.
type FindingQuery struct {
	Since, Until time.Time // the finding's evidence overlaps this span; an open finding has no end
	Device       string    // either end of its link or suspects, its switch or its host; in any letter case
	Involving    string    // as Device, or a host whose traffic it lists as harmed
	Near         *Near
	Search       string // see search
	Kind         api.Kind
	State        api.State
	Topology     *topology.Topology // if set, it tells Device, Involving, Near and Search of names and addresses

	After, Before uint64 // Revision lies between
	Newest        bool   // latest change first, instead of last
	Limit         int
}

// Findings returns a page of findings in order of Revision, and whether more follow.
func Findings(tx *kv.Tx, q FindingQuery) ([]api.Finding, bool, error) {
	array, _, more := FindingsJSON(tx, q)
	var page []api.Finding
	err := json.Unmarshal(array, &page)
	return page, more, err
}

// EachFinding yields the findings that fit, whatever the Limit.
func EachFinding(tx *kv.Tx, q FindingQuery) iter.Seq2[*api.Finding, error] {
	return func(yield func(*api.Finding, error) bool) {
		for _, s := range q.matches(tx) {
			if !yield(Finding(tx, s.id())) {
				return
			}
		}
	}
}

// FindingsJSON is Findings as a JSON array with one on each line. last is the Revision that it ends with.
func FindingsJSON(tx *kv.Tx, q FindingQuery) (array []byte, last uint64, more bool) {
	var page [][]byte
	for revision, s := range q.matches(tx) {
		if more = q.Limit > 0 && len(page) == q.Limit; more {
			break
		}
		page, last = append(page, s.graded(tx.Get(findingKey(s.id())))), revision
	}
	size := len("[]\n") // with room for the caller to end the line
	for _, finding := range page {
		size += len(finding) + len(",\n")
	}
	array = append(make([]byte, 0, size), '[')
	for i, finding := range page {
		if i > 0 {
			array = append(array, ",\n"...)
		}
		array = append(array, finding...)
	}
	return append(array, ']'), last, more
}

// matches walks the term that is likely to be rarest, and tests the rest of the query on the summaries.
func (q FindingQuery) matches(tx *kv.Tx) iter.Seq2[uint64, summary] {
	term, kind, state := allTerm(), kindTerm(q.Kind), stateTerm(q.State)
	sought, open := newSearch(tx, q.Search, q.Topology), stateTerm(api.Open)
	var host *victim
	if q.Involving != "" {
		if host = newVictim(q.Involving, q.Topology); host == nil {
			q.Device = q.Involving
		}
	}
	near, involved := q.Near.filter(tx, q.Topology), host.filter(tx)
	place, isPlace := newDevice(q.Device, q.Topology), passAll
	switch {
	case q.Device != "" && !place.plain():
		isPlace = place.isPlace(tx)
	case q.Device != "":
		term = deviceTerm(q.Device)
	case sought.device() != "":
		term = deviceTerm(sought.device())
	case q.State != "" && q.State != api.Closed:
		term = state
	case q.Kind != "":
		term = kind
	}
	since, until := int64(math.MinInt64), int64(math.MaxInt64)
	if !q.Since.IsZero() {
		since = q.Since.UnixMicro()
	}
	if !q.Until.IsZero() {
		until = q.Until.UnixMicro()
	}
	if q.Before == 0 {
		q.Before = math.MaxUint64
	}
	prefix := kv.Key(indexTable, term)
	entries := tx.Ascend(prefix, kv.Key(indexTable, term, min(q.After, math.MaxUint64-1)+1))
	if q.Newest {
		entries = tx.Descend(prefix, kv.Key(indexTable, term, q.Before))
	}
	return func(yield func(uint64, summary) bool) {
		for key, value := range entries {
			revision, s := kv.Number(key), summary(value)
			if revision <= q.After || revision >= q.Before {
				return
			}
			fits := (q.Kind == "" || s.kind() == kind) && (q.State == "" || s.state() == state) && (s.lastSeen() >= since || s.state() == open) && s.started() <= until
			if fits && isPlace(revision, s) && near(revision, s) && involved(revision, s) && (sought.text == "" || sought.finds(tx.Get(findingKey(s.id())))) && !yield(revision, s) {
				return
			}
		}
	}
}

// ChangedSince returns the open findings, and up to limit others that changed at or after a moment.
func ChangedSince(tx *kv.Tx, from api.Instant, limit int) ([]api.Finding, error) {
	findings, _, err := Findings(tx, FindingQuery{State: api.Open})
	if err != nil {
		return nil, err
	}
	open := stateTerm(api.Open)
	for _, s := range (FindingQuery{Newest: true}).matches(tx) {
		if s.changed() < from || limit == 0 {
			break
		}
		if s.state() != open {
			f, err := Finding(tx, s.id())
			if err != nil {
				return nil, err
			}
			findings, limit = append(findings, *f), limit-1
		}
	}
	return findings, nil
}
