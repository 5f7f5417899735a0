package finding

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"dropsight/internal/locate/pool"
	"dropsight/internal/rotation"
)

// drawHits returns hits on routine trains, each of whose probes is lost with a chance that goes by its IP length and class.
func (d *desk) drawHits(seed uint64, n int, chance func(length, dscp int) float64) []*pool.Hit {
	random, hits := rand.New(rand.NewPCG(seed, 0)), d.hits(overUplink, n, 1, 0)
	for i := 0; i < n; {
		slot := rotation.Ports{}.Slot(netip.IPv4Unspecified(), netip.IPv4Unspecified(), random.Uint32())
		sent, payload := slot.Shape(128, d.MTU-headerBytes)
		dscp := d.Classes[random.IntN(len(d.Classes))]
		if random.Float64() < float64(sent)*chance(payload+headerBytes, dscp) {
			hits[i].Sent, hits[i].Size, hits[i].DSCP = sent, payload+headerBytes, uint8(dscp)
			i++
		}
	}
	return hits
}

func TestTheWorstHitTrafficIsFound(t *testing.T) {
	only := func(is func(length, dscp int) bool) func(int, int) float64 {
		return func(length, dscp int) float64 { return map[bool]float64{true: 0.003}[is(length, dscp)] }
	}
	for _, c := range []struct {
		mtu     int
		chance  func(length, dscp int) float64
		traffic string
		factor  float64
	}{
		{1500, func(length, _ int) float64 { return 2e-6 * float64(length+frameBytes) }, "packets of", 9.5},
		{1500, only(func(_, dscp int) bool { return dscp == 26 }), "DSCP 26", 4},
		{9000, only(func(length, _ int) bool { return length > 1500 }), "packets of 1501 bytes or more", 130},
		{1500, only(func(int, int) bool { return true }), "", 0},
		{9000, only(func(int, int) bool { return true }), "", 0},
	} {
		d := newDesk(t)
		d.MTU, d.Classes = c.mtu, []int{0, 10, 26, 48}
		for seed := range uint64(50) {
			got := d.worstOf(d.drawHits(seed, 200, c.chance))
			if !strings.HasPrefix(got.Traffic, c.traffic) || math.Abs(got.Factor-c.factor) > 0.25*c.factor {
				t.Errorf("seed %d gives %+v, want %q at %g times the mean", seed, got, c.traffic, c.factor)
			}
		}
	}
}
