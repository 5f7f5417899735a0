package ledger

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// After a pause of the fleet every stream has trains missing, and its clock may have drifted by more than a brief freeze.
func TestStreamsWhoseClocksDidNotJumpWitnessNoFreeze(t *testing.T) {
	const now = api.Instant(100e6)
	for jump, want := range map[time.Duration]bool{0: false, 25 * time.Millisecond: false, 45 * time.Millisecond: true} {
		l := New(rotation.Ports{First: api.DefaultPort}, 1)
		arrive := func(peer byte, idle, ahead time.Duration, skips bool) {
			s := &stream{best: anchor{at: now.Add(-idle)}}
			s.id.Src = netip.AddrFrom4([4]byte{198, 18, 0, peer})
			l.watchFreeze(s, uint32((idle + ahead).Microseconds()), now, skips)
		}
		arrive(1, 20*time.Millisecond, max(jump, 25*time.Millisecond), false)
		arrive(2, 20*time.Second, jump, true)
		arrive(3, 20*time.Second, jump, true)
		if l.freeze.likely != want {
			t.Errorf("their clocks are %v ahead: a freeze is likely: %t", jump, l.freeze.likely)
		}
	}
}
