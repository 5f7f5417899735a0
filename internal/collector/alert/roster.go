package alert

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"dropsight/internal/api"
)

// A ledger is kept up only while its receiver is in the leader's flags. So a receiver that is added, or that returns,
// goes on from where those in use have got to.

// rosterKey is the note that lists the receivers last in use. Version 0.4 asks only whether it is empty,
// and saves a single byte in it.
const rosterKey = "alert/expected"

// roster holds the keys of receivers' ledgers. The URLs are secrets, and are not saved.
type roster struct {
	Alertmanagers []string `json:"alertmanagers"`
	Webhooks      []string `json:"webhooks"`
	// Departed has, for each of the latest changes that took webhooks out of use, those that it did. The oldest is first.
	Departed [][]string `json:"departed,omitempty"`
}

const maxDepartures = 16

// follow adds to the former roster's departures the webhooks that r no longer has.
func (r *roster) follow(former roster) {
	r.Departed = former.Departed
	if left := former.webhooksNotIn(*r); len(left) > 0 {
		r.Departed = append(r.Departed[max(0, len(r.Departed)+1-maxDepartures):], left)
	}
}

func (r roster) webhooksNotIn(other roster) []string {
	return slices.DeleteFunc(slices.Clone(r.Webhooks), func(key string) bool {
		return slices.Contains(other.Webhooks, key)
	})
}

// inPlaceOf returns the webhooks that have left since the given one last did. Any of them may have stood in for it.
func (r roster) inPlaceOf(key string) (keys []string) {
	for _, left := range slices.Backward(r.Departed) {
		if slices.Contains(left, key) {
			break
		}
		keys = append(keys, left...)
	}
	return keys
}

func rosterOf(receivers []*receiver) (list roster) {
	for _, r := range receivers {
		if r.cluster != nil {
			list.Alertmanagers = append(list.Alertmanagers, r.key)
		} else {
			list.Webhooks = append(list.Webhooks, r.key)
		}
	}
	return list
}

func (r roster) keys() []string { return slices.Concat(r.Alertmanagers, r.Webhooks) }

// enrol saves which receivers are in use, or notices that the group has lost them. No sender may run meanwhile.
func (a *Alerter) enrol(ctx context.Context, store Store, receivers []*receiver) error {
	note, err := store.Note(ctx, rosterKey)
	if err != nil {
		return err
	}
	a.missing.Store(len(note) > 0 && len(receivers) == 0 && !a.own.Off)
	switch {
	case len(receivers) > 0:
		return replaceRoster(ctx, store, note, receivers)
	case a.missing.Load():
		slog.Warn(noReceiver)
	case len(note) > 0:
		return store.SetNote(rosterKey, nil)
	}
	return nil
}

// replaceRoster saves the newcomers' ledgers first, so that the next leader can finish the job.
func replaceRoster(ctx context.Context, store Store, note []byte, receivers []*receiver) error {
	var former roster
	current := rosterOf(receivers)
	if api.Unmarshal(note, &former) == nil && slices.Equal(former.keys(), current.keys()) {
		return nil
	}
	current.follow(former)
	known := len(former.keys()) > 0
	if !known { // After an upgrade, those that have a ledger count as in use.
		former = current
	}
	restored, err := restoreUntold(ctx, store, former)
	if err != nil {
		return err
	}
	// Webhooks go first, since a new Alertmanager's ledger would make a restore look told to the next leader.
	for _, r := range slices.Backward(receivers) {
		saved, err := store.Note(ctx, r.key)
		if err != nil {
			return err
		}
		if known && slices.Contains(former.keys(), r.key) || !known && len(saved) > 0 {
			continue
		}
		s := newSender(r, store)
		if err := s.succeed(ctx, former, current, len(saved) > 0); err != nil {
			return err
		}
		if len(saved) == 0 {
			s.ledger.GapUntold = restored && r.cluster == nil
		}
		if err := s.save(); err != nil {
			return err
		}
	}
	note, err = api.Marshal(current)
	if err != nil {
		return err
	}
	return store.SetNote(rosterKey, note)
}

