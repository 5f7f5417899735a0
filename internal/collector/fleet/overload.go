package fleet

import (
	"fmt"
	"time"
)

// overloadNotices says how many agents are holding evidence back, if any are.
func (r *registry) overloadNotices(o *orders, now time.Duration) []string {
	holding := 0
	r.each(o, func(_ string, a *agent) {
		if a != nil && a.holdsBack && !a.goodbye && now-a.heard < o.patience() {
			holding++
		}
	})
	if holding == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the collectors answer %d agents slowly, so those send their evidence up to 5 s later. "+
		"If that is much of the fleet, give the collectors more CPU", holding)}
}
