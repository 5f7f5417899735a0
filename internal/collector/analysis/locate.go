package analysis

import (
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/watch"
	"dropsight/internal/locate/seam"
)

const (
	stepPeriod     = 50 * time.Millisecond
	longestStep    = 10 * time.Millisecond // a weighing that takes longer goes on in the next
	leastRest      = 5 * time.Millisecond
	overviewPeriod = time.Second
	warmUp         = 5 * time.Second // until a new locator's measure of the background is planned for
	leastWork      = 2 * time.Second // of a locator, before another topology replaces it
	feedPage       = 2000            // reports
	// A locator that is behind reads for feedBudget between steps, or feedPerStep times as long as the last step took,
	// up to a heartbeat interval. Weighing less often only delays findings. Falling behind with the evidence would make them wrong.
	feedBudget, feedPerStep = 500 * time.Millisecond, 4
	// Once it is shedAfter behind, it passes over warnings. Their reports follow, and would find them lapsed.
	shedAfter = 1500 * time.Millisecond
	// Heartbeats wait up to holdFor while a new locator reads old reports. Given to it earlier, they would answer its roll call without their tallies.
	holdFor = 5 * time.Second
	// Progress is saved with every finding, and otherwise after this many reports.
	markEvery  = 5000
	notableLag = 5 * time.Second
	// After plainAfter failures in a row, a locator without the topology takes over for plainFor.
	plainAfter = 2
	plainFor   = 5 * time.Second
	// A failure this long after the last starts a new row.
	failuresApart = time.Minute
)

// session is one locator with its place in the saved reports.
type session struct {
	*Analysis
	latest func() *Scope
	// plain makes it run without the topology. It then names no port, but every flip and loss still reaches a finding.
	plain bool
	// afresh leaves out what has been learnt, in case that made the last locator fail.
	afresh bool
	// floor is the last report that it must not be reminded of, because an earlier locator failed on those.
	floor uint64
	// refused are the reports on which even a plain locator failed. It is given all the others.
	refused map[uint64]bool

	locator    seam.Locator
	scope      *Scope
	runs       *runs
	places     *Places
	seq        uint64        // of the last report that it was given
	saved      api.Instant   // of that report
	stepping   time.Duration // when the last step began
	stepped    time.Duration // how long the last weighing took
	reading    bool          // it is taking in that report
	current    bool          // it has been given every report
	located    uint64        // the store's Totals.Located; until seq is there, the locator is only being reminded
	unfinished bool          // as in the last Ready
	full       bool          // likewise
}

// Run runs the locator for the term. It reads reports from the store, so it never holds up their acknowledgement.
// A locator that fails is replaced by one that reads the same reports again.
func (a *Analysis) Run(scope func() *Scope) {
	a.mu.Lock()
	a.news = make(chan struct{}, 1)
	a.mu.Unlock()
	noted := a.inheritLag()
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(func() { a.keepLagNoted(noted) })
	var floor uint64
	refused := map[uint64]bool{}
	var lastFailure time.Duration
	for inRow := 0; clock.Sleep(a.Ctx, stepPeriod/5); {
		if s := scope(); s == nil || s.Plan == nil {
			a.take()
			a.passOver(s)
			a.advance(a.Timeline.Now())
			continue
		}
		q := &session{Analysis: a, latest: scope, scope: scope(), plain: inRow >= plainAfter, afresh: inRow > 0, floor: floor, refused: refused}
		err := q.run()
		if err == nil || a.Ctx.Err() != nil {
			if q.plain {
				floor, inRow = q.located, 0
			}
			continue
		}
		if clock.Mono()-lastFailure > failuresApart {
			inRow = 0
		}
		inRow, lastFailure = inRow+1, clock.Mono()
		outcome := "Its reports are being weighed again."
		if inRow >= plainAfter {
			outcome = "The findings for its reports name no port."
		}
		if q.plain && q.reading {
			refused[q.seq], outcome = true, fmt.Sprintf("It cannot take in report %d, which `dropsight reports` still lists.", q.seq)
			a.UpdateNotes(func(tx *kv.Tx) (map[string][]byte, error) { return watch.GapOfReport(tx, q.saved) })
		}
		a.Log.Error("the locator failed", "error", err)
		a.fail(fmt.Sprintf("The analysis failed at %s; the leader's log has the cause. %s", q.Wall().UTC().Format(time.RFC3339), outcome))
		clock.Sleep(a.Ctx, 10*stepPeriod)
	}
}

