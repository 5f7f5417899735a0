package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// A gentle burst adds about as much to a link as the rotation does, and can still show that it loses under cleanBelow.
	gentleProbes, gentleFor = 80_000, 2500 * time.Millisecond
	// It tells something only if a fault like the full burst's would harm so many of its trains.
	leastExpected = 10
	// A congested port may overflow for a moment even so.
	gentleTries = 3
)

// ruleOutOverflow sends again, gently, if the test's own burst may have overflowed a slow port's queue.
// A fault harms the same share of probes at any rate, and a queue does not.
func (t *test) ruleOutOverflow(ctx context.Context, results *[2]api.LinkTest) {
	var doubted [2]bool
	scale := 0.0
	for i, d := range t.directions {
		r := results[i]
		if doubted[i] = r.Outcome == api.Harmed && r.Corrupt == 0 && t.likeOverflow(d) || t.congested(d, r) && r.Sent > gentleProbes && !t.limited; doubted[i] {
			scale = max(scale, gentleProbes/float64(r.Sent))
		}
	}
	if scale == 0 {
		return
	}
	t.gentle = true
	probes := map[*flow]float64{}
	for _, f := range t.chosen() {
		probes[f] = min(scale*float64(f.sent.Probes), gentleProbes/2)
	}
	for try := 0; try == 0 || try < gentleTries && slices.ContainsFunc(t.directions[:], t.overflowedOnce); try++ {
		t.number++
		t.burst(ctx, func([]*flow) (map[*flow]float64, time.Duration) {
			return probes, max(gentleFor, time.Duration(min(scale*float64(sentBy), float64(longestBurst))))
		})
	}
	for i, d := range t.directions {
		if gentle := t.judge(d); doubted[i] && (10*gentle.Lost*results[i].Sent < results[i].Lost*gentle.Sent || t.congested(d, gentle)) {
			gentle.Summary += fmt.Sprintf("; at the full rate %s, as at a queue that overflows", counts(results[i]))
			results[i] = gentle
		}
	}
}

// congested reports whether the queue of an open finding may have taken what a direction lost.
func (t *test) congested(d *direction, r api.LinkTest) bool {
	return t.Congested[d.link] && r.Lost > 0 && r.Lost < r.Sent/4 && r.Corrupt == 0
}

// overflowedOnce reports whether a congested direction lost probes from only a few trains, as a queue does that fills for a moment.
func (t *test) overflowedOnce(d *direction) bool {
	trains := 0
	for _, f := range t.chosen() {
		if f.aim == d && f.counted && t.across(f) {
			trains += lostTrains(f)
		}
	}
	return t.Congested[d.link] && trains > 0 && trains < leastExpected
}

// likeOverflow reports whether a direction lost its probes in long runs, and often enough for a gentle burst to tell.
func (t *test) likeOverflow(d *direction) bool {
	var probes, lost, trains, harmed float64
	spells := 0
	for _, f := range t.chosen() {
		if f.aim == d && f.counted && t.across(f) {
			probes, lost = probes+float64(f.sent.Probes), lost+float64(f.lost())
			spells = max(spells, f.caught.Spells)
			trains, harmed = trains+float64(f.sent.Trains), harmed+float64(f.sent.Trains-f.caught.Trains)
		}
	}
	loss := lost / probes
	return probes > 2*gentleProbes && loss < 0.9 && harmed/trains < min(4*loss, (1+loss)/2) &&
		harmed*gentleProbes/probes >= leastExpected && spells >= leastExpected/2
}
