package watch

import (
	"math"

	"dropsight/internal/api"
)

// probes is the subject of the records that say which traffic was probed. It is not the fleet,
// since version 0.4 takes a record of the fleet whose kind it does not know for a gap.
const probes subject = 2

func (r *Recorder) observeTraffic(l *Look, slice span) {
	r.observe(fact{probes, inClasses, classBits(l.Classes)}, slice)
	if len(l.ECT) > 0 {
		r.observe(fact{probes, inECTClasses, classBits(l.ECT)}, slice)
	}
	r.observe(fact{probes, upToSize, uint64(l.MTU)}, slice)
	for host, mtu := range l.SmallMTUs {
		value := hostMTU(subjectOf(l.Topology.Devices[host].Name), uint16(mtu))
		r.observe(fact{probes, hostUpToSize, value}, span{slice.from, r.wall(l.Now)})
	}
}

func classBits(classes []int) (bits uint64) {
	for _, dscp := range classes {
		bits |= 1 << dscp
	}
	return bits
}

func classesOf(bits uint64) (classes []int) {
	for dscp := range 64 {
		if bits&(1<<dscp) != 0 {
			classes = append(classes, dscp)
		}
	}
	return classes
}

// hostMTU returns the value of a hostUpToSize record. The host is not its subject, which version 0.5 would take for a gap.
func hostMTU(host subject, mtu uint16) uint64 { return uint64(host)&^math.MaxUint16 | uint64(mtu) }

// limitsPair reports whether a hostUpToSize record is about one of the two hosts.
func (q *question) limitsPair(r record) bool {
	for _, names := range q.paths.names {
		for host := range names {
			if hostMTU(host, uint16(r.value)) == r.value {
				return true
			}
		}
	}
	return false
}

// traffic returns what was probed in all of the span that the history has.
func (q *question) traffic() *api.ProbedTraffic {
	classes, mtu := uint64(math.MaxUint64), math.MaxInt
	alwaysECT, everECT := uint64(math.MaxUint64), uint64(0)
	var complete, described, withECT []span
	// A leader with new flags records up to lag and bridge of its predecessor's time as its own.
	earlier := span{q.span.from - moment((lag + bridge).Microseconds()), q.span.until}
	q.book.each(ofHosts, earlier, func(r record) {
		switch r.kind {
		case kept:
			complete = append(complete, r.within(q.span))
		case inClasses:
			classes &= r.value
			described = append(described, r.span)
		case inECTClasses:
			alwaysECT, everECT, withECT = alwaysECT&r.value, everECT|r.value, append(withECT, r.span)
		case upToSize:
			mtu = min(mtu, int(r.value))
		case hostUpToSize:
			if q.limitsPair(r) {
				mtu = min(mtu, int(uint16(r.value)))
			}
		}
	})
	described = merged(described, blink)
	known := len(described) > 0
	for _, s := range complete {
		known = known && len(holes(described, s)) == 0 // Version 0.4 did not record it.
	}
	if !known {
		return api.Probed(nil, 0)
	}
	for _, s := range described {
		if len(holes(merged(withECT, blink), s.within(earlier))) > 0 {
			alwaysECT = 0
		}
	}
	classes &^= everECT &^ alwaysECT // such a class was probed in neither way throughout
	return api.Probed(classesOf(classes), mtu, classesOf(classes&everECT)...)
}