// run goes on until the topology changes. A fault in the locator must not stop the saving of reports.
func (q *session) run() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	began := clock.Mono()
	if err := q.open(); err != nil {
		return err
	}
	defer q.locator.Close()
	// A locator works for as long as it took to start before another topology replaces it. Otherwise a run of loads would leave none working.
	var publishAt, listening, replaceable time.Duration
	var heard []Heard
	opened := clock.Mono()
	for before := opened; q.rest(); before = clock.Mono() {
		if now := clock.Mono(); now-before > ingest.Stall {
			listening = now + 2*q.scope.Interval // agents are not silent just because this process was
		}
		if s := q.latest(); s.Topology != q.scope.Topology || !slices.Equal(s.Differences, q.scope.Differences) {
			if replaceable != 0 && clock.Mono() > replaceable {
				return nil
			}
		} else if s.Plan != q.scope.Plan && s.Plan != nil {
			q.follow(s)
		}
		// Heartbeats are taken first, so that every report that they count on is in the store.
		heard = append(heard, q.take()...)
		reminded := q.seq >= q.located
		if err := q.feed(); err != nil {
			return err
		}
		if !reminded && !q.current && clock.Mono()-opened < holdFor {
			continue
		}
		q.hear(heard)
		heard = nil
		if clock.Mono() < listening || q.seq < q.located {
			continue
		}
		last := q.plain && q.current && clock.Mono()-opened > plainFor
		if err := q.step(last); err != nil || last {
			return err
		}
		if now := clock.Mono(); replaceable == 0 {
			replaceable = now + max(now-began, leastWork)
		}
		if now := clock.Mono(); now > publishAt && !q.unfinished {
			q.publish(now-opened > warmUp && !q.plain)
			publishAt = now + max(overviewPeriod, 50*(clock.Mono()-now))
		}
	}
	return nil
}

// open gives a new locator the findings and reports that its predecessor had in mind.
func (q *session) open() error {
	h, err := term.View(q.Term, func(tx *kv.Tx) (handover, error) {
		q.runs = readRuns(tx, q.scope)
		return readHandover(tx, q.Timeline.Now())
	})
	if err != nil {
		return err
	}
	q.places = Relabel(q.scope.Topology, h.known)
	if len(q.places.due) > 0 {
		if err := q.Change(store.Change{Findings: q.places.due, Located: h.located}); err != nil {
			return err
		}
	}
	start := seam.Start{Findings: h.known, Settled: h.settled, Critical: q.CriticalLoss}
	start.MTU, start.Port = q.scope.Plan.Options.MTU, q.scope.Plan.Options.Port
	start.Classes = q.scope.Plan.Options.Classes
	if !q.plain {
		start.Topology, start.Differences = q.scope.Topology, q.scope.Differences
	}
	q.seq, q.located, q.locator = max(h.after, q.floor), h.located, q.newLocator(start)
	if q.wrap != nil {
		q.locator = q.wrap(q.locator)
	}
	q.apply(seam.Input{Cabling: q.scope.Cabling})
	q.apply(seam.Input{Skip: h.skipped})
	q.follow(q.scope)
	if !q.afresh {
		q.apply(seam.Input{Learnt: h.learnt})
	}
	for name := range q.runs.latest {
		q.apply(seam.Input{Expect: name})
	}
	return nil
}

func (q *session) newLocator(start seam.Start) seam.Locator {
	// One that is behind has no tests to attend to, and would be handed its whole backlog meanwhile.
	return q.openLocator(start, func() bool { return !q.plain && q.current && clock.Mono()-q.stepping > longestStep })
}

func (q *session) follow(s *Scope) {
	q.scope = s
	q.apply(seam.Input{Roster: new(s.Plan.Roster())})
}

func (q *session) apply(in seam.Input) {
	if q.sabotage != nil {
		q.sabotage(in, q.plain)
	}
	q.locator.Apply(in)
}

// behind is how long the next report has waited.
func (q *session) behind() time.Duration {
	if q.current {
		return 0
	}
	return q.Timeline.Now().Sub(q.saved)
}

