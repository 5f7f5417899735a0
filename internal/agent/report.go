package agent

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
	"dropsight/internal/evidence"
	"dropsight/internal/prober"
)

const (
	detailedHits = 64
	noteEvery    = 250 * time.Millisecond
)

// pace lets sparse evidence go out at once. In a storm it is batched and merged, so reports stay few and small.
// Faint hits have an allowance of their own: they may be all that a weak fault beside the storm shows.
type pace struct {
	faint, other *rate.Limiter
}

func newPace() pace { return pace{faint: rate.NewLimiter(4, 8), other: rate.NewLimiter(1, 4)} }

func (p pace) due(found *api.Report, now time.Duration) bool {
	at := time.Unix(0, int64(now))
	faint := slices.ContainsFunc(found.Hits, func(h api.Hit) bool { return h.Kind != api.Delay && h.Harmed <= 2 })
	return !empty(found) && (faint && p.faint.AllowN(at, 1) || p.other.AllowN(at, 1))
}

func empty(r *api.Report) bool {
	return len(r.Hits)+len(r.Recalls)+len(r.Silences)+len(r.Surveys)+len(r.Host) == 0
}

func (a *agent) report(p *prober.Prober) {
	r := p.Evidence()
	if empty(&r) {
		return
	}
	r.Hits = evidence.MergeHits(r.Hits, detailedHits)
	a.toFleetTime(&r)
	a.uplink.Submit(r)
}

func (a *agent) note(p *prober.Prober, version string, now time.Duration) {
	if now-a.noted < noteEvery {
		return
	}
	a.noted = now
	r := api.Report{Surveys: p.Surveys()}
	a.toFleetTime(&r)
	a.uplink.Note(version, p.Counters(), r.Surveys)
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
