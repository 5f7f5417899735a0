package locate

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
)

// overhear counts the traffic of hosts that are cut off, once peers would have reported it if their visits went unanswered.
func (l *Locator) overhear() {
	const lately = 30 * time.Second // such reports come less and less often
	var deaf map[route.EndID]bool
	l.meter.Overhear(l.now.Add(-api.UnansweredAfter-time.Second), func(id route.EndID) bool {
		if deaf == nil {
			deaf = map[route.EndID]bool{}
			for _, v := range l.unanswered.waiting {
				if peer, ok := l.fabric.End(v.Tuple.Dst); ok && l.now.Sub(v.during().Until) < lately {
					deaf[peer] = true
				}
			}
		}
		return deaf[id]
	})
}
