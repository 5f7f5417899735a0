package locate

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A channel is a sort of evidence with a background of its own.
// Keeping them apart stops a storm in one from hiding a weak fault in another.
type channel uint8

const (
	partial channel = iota // a train lost a few probes, so the path was alive
	hole                   // a train lost most of its probes, so the path may be gone
	flipped
	delayed
	channels
)

func (c channel) kind() api.Kind {
	return [channels]api.Kind{api.Loss, api.Loss, api.Corruption, api.Delay}[c]
}

// channelOf is false for a hit that says nothing.
func channelOf(h *api.Hit) (channel, bool) {
	switch {
	case h.Kind == api.Corruption:
		return flipped, len(h.Flips) > 0
	case h.Kind == api.Delay:
		return delayed, h.Harmed > 0
	case h.Sent >= 4*max(h.Trains, 1) && 2*h.Harmed > h.Sent:
		return hole, h.Kind == api.Loss
	default:
		return partial, h.Kind == api.Loss && h.Harmed > 0
	}
}

// hit is an api.Hit with what the locator has made of it.
type hit struct {
	api.Hit
	channel  channel
	receiver string
	seq      uint64
	arrived  api.Instant

	src, dst topology.DeviceID
	mapped   bool  // the topology accounts for its addresses and its trace
	level    int   // the highest tier on its way, as an index of a tiered
	likely   route // the sites that it crossed with a fair probability
	exact    bool  // likely is its whole route
	pinned   bool  // every switch on it is known
	firm     bool  // it lost most of its probes, and yet its trace can be taken as it is

	owner   *episode // whose counts include it
	pooled  bool     // it is still open to other explanations
	loose   bool     // it counts as background
	warning bool     // it has not been reported yet, and its probes may still come
	tallied bool     // a former leader has counted it
}

func (h *hit) window() window { return window{h.At, max(h.At, h.Until)} }

// merged hits add to a finding's counts, but are no evidence of where it is.
func (h *hit) merged() bool { return h.Trains > 1 }

// severed reports whether nothing shows that h's path was up: none of its probes arrived.
func (h *hit) severed() bool { return h.channel == hole && h.Harmed >= h.Sent }

// spooled reports whether h came so late that it must have waited in a spool. A flip is reported at once.
func (h *hit) spooled() bool {
	return h.arrived.Sub(h.At) > overdue || h.channel == flipped && h.arrived.Sub(h.At) > overdue-reportLag
}

// traced reports whether any switch answered.
func (h *hit) traced() bool { return lastAnswer(h.Path) >= 0 }

// located reports whether h's whole route is known.
func (h *hit) located() bool {
	return h.exact && !slices.ContainsFunc(h.likely, func(c crossing) bool { return c.weight < certain })
}

func byTime(a, b *hit) int { return cmp.Compare(a.At, b.At) }

// extent is the window of hits, which are in time order.
func extent(hits []*hit) window { return window{hits[0].At, hits[len(hits)-1].At} }
