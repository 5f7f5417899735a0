package mapped

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/hosthealth"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// hosts feeds the findings about hosts.
type hosts struct {
	hosthealth.Hosts
	fleet  *topology.Topology // nil if any host may join
	fabric *route.Fabric
	roster *api.Roster
}

func newHosts(start locate.Start, fabric *route.Fabric) *hosts {
	hs := &hosts{fleet: start.Topology, fabric: fabric, roster: &api.Roster{}}
	if fabric != nil {
		hs.Mates = fabric.Mates
	}
	for _, f := range start.Findings {
		if f.Host != "" && f.Link == nil && f.Cause != api.StaleTopology && f.State != api.Withdrawn {
			hs.Restore(&f)
			hs.retireUnlisted(f.Host)
		}
	}
	return hs
}

func (hs *hosts) listed(name string) bool {
	if hs.fleet == nil {
		return true
	}
	d, found := hs.fleet.Named(name)
	return found && hs.fleet.Devices[d].Name == name
}

// retireUnlisted goes with all news of a host. News can come under a name that a load has ended.
func (hs *hosts) retireUnlisted(name string) {
	if !hs.listed(name) {
		hs.Retire(name)
	}
}

func (hs *hosts) report(r *api.SavedReport) {
	hs.retireUnlisted(r.Agent)
	hs.Report(r)
}

func (hs *hosts) meet(m *locate.Meeting) {
	hs.Meet(m.Agent, m.Run, m.Restarted, m.At)
	hs.retireUnlisted(m.Agent)
}

func (hs *hosts) hear(heard *locate.Heard) {
	const mostPeers = 32
	hb := heard.Heartbeat
	hs.Heartbeat(heard.Agent, hb, heard.At)
	hs.retireUnlisted(heard.Agent)
	if hs.fabric == nil {
		return
	}
	host, found := hs.fabric.Named(heard.Agent)
	if !found {
		return
	}
	hs.Reached(heard.Agent, hs.toOtherRacks(host, hb), heard.At)
	for _, peer := range hb.Heard[:min(len(hb.Heard), mostPeers)] {
		if end, found := hs.fabric.End(peer); found {
			hs.Probing(hs.fabric.Devices[hs.fabric.Ends[end].Host].Name, heard.At)
		}
	}
}

// toOtherRacks returns those of a heartbeat's round trips that are known to have left its host's racks.
func (hs *hosts) toOtherRacks(host topology.DeviceID, hb *api.Heartbeat) []api.RoundTrips {
	racks, ends := hs.roster.Racks, hs.fabric.Ends
	return slices.DeleteFunc(slices.Clone(hb.RoundTrips), func(trips api.RoundTrips) bool {
		if hb.Roster != hs.roster.Version || trips.Rack < 0 || trips.Rack >= len(racks) || len(racks[trips.Rack]) == 0 {
			return true
		}
		peer, found := hs.fabric.End(racks[trips.Rack][0])
		return found && slices.ContainsFunc(hs.fabric.EndsOf(host), func(own route.EndID) bool {
			return ends[own].Rack == ends[peer].Rack
		})
	})
}
