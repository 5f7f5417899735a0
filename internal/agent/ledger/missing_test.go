package ledger

import (
	"testing"
	"time"

	"dropsight/internal/agent/wire"
)

func TestOnlyATrainThatIsLostWholeIsMissedUntilItsVerdict(t *testing.T) {
	l := New(ports, 0)
	arrive := func(window uint32, probes int) {
		h := wire.Header{Count: 8, Window: window, PrevStart: 8 * window}
		l.Probes(&wire.Arrival{Tuple: ports.Slot(id.Src, id.Dst, window).Tuple, Header: h, N: probes}, begin)
	}
	if arrive(0, 7); l.MissesWhole() {
		t.Error("one probe is missing, and counts as a whole train")
	}
	if arrive(2, 8); !l.MissesWhole() {
		t.Error("the train between two others is not missed")
	}
	for now := begin; now < begin.Add(giveUp+time.Second); now = now.Add(step) {
		l.Step(now)
	}
	if l.MissesWhole() {
		t.Error("it is still missed after it was given up")
	}
}
