package fleet

import (
	"context"
	"maps"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/clock"
	"dropsight/internal/discover"
)

const (
	lookUpsAtOnce, lookUpLimit = 8, 3 * time.Second
	// An address without a name is looked up again after so long.
	lookUpAgain = time.Hour
)

// reverseNames are what DNS calls the switches' addresses. A map is replaced, never changed.
type reverseNames struct {
	names atomic.Pointer[map[netip.Addr]string]
}

func (r *reverseNames) latest() map[netip.Addr]string {
	if names := r.names.Load(); names != nil {
		return *names
	}
	return nil
}

// lookUpSwitches asks DNS about the switches that were found and that have no name.
func (m *Manager) lookUpSwitches() {
	due := map[netip.Addr]time.Duration{}
	for clock.Sleep(m.Ctx, discover.RoundEvery/2) && m.orders.Load().enrols() {
		var mu sync.Mutex
		var lookUps errgroup.Group
		lookUps.SetLimit(lookUpsAtOnce)
		found := map[netip.Addr]string{}
		for _, a := range discover.Unnamed(m.orders.Load().topology) {
			if clock.Mono() < due[a] {
				continue
			}
			due[a] = clock.Mono() + lookUpAgain
			lookUps.Go(func() error {
				ctx, cancel := context.WithTimeout(m.Ctx, lookUpLimit)
				defer cancel()
				if names, _ := m.LookUp(ctx, a.String()); len(names) > 0 { // the switch can go by its address
					mu.Lock()
					defer mu.Unlock()
					found[a] = strings.TrimSuffix(names[0], ".")
				}
				return nil
			})
		}
		if _ = lookUps.Wait(); len(found) > 0 {
			maps.Copy(found, m.discovery.names.latest())
			m.discovery.names.names.Store(&found)
		}
	}
}
