package hosthealth

import (
	"time"

	"dropsight/internal/api"
)

// probingLasts is long enough for every running host to be named many times by its peers.
const probingLasts = 30 * time.Second

// Probing notes that a peer has just had probes from the named host.
func (hs *Hosts) Probing(name string, now api.Instant) {
	if h := hs.byName[name]; h != nil {
		was := h.cutOff(now)
		if h.probing = now; h.away != nil && h.cutOff(now) != was {
			hs.touch(h.away)
		}
	}
}

// cutOff reports whether h's peers have heard it well after its last heartbeat, and lately.
func (h *host) cutOff(now api.Instant) bool {
	return h.probing.Sub(h.heard) > leastSilence && now.Sub(h.probing) < probingLasts
}

// CutOff returns the hosts whose agents go on probing, although they cannot reach the collectors.
func (hs *Hosts) CutOff(now api.Instant) map[string]bool {
	names := map[string]bool{}
	for _, h := range hs.all {
		if h.cutOff(now) {
			names[h.name] = true
		}
	}
	return names
}
