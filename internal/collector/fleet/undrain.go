package fleet

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/verify"
	"dropsight/internal/collector/web"
	"dropsight/internal/topology"
)

const (
	// A drained link is back once it carries backShare of its planned probes.
	backShare = 0.1
	// A test that settles nothing is repeated, after a wait that doubles between these.
	firstRetry, lastRetry = 5 * time.Second, 2 * time.Minute
	// After so many, the last is saved as the result.
	unsettledTests = 3
	// A link is often drained only after its finding has closed. That counts for watchFor, once so many looks in a row find it unwatched.
	watchFor, unwatchedLooks = 7 * 24 * time.Hour, 5
	// After a pause or a silence, the measured rates take so many looks to come back.
	resumeLooks = 30
	// drainsNote holds drainWatch.seen.
	drainsNote = "collector/drains"
)

// drained is a closed finding whose link is to be tested when routes that left it come back.
// The store says which those are, so a new leader finds the same ones.
type drained struct {
	finding   api.Finding
	due, wait time.Duration
	unsettled int
	unwatched int       // looks in a row; negative after a pause
	since     time.Time // when those showed a drain, if they have
}

func (d *drained) left() bool {
	return d.finding.Ending == api.Drained || !d.since.IsZero()
}

// look notes whether routes have left any of the links. One that is planned to carry nothing, as in a pause, shows nothing until its rate is back.
func (d *drained) look(o *orders, found *analysis.Overview, links []topology.LinkID) {
	planned := func(link topology.LinkID) bool { return o.plan.Load(link) > 0 && len(o.paused) < len(o.hosts) }
	switch {
	case !slices.ContainsFunc(links, planned):
		d.unwatched = -resumeLooks
	case slices.ContainsFunc(links, func(link topology.LinkID) bool {
		_, unwatched := carried(o, found, link)
		return unwatched && planned(link)
	}):
		d.unwatched++
	default:
		d.unwatched = min(d.unwatched+1, 0)
	}
}

// carried is measure, for a link that may be a dual-homed host's leg. That has an even part of its host's rate even while it is drained.
func carried(o *orders, found *analysis.Overview, link topology.LinkID) (rate float64, unwatched bool) {
	rate, unwatched = measure(o, found, link)
	return rate, unwatched || o.topology.HostLink(link) && useOf(o, found, link).Bypassed
}

// bypassed reports whether routes are known to avoid any of the cables, in either direction.
func bypassed(o *orders, found *analysis.Overview, links []topology.LinkID) bool {
	return slices.ContainsFunc(links, func(link topology.LinkID) bool {
		return useOf(o, found, link).Bypassed || useOf(o, found, o.topology.Links[link].Reverse).Bypassed
	})
}

// lacksPlannedHosts reports whether the plan counts on a host that does not report. A rate of 0 may then be its doing, and no drain.
func (m *Manager) lacksPlannedHosts(o *orders) bool {
	for host := range m.notProbing(o) {
		if slices.ContainsFunc(o.topology.Devices[host].Out, func(link topology.LinkID) bool { return o.plan.Load(link) > 0 }) {
			return true
		}
	}
	return false
}

// drainWatch is the drained findings by id, and the revision of each kind up to which the store has been read.
type drainWatch struct {
	findings  map[string]*drained
	revisions map[api.Kind]uint64
	seen      map[string]time.Time // each finding's since, as it is saved; nil until read
}

func newDrainWatch() *drainWatch {
	return &drainWatch{findings: map[string]*drained{}, revisions: map[api.Kind]uint64{}}
}

// testUndrained tests each drained link when it carries probes again.
func (m *Manager) testUndrained() {
	for w := newDrainWatch(); clock.Sleep(m.Ctx, time.Second); {
		if o := m.orders.Load(); m.followDrains(w) && o.plan != nil && !o.unmapped() {
			m.testReturned(w, o, new(m.analysed(o)))
		}
	}
}

// followDrains reads on in the store. It reports whether it has caught up.
func (m *Manager) followDrains(w *drainWatch) (current bool) {
	if w.seen == nil {
		note, err := term.View(m.Term, func(tx *kv.Tx) ([]byte, error) { return store.Note(tx, drainsNote), nil })
		if err != nil {
			return false
		}
		w.seen = map[string]time.Time{}
		_ = json.Unmarshal(note, &w.seen) // there may be none
	}
	current = true
	for _, kind := range []api.Kind{api.Loss, api.Corruption, api.Delay, api.Congestion} {
		page, err := m.Findings(m.Ctx, store.FindingQuery{Kind: kind, After: w.revisions[kind], Limit: records.DefaultPage})
		current = current && err == nil && len(page) < records.DefaultPage
		for _, f := range page {
			w.revisions[kind] = f.Revision
			switch d := w.findings[f.ID]; {
			case d != nil && d.left() && f.State != api.Withdrawn && f.Ending != api.Drained:
				// The test is owed whatever becomes of the finding. Its harm may come back, and even end, before the rates show the link's return.
				if f.State != d.finding.State {
					d.wait, d.due = 0, 0
				}
				d.finding.State, d.finding.Verified = f.State, f.Verified
			case f.State == api.Closed && (f.Ending == api.Drained || f.Graded() == api.Critical && m.Wall().Sub(f.LastSeen) < watchFor):
				w.findings[f.ID] = &drained{finding: f, since: w.seen[f.ID]}
				if d != nil {
					w.findings[f.ID].unwatched = d.unwatched
				}
			default:
				delete(w.findings, f.ID)
			}
		}
	}
	return current
}

