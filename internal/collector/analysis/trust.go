package analysis

import (
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// Blindness says why a place without a finding may be faulty all the same. It is empty if the lack of a finding can
// be trusted now. Every answer that rests on that lack must ask here.
func (o *Overview) Blindness() string {
	switch {
	case o.Behind > api.FoundWithin:
		return fmt.Sprintf("the analysis is %v behind", o.Behind.Round(time.Second))
	case o.Swamped:
		return "standing faults lose so many probes that new ones can go unseen"
	}
	return ""
}

// LastBlind returns the latest time of Blindness. If that goes on, it ends now.
func (o *Overview) LastBlind(now api.Instant) interval.Interval {
	noted := progress{blind: o.Blind}
	if o.Blindness() != "" {
		noted.noteBlind(now.Add(-max(o.Behind, api.FoundWithin)), now)
	}
	return noted.blind
}