// rest waits for the next step, and reports false if the term has ended. News cuts it short.
func (q *session) rest() bool {
	if !q.current || q.unfinished {
		return q.Ctx.Err() == nil
	}
	return clock.Sleep(q.Ctx, leastRest) && clock.Wait(q.Ctx, stepPeriod-leastRest, q.news)
}

// feed gives the locator the reports that it has time and room for. The rest wait in the store.
func (q *session) feed() error {
	if q.full {
		q.current = false
		return nil
	}
	budget, room := max(feedBudget, min(feedPerStep*q.stepped, q.scope.Interval)), seam.MostUnweighed
	for more, began := true, clock.Mono(); more && room > 0 && clock.Mono()-began < budget; q.current = !more {
		page, err := term.View(q.Term, func(tx *kv.Tx) (page []api.SavedReport, err error) {
			page, more, err = store.Reports(tx, store.ReportQuery{After: q.seq, Limit: feedPage, Bytes: records.ReportBytes})
			return page, err
		})
		if err != nil {
			return err
		}
		for i := range page {
			q.seq, q.saved, q.reading = page[i].Seq, page[i].Saved, true
			page[i].Hits = slices.DeleteFunc(page[i].Hits, q.scope.unrated)
			if q.plain && q.seq <= q.located { // flips may still be waiting for a finding, but it would take all background loss for a fault
				page[i].Hits = slices.DeleteFunc(page[i].Hits, func(h api.Hit) bool { return h.Kind != api.Corruption })
			}
			if q.seq+seam.ReplayReports < q.located && len(page[i].Hits) == 0 {
				page[i].Surveys = nil // it reads so far back only for the harm, and these would take most of the time
			}
			if !q.refused[q.seq] {
				page[i].Agent = q.reporter(&page[i])
				q.apply(seam.Input{Report: &page[i]})
			}
			q.reading, room = false, room-seam.Size(page[i].Hits...)
		}
		if !more {
			q.located = min(q.located, q.seq) // retention may have taken the rest
		}
	}
	return nil
}

func (q *session) hear(heard []Heard) {
	shed := q.behind() > shedAfter
	for _, h := range heard {
		if shed {
			h.Heartbeat.Warnings = nil
		}
		if !q.current {
			h.Heartbeat.Tallies = nil // they vouch for reports that the locator has yet to see
		}
		h.Agent = q.ownName(h)
		q.meet(h)
		q.apply(seam.Input{Heartbeat: &seam.Heard{Agent: h.Agent, Heartbeat: h.Heartbeat, At: h.At, Behind: !q.current}})
	}
}

// step commits the findings that have changed. With mark, it saves its progress even if there are none.
func (q *session) step(mark bool) error {
	now := seam.Moment{Now: q.Timeline.Now(), Wall: q.Wall(), Behind: !q.current}
	if !q.unfinished {
		q.stepped = 0
	}
	q.stepping = clock.Mono()
	ready := q.locator.Step(now)
	q.stepped += clock.Mono() - q.stepping
	q.unfinished, q.full = ready.Unfinished, ready.Full
	defer q.advance(ready.Decided) // once its findings are saved
	q.post(ready.Orders)
	findings := ready.Findings
	q.places.Identify(findings)
	if q.unfinished { // what it was given meanwhile is not yet progress
		if len(findings) == 0 {
			return nil
		}
		return q.Change(store.Change{Findings: findings, Located: q.located})
	}
	notes := q.runs.notes(findings)
	if ready.Learnt != nil {
		notes[learntNote] = ready.Learnt
	}
	if mark || len(findings)+len(notes) > 0 || q.seq-q.located >= markEvery || q.seq > q.located && q.ProgressWanted() {
		notes[settledNote] = kv.Key("", ready.Settled)
		if err := q.Change(store.Change{Findings: findings, Notes: notes, Located: q.seq}); err != nil {
			return err
		}
		q.located = q.seq
	}
	return nil
}

func (q *session) publish(warm bool) {
	found := Overview{Warm: warm, Coverage: q.locator.Coverage(q.Timeline.Now())}
	if !warm { // it has yet to hear of them all
		maps.Copy(found.CutOff, q.Analysis.Latest().CutOff)
	}
	found.Behind = q.behind()
	found.Topology, found.Began = q.scope.Topology, q.Timeline.Now()
	q.Analysis.publish(found)
}