// succeed makes the ledger with which a receiver goes on from the former ones.
func (s *sender) succeed(ctx context.Context, former, current roster, returning bool) error {
	if err := s.load(ctx); err != nil {
		return err
	}
	keys, joinsCluster := former.keys(), s.cluster != nil && len(former.Alertmanagers) > 0
	switch left := former.webhooksNotIn(current); {
	case joinsCluster:
		keys = former.Alertmanagers
	case !returning:
		return nil
	case len(left) > 0:
		keys = left
	case len(former.Webhooks) > 0:
		keys = former.Webhooks
	}
	if s.cluster == nil {
		if err := s.inherit(ctx, current.inPlaceOf(s.key)); err != nil {
			return err
		}
	}
	other, err := s.leastOwed(ctx, keys)
	if err != nil {
		return err
	}
	switch {
	case other == nil, returning && other.After < s.ledger.After:
	case joinsCluster:
		s.ledger.copyMember(other)
	default:
		s.ledger.skipTo(other)
	}
	return nil
}

// inherit takes on the pages that any of the given receivers never took.
func (s *sender) inherit(ctx context.Context, keys []string) error {
	ledgers, err := savedLedgers(ctx, s.store, keys)
	if err != nil {
		return err
	}
	for _, other := range ledgers {
		if err := s.attach(ctx, other, nil); err != nil {
			return err
		}
		s.ledger.addOwed(other)
	}
	return nil
}

// savedLedgers returns those that can be read, without their findings.
func savedLedgers(ctx context.Context, store Store, keys []string) ([]*ledger, error) {
	var ledgers []*ledger
	for _, key := range keys {
		saved, err := store.Note(ctx, key)
		if err != nil {
			return nil, err
		}
		if l := parseLedger(saved); l != nil {
			ledgers = append(ledgers, l)
		}
	}
	return ledgers, nil
}

// leastOwed returns the saved ledger with the fewest events on their way, or nil if none can be read.
func (s *sender) leastOwed(ctx context.Context, keys []string) (*ledger, error) {
	ledgers, err := savedLedgers(ctx, s.store, keys)
	if len(ledgers) == 0 {
		return nil, err
	}
	best := slices.MinFunc(ledgers, func(a, b *ledger) int { return cmp.Compare(a.owed(), b.owed()) })
	return best, s.attach(ctx, best, nil)
}

func (l *ledger) owed() (n int) {
	for _, e := range l.Entries {
		if e.Attempt != nil {
			n++
		}
	}
	return n
}

// skipTo passes over the findings that another receiver has dealt with. Those that it never took are still owed.
func (l *ledger) skipTo(other *ledger) {
	for _, e := range l.Entries {
		if !other.dealtWith(e.finding) {
			continue
		}
		e.Custody.Served = true
		if e.Resolving != 0 {
			l.resolveAsItIs(e)
		}
	}
	l.addOwed(other)
	l.After, l.dirty = other.After, true
}

// addOwed adds the findings whose page another receiver never took, unless this one has had it.
func (l *ledger) addOwed(other *ledger) {
	for id, e := range other.Entries {
		owed := e.Events == 0 || e.Attempt != nil && e.Attempt.Change == Firing
		if owed && l.Entries[id] == nil && l.members[id] == nil && !l.dealtWith(e.finding) {
			l.add(e.finding).Recurrence = e.Recurrence
		}
	}
}

// dealtWith reports whether the ledger has considered a finding's latest spell, and owes nothing for it.
func (l *ledger) dealtWith(f *api.Finding) bool {
	return l.Entries[f.ID] == nil && max(f.FirstRevision, f.Returned) <= l.After
}

// copyMember takes over the ledger of another Alertmanager, so that both hold the same alerts under the same labels,
// and resolve them together. What this one may still hold from before is ended.
func (l *ledger) copyMember(other *ledger) {
	own := l.Entries
	*l = *other
	l.dirty = true
	for _, e := range l.Entries {
		e.Copied, e.Custody = e.Events > 0, custody{Served: e.Custody.Served, Lapsed: e.Custody.Lapsed}
	}
	for id, e := range own {
		switch theirs := l.Entries[id]; {
		case !e.standing(), l.members[id] != nil:
		case theirs != nil:
			theirs.Doubtful = append(theirs.Doubtful, e.held()...)
		case l.dealtWith(e.finding):
			l.Entries[id] = e
			l.resolveAsItIs(e)
		default:
			l.Entries[id] = e
		}
	}
}
