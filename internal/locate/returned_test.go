package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/known"
)

func TestALinkThatReturnsDeadFromADrainHasOneFinding(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.drop("tor-0-1-0>agg-0-1-1", 30*sec, time.Hour, 1)
		r.LinkDown(fault.Link, 5*sec, 0, 25*sec, false)
		r.run(45 * sec)
		known.Expect(r, "dead-after-drain", "blames a healthy place", r.failure(func(r rig) { r.exactly(deadline, fault) }))
	})
}
