package sim

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// maxLog bounds the reports kept for a failover, which only small fleets try.
const maxLog = 100_000

// heartbeatInterval is what a collector asks of a fleet: a thousand heartbeats a second in all, within limits.
func heartbeatInterval(hosts int) time.Duration {
	return min(max(time.Duration(hosts)*time.Millisecond, time.Second), 10*time.Second)
}

func (f *Fleet) save(r api.Report) {
	f.seq++
	saved := &api.SavedReport{Report: r, Seq: f.seq, Saved: f.now}
	for len(f.log) > 0 && (len(f.log) >= maxLog || f.now.Sub(f.log[0].Saved) > locate.Replay) {
		f.log = f.log[1:]
	}
	f.log = append(f.log, saved)
	f.locator.Report(saved)
}

func (f *Fleet) step() {
	for _, finding := range f.locator.Step(f.now, wallOrigin.Add(f.Now())) {
		f.Saved = append(f.Saved, Version{finding, f.Now() + commitTime})
	}
}

// Failover replaces the locator by one that has only the saved findings and reports.
func (f *Fleet) Failover() {
	f.locator = locate.NewPlanned(f.believed(), f.believedPlan(), f.Findings())
	for _, r := range f.log {
		f.locator.Report(r)
	}
}

// Findings returns the latest version of each finding, oldest first.
func (f *Fleet) Findings() (findings []api.Finding) {
	index := map[string]int{}
	for _, v := range f.Saved {
		if i, ok := index[v.ID]; ok {
			findings[i] = v.Finding
		} else {
			index[v.ID], findings = len(findings), append(findings, v.Finding)
		}
	}
	slices.SortStableFunc(findings, func(a, b api.Finding) int { return cmp.Compare(a.From, b.From) })
	return findings
}

func (f *Fleet) followBackground() {
	planned := f.Plan().Options.Background
	if settled := plan.Settle(planned, f.locator.Background()); settled != planned {
		f.replan(settled)
		f.locator.SetPlan(f.believedPlan(), f.now)
	}
}

func (f *Fleet) replan(background float64) {
	p, err := plan.New(f.cfg.Topology, plan.Options{Profile: f.cfg.Profile, Background: background})
	if err != nil {
		f.err = err
		return
	}
	f.traffic = newTraffic(f.cfg.Topology, p)
	for _, a := range f.agents {
		if a != nil {
			a.assign(p.Assignment(a.id))
		}
	}
}

func (f *Fleet) believed() *topology.Topology { return cmp.Or(f.cfg.Believed, f.cfg.Topology) }

func (f *Fleet) believedPlan() *plan.Plan {
	if f.cfg.Believed == nil {
		return f.Plan()
	}
	p, err := plan.New(f.cfg.Believed, f.Plan().Options)
	f.err = cmp.Or(f.err, err)
	return p
}
