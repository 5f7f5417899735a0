package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// digest is a hash of content, so it is the same on every collector.
type digest string

func digestOf(content []byte) digest {
	sum := sha256.Sum256(content)
	return digest(hex.EncodeToString(sum[:8]))
}

func (p *Plan) prepareAssignments() {
	for _, r := range p.racks {
		p.roster.Racks = append(p.roster.Racks, r.addrs)
		if g := r.group; r.index == 0 && g.cohort != nil {
			g.digest = sync.OnceValue(func() digest { return p.groupDigest(g) })
		}
	}
	p.roster.Version = string(digestOf(fmt.Append(nil, p.roster.Racks)))
	o := p.Options
	p.common = digestOf(fmt.Appendln(nil, p.roster.Version, o.Port, o.MTU, o.Classes, o.Tick, p.absent, p.MaxMbit, p.followUp))
	if len(o.ECT) > 0 {
		p.common = digestOf(fmt.Appendln(nil, p.common, o.ECT))
	}
}

// Roster lists the addresses that carry probes, those of absent hosts included.
func (p *Plan) Roster() api.Roster { return p.roster }

// Assignment returns a host's part of the plan, without Keys. A host that is absent or has no peers sends nothing.
func (p *Plan) Assignment(host topology.DeviceID) api.Assignment {
	a := p.groupAssignment(p.groupOf[host])
	a.Version = p.Version(host)
	addrs := p.topo.Probed(host)
	for i, addr := range addrs {
		if i == len(a.Sources) {
			a.Sources = append(a.Sources, api.Source{})
		}
		a.Sources[i].Addr = addr
	}
	return a
}

// Version returns Assignment(host).Version without building the rest. It changes only when the assignment does.
func (p *Plan) Version(host topology.DeviceID) string {
	var sends digest
	if g := p.groupOf[host]; g != nil {
		sends = g.digest()
	}
	return string(digestOf(fmt.Appendln(nil, p.common, sends, p.topo.Probed(host))))
}

// groupAssignment is what the hosts of a group have in common. The group may be nil.
func (p *Plan) groupAssignment(g *group) api.Assignment {
	o := p.Options
	a := api.Assignment{
		Roster: p.roster.Version, Port: o.Port, MTU: o.MTU, Classes: o.Classes, ECT: o.ECT, Tick: o.Tick,
		Train: usualTrain, Visit: shortVisit, Absent: p.absent, MaxMbit: p.MaxMbit, FollowUp: p.followUp,
	}
	if g == nil {
		return a
	}
	hops, widest := 0, 0.0
	for _, from := range g.racks {
		shares := make([]api.Share, 0, len(p.racks)/len(g.racks))
		for _, to := range p.racks {
			if f := p.flowBetween(from, to); f != nil {
				share := p.share(to, p.pairRate(from, to), f.route)
				shares, hops = append(shares, share), max(hops, share.Hops)
				widest = max(widest, f.route.widest)
			}
		}
		a.Sources = append(a.Sources, api.Source{Shares: shares})
	}
	a.Train, a.Visit = g.cohort.train, g.cohort.visit
	a.Inbound = math.Round(p.Receives(g.live[0]))
	p.assignTracing(&a, p.Sends(g.live[0]), hops, widest)
	return a
}

func (p *Plan) share(to *rack, rate float64, r *route) api.Share {
	share := api.Share{Rack: to.number, Rate: rate}
	if !p.Options.Unmapped { // else the agent measures the distance
		share.Hops, share.KeyHops, share.Bundled = r.hops, r.keyHops, r.bundled
	}
	return share
}

func (p *Plan) groupDigest(g *group) digest {
	a := p.groupAssignment(g)
	content := fmt.Appendln(nil, a.Train, a.Visit, a.Inbound, a.TraceRate, a.TraceBurst, a.Survey, a.SurveyRate)
	for _, source := range a.Sources {
		content = fmt.Appendln(content, len(source.Shares))
		for _, s := range source.Shares {
			content = binary.BigEndian.AppendUint64(content, uint64(s.Rack)<<32|uint64(s.Hops)<<16|uint64(s.KeyHops))
			content = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(content, math.Float64bits(s.Rate)), s.Bundled)
		}
	}
	return digestOf(content)
}
