package finding

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/rotation"
)

func TestAFewLengthsWithinABandAreFound(t *testing.T) {
	tracker := Tracker{MTU: 1500}
	for name, takes := range map[string]func(size int) bool{
		"any length":    func(int) bool { return true },
		"three lengths": func(size int) bool { return size >= 111 && size <= 113 },
	} {
		f := &finding{kind: api.Loss, estimate: estimate{perProbe: 0.01}}
		for window := uint32(0); len(f.hits) < 12; window++ {
			slot := rotation.Ports{}.Slot(netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), window)
			if _, size := slot.Shape(128, 1472); takes(size + 28) {
				f.hits = append(f.hits, &pool.Hit{Hit: api.Hit{Size: size + 28, Sent: 128, Harmed: 128}})
			}
		}
		var out api.Finding
		if tracker.describeSizes(&out, f); out.BySize != (name != "any length") {
			t.Errorf("%s: by size is %v", name, out.BySize)
		}
		f.perProbe = 1
		if tracker.describeSizes(&out, f); out.BySize {
			t.Errorf("%s: a total loss is by size", name)
		}
	}
}

func TestBriefBlackoutsCutNobodyOff(t *testing.T) {
	for length, want := range map[time.Duration]bool{20 * time.Millisecond: true, time.Second: false} {
		f := &finding{grade: grade{critical: true}}
		for at := time.Duration(0); at < 10*time.Second; at += 5 * time.Millisecond {
			if at%(2*time.Second) < length {
				f.hits = append(f.hits, &pool.Hit{Hit: api.Hit{At: api.Instant(1e9).Add(at)}})
			}
		}
		if f.brief() != want {
			t.Errorf("%v in every 2 s: brief is %v", length, !want)
		}
	}
}
