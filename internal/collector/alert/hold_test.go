package alert

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"dropsight/internal/known"
)

func TestANewLeaderHoldsAnAlertAsLongAsTheRoutesWait(t *testing.T) {
	const long = 10 * time.Minute
	// Each case has what the routes show to the first leader, and to the second.
	for name, shown := range map[string][2]time.Duration{"to both": {long, long}, "to the first": {long, 0}, "to the second": {0, long}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var read time.Duration
			leader := 0
			r.receiver.repeat, r.receiver.assumedHold, r.receiver.hold = 30*time.Second, defaultHold, func() time.Duration { return read }
			send := r.receiver.send
			r.receiver.send = func(ctx context.Context, events []Event) error {
				if read = shown[leader]; events[0].Change == repeated {
					return nil
				}
				return send(ctx, events)
			}
			r.put("a", closed)
			r.expect("a firing")
			r.elapsed += defaultHold
			leader, read = 1, 0
			r.failover()
			r.expect("")
			r.elapsed += long
			r.expect("a resolved")
		})
	}
}

func TestAnAlertmanagerThatReturnsToANewLeaderIsNotToldToFireWhatIsOver(t *testing.T) {
	r := newRig(t)
	r.receiver.repeat, r.receiver.assumedHold, r.receiver.hold = 30*time.Second, defaultHold, func() time.Duration { return time.Minute }
	r.put("a")
	r.expect("a firing, a repeated")
	r.expect("a repeated, a repeated") // It has now kept the alert for a whole hold.
	r.put("a", closed)
	r.fail = func(Event) error { return errors.New("away") }
	r.failover()
	r.elapsed += 2 * time.Minute
	r.expect("")
	r.fail = func(Event) error { return nil }
	r.elapsed += time.Minute
	r.expect("a resolved")
}

// This Alertmanager goes away within its hold. Nothing shows whether it had paged by then.
func TestAnAlertmanagerThatLeavesWithinItsHoldIsNotToldToFireWhatIsOver(t *testing.T) {
	r := newRig(t)
	r.receiver.repeat, r.receiver.assumedHold = 30*time.Second, defaultHold
	r.receiver.hold = func() time.Duration { return time.Minute }
	r.put("a", closed)
	r.expect("a firing, a repeated")
	r.fail = func(Event) error { return errors.New("away") }
	r.failover()
	r.elapsed += 2 * time.Minute
	r.expect("")
	r.fail = func(Event) error { return nil }
	for range 10 {
		r.elapsed += time.Minute
		check(t, r.round())
	}
	last := len(r.heard) - 1
	if last < 0 || r.heard[last].Change != Resolved {
		t.Fatalf("it never resolved: %v", r.heard)
	}
	var failure error
	if last > 0 {
		failure = fmt.Errorf("on its return the alert was %s", r.heard[0].Change)
	}
	known.Expect(t, "crashed-alertmanager", "^on its return the alert was repeated$", failure)
}
