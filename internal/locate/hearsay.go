package locate

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
)

const (
	maxHeard = 32
	// hearsayLasts is long enough for every running host to be named many times.
	hearsayLasts = 30 * time.Second
)

// glimpse notes that the agents at these addresses are probing.
func (l *Locator) glimpse(peers []netip.Addr, now api.Instant) {
	for _, addr := range peers[:min(len(peers), maxHeard)] {
		if d, ok := l.fabric.Owner(addr); ok {
			if h := l.hosts.byName[l.fabric.Devices[d].Name]; h != nil {
				was := h.cutOff(now)
				if h.glimpsed = now; h.away != nil && h.cutOff(now) != was {
					l.hosts.touch(h.away)
				}
			}
		}
	}
}

// cutOff reports whether h's peers have heard it well after its last heartbeat, and lately.
func (h *host) cutOff(now api.Instant) bool {
	return h.glimpsed.Sub(h.heard) > minSilence && now.Sub(h.glimpsed) < hearsayLasts
}

// CutOff returns the hosts whose agents go on probing, although they cannot reach the collectors.
// The plan must keep counting on them, or its loads would be wrong.
func (l *Locator) CutOff() map[string]bool {
	names := map[string]bool{}
	for _, h := range l.hosts.all {
		if h.cutOff(l.now) {
			names[h.name] = true
		}
	}
	return names
}
