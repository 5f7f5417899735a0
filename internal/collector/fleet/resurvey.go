package fleet

import (
	"strconv"
	"time"

	"dropsight/internal/collector/analysis"
	"dropsight/internal/topology"
)

// Routine surveys ask few hops, which is enough to contradict the topology but not to correct it.
// So while a contradiction stands, agents trace rounds of whole paths, ever less often.
const firstResurveyGap, longestResurveyGap = 4 * time.Second, 10 * time.Minute

// resurveys paces those rounds.
type resurveys struct {
	topology  *topology.Topology // that was contradicted
	last, gap time.Duration
}

// due reports whether to ask for a round now.
func (r *resurveys) due(inUse *topology.Topology, found *analysis.Overview, now time.Duration) bool {
	if r.topology != inUse {
		*r = resurveys{topology: inUse}
	}
	if !found.Contradicted || found.Topology != inUse || now < r.last+r.gap {
		return false
	}
	r.last, r.gap = now, min(max(2*r.gap, firstResurveyGap), longestResurveyGap)
	return true
}

func (s *settings) resurveyTag() string {
	if s.Resurvey == 0 {
		return ""
	}
	return "r" + strconv.Itoa(s.Resurvey)
}