// testReturned runs at most one test, since the other findings may change meanwhile.
func (m *Manager) testReturned(w *drainWatch, o *orders, found *analysis.Overview) {
	defer m.saveDrains(w)
	unheard := sync.OnceValue(func() bool { return m.lacksPlannedHosts(o) })
	for id, d := range w.findings {
		links := verify.CablesOf(o.topology, &d.finding)
		links = links[:min(len(links), verify.MostCables)]
		_, away := verify.Unlisted(o.topology, &d.finding)
		switch owed := owedTests(o.topology, &d.finding, links, d.since); {
		case away && len(links) == 0 && !d.left() && m.Wall().Sub(d.finding.LastSeen) <= watchFor:
			d.since = m.Wall() // an import lacks a cable that is down
		case away && len(owed) == 0 && d.left() && m.Wall().Sub(d.finding.LastSeen) <= web.RepairsFor:
			// A later load may bring the cable back.
		case len(links) == 0, len(owed) == 0 && d.finding.Ending == api.Drained, !d.left() && m.Wall().Sub(d.finding.LastSeen) > watchFor:
			delete(w.findings, id)
		case !d.left(): // a test from before a drain does not show how the link came back
			if unheard() && !bypassed(o, found, links) {
				d.unwatched = -resumeLooks
			} else if d.look(o, found, links); d.unwatched >= unwatchedLooks {
				d.since = m.Wall()
			}
		case len(owed) == 0:
			*d = drained{finding: d.finding}
			if d.finding.State != api.Closed {
				delete(w.findings, id)
			}
		case m.testIfBack(o, found, d, owed):
			return
		}
	}
}

// saveDrains notes the drains that no finding's ending shows.
func (m *Manager) saveDrains(w *drainWatch) {
	seen := map[string]time.Time{}
	for id, d := range w.findings {
		if !d.since.IsZero() {
			seen[id] = d.since
		}
	}
	if maps.EqualFunc(seen, w.seen, time.Time.Equal) {
		return
	}
	if note, err := json.Marshal(seen); err == nil && m.Change(store.Change{Notes: map[string][]byte{drainsNote: note}}) == nil {
		w.seen = seen
	}
}

// owedTests returns those of a finding's links that have had no telling test since its harm was last seen, and since they were drained.
func owedTests(t *topology.Topology, f *api.Finding, links []topology.LinkID, drained time.Time) []topology.LinkID {
	return slices.DeleteFunc(slices.Clone(links), func(link topology.LinkID) bool {
		return slices.ContainsFunc(f.Verified, func(v api.Verification) bool {
			tested := slices.ContainsFunc(v.Directions, func(d api.LinkTest) bool {
				return f.TestedLink(d) == t.StableLink(link) || d.LinkID == "" && d.Link == t.API(link)
			})
			// An operator's test that ran while the link was being drained does not show how it came back.
			return tested && v.At.After(f.LastSeen) && v.At.After(drained) && (v.By == "" || v.Outcome == api.Clean)
		})
	})
}

// testIfBack reports whether it ran a test.
func (m *Manager) testIfBack(o *orders, found *analysis.Overview, d *drained, owed []topology.LinkID) bool {
	i := slices.IndexFunc(owed, func(link topology.LinkID) bool {
		rate, unwatched := carried(o, found, link)
		return d.finding.State == api.Open || !unwatched && rate > backShare*o.plan.Load(link)
	})
	if i < 0 {
		d.wait, d.due = 0, 0 // tests that were made while its rate faded must not delay the one on its return
	}
	if i < 0 || clock.Mono() < d.due {
		return false
	}
	findings := []api.Finding{d.finding}
	results, err := m.testCables(o, owed[i:i+1], findings)
	d.wait = min(max(2*d.wait, firstRetry), lastRetry)
	d.due = clock.Mono() + d.wait
	if err != nil {
		return true
	}
	m.Log.Info("tested a link that was drained", "finding", d.finding.ID, "outcome", results[0].Outcome, "summary", results[0].Summary)
	if results[0].Outcome == api.Untested && verify.Drained(results[0]) {
		return true
	}
	if d.unsettled++; results[0].Outcome != api.Untested || d.unsettled >= unsettledTests {
		_ = m.record(o, results, "", findings) // if the term has ended, the next leader tests again
	}
	return true
}
