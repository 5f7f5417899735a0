package identity

import (
	"slices"

	"dropsight/internal/api"
)

// FormerHolders are the last agents that lost a host, the latest first. Unused places are zero.
type FormerHolders [8]FormerHolder

// FormerHolder is an agent's secret, and when it last lost the host.
type FormerHolder struct {
	_      struct{} `cbor:",toarray"`
	Secret uint64
	Until  api.Instant
}

func (f FormerHolders) with(secret uint64, until api.Instant) (next FormerHolders) {
	if secret == 0 {
		return f
	}
	next[0] = FormerHolder{Secret: secret, Until: until}
	copy(next[1:], slices.DeleteFunc(f[:], func(h FormerHolder) bool { return h.Secret == secret }))
	return next
}

// until returns when an agent lost the host, if it is among the former holders.
func (f FormerHolders) until(secret uint64) (api.Instant, bool) {
	for _, h := range f {
		if secret != 0 && h.Secret == secret {
			return h.Until, true
		}
	}
	return 0, false
}
