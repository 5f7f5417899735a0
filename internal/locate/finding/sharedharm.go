package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/rate"
)

// One finding owns a hit, but its train may have met several faults. For their rates, its harm is shared among them.

// sharingBudget bounds a second's hits times its findings. Beyond that, each hit counts for its owner alone.
const sharingBudget = 50_000

// wholeSecond rounds a time down.
func wholeSecond(at api.Instant) api.Instant { return at.Add(-(at.Sub(0) % time.Second)) }

// shareHarm shares the losses of each second once, when that is countedAfter old.
func (t *Tracker) shareHarm(now api.Instant) {
	t.sharedUntil = max(t.sharedUntil, wholeSecond(now.Add(-weighedFor)))
	for ; t.sharedUntil < wholeSecond(now.Add(-countedAfter)); t.sharedUntil = t.sharedUntil.Add(time.Second) {
		t.shareSecond(interval.Of(t.sharedUntil, t.sharedUntil.Add(time.Second)))
	}
}

func (t *Tracker) shareSecond(second interval.Interval) {
	var findings []*finding
	var hits []*pool.Hit
	for _, f := range t.all {
		if f.Published == api.Open && f.kind == api.Loss && t.countable(f) && f.total.during.Meets(second) {
			findings, hits = append(findings, f), append(hits, t.routineHits(f, second)...)
		}
		if len(findings)*len(hits) > sharingBudget {
			return
		}
	}
	if len(findings) < 2 {
		return
	}
	faults := make([]rate.Fault, len(findings))
	for i, f := range findings {
		faults[i].Rate = max(t.rateOf(f, api.Open).Rate, 1e-6)
		faults[i].Probes = t.trainLength(t.routineHits(f, second)) * t.trainsIn(f, second.From)
	}
	trains := make([]rate.Train, len(hits))
	for i, h := range hits {
		n := float64(h.Count())
		trains[i] = rate.Train{Count: n, Sent: float64(h.Sent) / n, Harmed: float64(max(h.Harmed, 1)) / n}
		trains[i].Suspects = t.faultsOnPath(h, findings)
	}
	rate.Share(trains, faults)
	for i, h := range hits {
		h.Shared = true
		for _, s := range trains[i].Suspects {
			findings[s.Fault].counts.addShared(h, s.Share, len(trains[i].Suspects) == 1)
		}
	}
}

// faultsOnPath returns the findings whose places a hit was likeliest to cross. If it crossed none, its owner has it.
func (t *Tracker) faultsOnPath(h *pool.Hit, findings []*finding) (suspects []rate.Suspect) {
	for i, f := range findings {
		if chance := t.Fabric.Crosses(f.sites[0], h.Taken()); chance > 0 {
			suspects = append(suspects, rate.Suspect{Fault: i, Chance: min(float64(chance), 1)})
		}
	}
	if len(suspects) == 0 {
		return []rate.Suspect{{Fault: slices.Index(findings, t.byNumber[h.Owner]), Chance: 1}}
	}
	slices.SortStableFunc(suspects, func(a, b rate.Suspect) int { return cmp.Compare(b.Chance, a.Chance) })
	return suspects[:min(len(suspects), rate.MostSuspects)]
}

func (c *counts) addShared(h *pool.Hit, share float64, sure bool) {
	if c.shared == nil {
		c.shared = map[api.Instant]rate.Count{}
	}
	eachSecond(h, share, sure, func(second api.Instant, part rate.Count) {
		c.shared[second] = rate.Sum(c.shared[second], part)
	})
}
