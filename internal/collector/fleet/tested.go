package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/verify"
)

// failuresNote holds verify.Failures.
const failuresNote = "collector/failed-tests"

// record signs results, and adds them to their cables and to those of the findings that have them.
// It dates those that no probes were sent for. One that a later test has overtaken joins only its cable's history.
func (m *Manager) record(o *orders, results []api.Verification, by string, findings []api.Finding) error {
	m.registry.turns.Saving.Lock()
	defer m.registry.turns.Saving.Unlock()
	failures, err := term.View(m.Term, readFailures)
	if err != nil {
		return err
	}
	var change store.Change
	for i := range results {
		results[i].At, results[i].By = cmp.Or(results[i].At, m.Wall()), by
		link, known := o.topology.Find(results[i].Directions[0].Link)
		if !known {
			continue
		}
		v := o.topology.LabelTest(results[i], link)
		results[i] = v
		saved, err := m.Tests(o.topology, link)
		if err != nil {
			return err
		}
		if overtaken(v, append(saved, failures.Of(o.topology, link)...), m.Wall()) {
			continue
		}
		failures.Note(o.topology, v)
		ids, err := m.joinedBy(o, v, findings)
		if err != nil {
			return err
		}
		for _, id := range ids {
			change.Verified = append(change.Verified, store.Verified{Finding: id, Verification: v})
		}
	}
	if change.Notes, err = m.TestNotes(o.topology, results); err != nil {
		return err
	}
	if change.Notes[failuresNote], err = json.Marshal(failures); err != nil {
		return err
	}
	return m.Change(change)
}

// overtaken reports whether one of a cable's saved tests was made after a result, and settles no less.
// A date in the future comes from a clock that was wrong, and must not keep new results out.
func overtaken(v api.Verification, saved []api.Verification, now time.Time) bool {
	return slices.ContainsFunc(saved, func(other api.Verification) bool {
		later := other.At.After(v.At) && !other.At.After(now)
		return later && (other.Outcome != api.Untested || v.Outcome == api.Untested)
	})
}

// joinedBy returns the findings that a result joins: those from before the test that have its cable, and if it failed,
// those that opened meanwhile. A clean test says nothing of these, since their harm may have followed its probes.
func (m *Manager) joinedBy(o *orders, v api.Verification, findings []api.Finding) (ids []string, err error) {
	link, known := o.topology.LinkByStable(v.Directions[0].LinkID)
	if known && v.Outcome == api.Harmed {
		latest, err := m.findingsOn(m.Ctx, o.topology, link)
		if err != nil {
			return nil, err
		}
		findings = slices.Concat(findings, latest)
	}
	for _, f := range findings {
		if known && verify.OnCable(o.topology, &f, link) && !slices.Contains(ids, f.ID) {
			ids = append(ids, f.ID)
		}
	}
	return ids, nil
}

func readFailures(tx *kv.Tx) (failures verify.Failures, err error) {
	failures = verify.Failures{}
	if note := store.Note(tx, failuresNote); len(note) > 0 {
		err = json.Unmarshal(note, &failures)
	}
	return failures, err
}

// FailedTests returns the tests after some time that cables failed, and have not passed since.
func (m *Manager) FailedTests(ctx context.Context, since time.Time) ([]api.Verification, error) {
	o, err := m.currentOrders(ctx)
	if err != nil || o.topology == nil {
		return nil, err
	}
	failures, err := term.View(m.Term, readFailures)
	return failures.Since(o.topology, since), err
}

// TestsOf returns the latest tests of the cable that has some names now.
func (m *Manager) TestsOf(ctx context.Context, name api.Link) ([]api.Verification, error) {
	t, err := m.Topology(ctx)
	if t == nil {
		return nil, err
	}
	link, known := t.Find(name)
	if !known {
		return nil, nil
	}
	return m.Tests(t, link)
}
