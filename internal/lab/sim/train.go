package sim

import (
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const longestTrain = 128

var ports = rotation.Ports{First: api.DefaultPort}

// flow is a five-tuple of the rotation.
type flow struct {
	src, dst         *agent
	srcPort, dstPort uint16
	hash             uint64
}

func (s *shard) drawFlow(src, dst *agent) flow {
	n := s.random.Uint64()
	fl := flow{src: src, dst: dst, srcPort: ports.Sources().At(uint32(n)), dstPort: ports.Sinks().At(uint32(n >> 32))}
	fl.hash = flowOf(src.id, dst.id, fl.srcPort, fl.dstPort)
	return fl
}

func (fl *flow) tuple() api.Tuple {
	return api.Tuple{Src: fl.src.addr, Dst: fl.dst.addr, Proto: "udp", SrcPort: fl.srcPort, DstPort: fl.dstPort}
}

func (fl *flow) path(buf []topology.LinkID) []topology.LinkID {
	return fl.src.shard.network.route(buf, fl.src.id, fl.dst.id, fl.hash)
}

// A train is one harmed window, from its sending until its receiver has reported it.
type train struct {
	flow
	count, size int // probes, and the IP length of each
	large       bool
	sent        api.Instant
	senderRun   uint64
	links       []topology.LinkID
	room        [longestPath]topology.LinkID

	lost  int
	queue time.Duration // that it waited in congested switches

	retest, test bool // it is outside the rotation; it is of the leader's test too
	path, before *api.Path
	followUp     int    // probes
	chain        *chain // if the train is part of a follow-up

	asked, welcome bool // its sender has heard of the harm; both hosts would have a follow-up
	told, reported bool // the collector has heard of it; it is in a report, or never will be
}

// shape gives the probes of a window to a peer, and their IP length.
func (a *agent) shape(peer *agent, window uint32) (count, size int) {
	slot := ports.Slot(a.addr, peer.addr, window)
	count, size = slot.Shape(a.plan.Train, a.plan.MTU-a.overhead)
	return count, size + a.overhead
}

func (s *shard) newTrain(fl flow) *train {
	t := &train{flow: fl}
	t.count, t.size = fl.src.shape(fl.dst, s.random.Uint32())
	t.large = t.size == fl.src.plan.MTU
	return t
}

// send puts the train on the route that it has now.
func (t *train) send(now api.Instant) {
	t.sent, t.senderRun, t.links = now, t.src.run, t.flow.path(t.room[:0])
}

func (t *train) urgency() wire.Urgency {
	switch {
	case t.lost == t.count:
		return wire.Whole
	case t.lost > 2 || t.lost == 0:
		return wire.Heavy
	}
	return wire.Faint
}

func (t *train) hit(kind api.Kind, harmed int) api.Hit {
	return api.Hit{
		Kind: kind, Tuple: t.tuple(), Size: t.size, Trains: 1, Sent: t.count, Harmed: harmed,
		At: t.sent.Add(t.dst.offset), Wall: t.dst.wall(t.sent),
		Path: t.path, Retest: t.retest, Before: t.before, FollowUp: t.followUp,
	}
}
