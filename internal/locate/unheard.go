package locate

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// The background is hits per probe, so its probes must be only those whose receivers have reported.
// Otherwise, with most of the fleet cut off, the links of the others would all seem to stand out.

// An absence is the receivers that have reported nothing since some time.
type absence struct {
	since api.Instant
	share float64 // of the fleet's probes
}

// countUnheard brings the fabric's absences up to date.
func (l *Locator) countUnheard() {
	const coarse = api.Instant(time.Second / time.Microsecond)
	planned := l.fabric.epochAt(l.now).plan
	probes, total := map[api.Instant]float64{}, 0.0
	for id, d := range l.fabric.Devices {
		if !d.Host {
			continue
		}
		received := planned.Receives(topology.DeviceID(id))
		total += received
		if h := l.hosts.byName[d.Name]; h == nil {
			probes[0] += received
		} else if !l.hosts.reported(h, l.now, l.now) {
			probes[h.through().Add(-reportLag)/coarse*coarse] += received
		}
	}
	l.fabric.unheard = nil
	for _, since := range slices.Sorted(maps.Keys(probes)) {
		l.fabric.unheard = append(l.fabric.unheard, absence{since, probes[since] / max(total, 1)})
	}
}

// witnessed is the share of the probes of w whose receivers have reported.
func (f *fabric) witnessed(w window) float64 {
	share, length := 1.0, float64(w.until-w.from+1)
	for _, a := range f.unheard {
		share -= a.share * float64(max(w.until+1-max(a.since, w.from), 0)) / length
	}
	return max(share, 1/float64(len(f.Devices)))
}
