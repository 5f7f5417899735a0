package agent

import (
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/prober"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
)

// Sparse evidence goes out at once. In a storm it is batched and merged, so reports stay few and small.
// The rate must stay high: the locator weighs one receiver against another, and takes a late batch for no harm.
const (
	reportRate   = 4 // a second
	reportBurst  = 8
	detailedHits = 64
	// A warning is needed only once the fault's first hits are reported, so it can wait a little longer.
	warningRate  = 2
	warningBurst = 4
	hostEvery    = time.Second // for reports of nothing but host trouble
	noteEvery    = 250 * time.Millisecond
)

func fabricEvidence(r *api.Report) int {
	return len(r.Hits) + len(r.Recalls) + len(r.Silences) + len(r.Surveys)
}

func (a *agent) due(found *api.Report, now time.Duration) bool {
	if fabricEvidence(found) == 0 && (len(found.Host) == 0 || now-a.reported < hostEvery) {
		return false
	}
	if !a.reports.AllowN(time.Unix(0, int64(now)), 1) {
		return false
	}
	a.reported = now
	return true
}

func (a *agent) report(p *prober.Prober) {
	r := p.Evidence()
	if fabricEvidence(&r)+len(r.Host) == 0 {
		return
	}
	r.Hits = evidence.MergeHits(r.Hits, detailedHits)
	a.toFleetTime(&r)
	a.uplink.Submit(r)
}

func (a *agent) warn(p *prober.Prober, now time.Duration) {
	if p.Warns() && a.warnings.AllowN(time.Unix(0, int64(now)), 1) {
		r := api.Report{Hits: p.Warnings()}
		a.toFleetTime(&r)
		a.uplink.Warn(r.Hits)
	}
}

func (a *agent) note(p *prober.Prober, version string, now time.Duration) {
	if now-a.noted < noteEvery {
		return
	}
	a.noted = now
	r := api.Report{Surveys: p.Surveys()}
	a.toFleetTime(&r)
	a.uplink.Note(uplink.Status{Assignment: version, Counters: p.Counters(), Behind: p.Behind(), Heard: p.Heard()}, r.Surveys)
}

// toFleetTime moves a report from the host's monotonic clock to the fleet timeline.
func (a *agent) toFleetTime(r *api.Report) {
	move := func(times ...*api.Instant) {
		for _, t := range times {
			if *t != 0 {
				*t = a.uplink.Instant(prober.Mono(*t))
			}
		}
	}
	for i := range r.Hits {
		h := &r.Hits[i]
		if move(&h.At, &h.Until); h.Path != nil {
			move(&h.Path.At)
		}
	}
	for i := range r.Recalls {
		move(&r.Recalls[i].At)
	}
	for i := range r.Silences {
		move(&r.Silences[i].At, &r.Silences[i].Until)
	}
	for i := range r.Surveys {
		move(&r.Surveys[i].Path.At)
	}
	for i := range r.Host {
		move(&r.Host[i].At, &r.Host[i].Until)
	}
}
