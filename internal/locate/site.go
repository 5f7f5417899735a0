package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// A site is a place where a fault can be: a link, or a whole switch.
// Links keep their ids, and switches follow them.
type site int32

// fabric is the topology with the load that the plan has put on it over time.
type fabric struct {
	*topology.Topology
	tiers  int     // the highest tier of any switch
	epochs []epoch // oldest first; the first one reaches back for ever
	racks  []rack
	nodes  []node // scratch space for routes, by device
}

// A rack is a switch with the hosts whose first cable leads to it.
type rack struct {
	tor   topology.DeviceID
	hosts []topology.DeviceID
}

// An epoch is the time under one plan. Loads are in probes/s.
type epoch struct {
	from     api.Instant
	plan     *plan.Plan
	load     []float32          // by site
	bySide   map[side][]float32 // filled on demand
	reaching tiered             // of the probes that climb to each tier or higher
}

// tiered holds one figure for each tier of switches, from the ToRs up.
type tiered [4]float64

const maxEpochs = 32

func newFabric(t *topology.Topology, p *plan.Plan) *fabric {
	f := &fabric{Topology: t, tiers: 1, nodes: make([]node, len(t.Devices))}
	for id, d := range t.Devices {
		f.tiers = min(max(f.tiers, d.Tier), len(tiered{}))
		r := rack{tor: topology.DeviceID(id)}
		for _, down := range d.Out {
			if host := t.Links[down].To; t.Devices[host].Host && t.Devices[host].In[0] == down {
				r.hosts = append(r.hosts, host)
			}
		}
		if len(r.hosts) > 0 {
			f.racks = append(f.racks, r)
		}
	}
	f.setPlan(p, 0)
	return f
}

func (f *fabric) setPlan(p *plan.Plan, now api.Instant) {
	e := epoch{from: now, plan: p, load: make([]float32, f.sites())}
	for id, link := range f.Links {
		load := p.Load(topology.LinkID(id))
		e.load[id] = float32(load)
		e.load[f.switchSite(link.To)] += float32(load)
		if tier := f.Devices[link.From].Tier; tier < f.tiers && f.Devices[link.To].Tier > tier {
			e.reaching[tier] += load
		}
	}
	if len(f.epochs) == maxEpochs {
		f.epochs = slices.Delete(f.epochs, 0, 1)
	}
	if n := len(f.epochs); n > 1 {
		f.epochs[n-2].bySide = nil
	}
	f.epochs = append(f.epochs, e)
}

func (f *fabric) torOf(host topology.DeviceID) topology.DeviceID {
	return f.Links[f.Devices[host].Out[0]].To
}

func (f *fabric) sites() int { return len(f.Links) + len(f.Devices) }

func (f *fabric) switchSite(d topology.DeviceID) site { return site(len(f.Links)) + site(d) }

func (f *fabric) isSwitch(s site) bool { return int(s) >= len(f.Links) }

func (f *fabric) switchAt(s site) topology.DeviceID { return topology.DeviceID(int(s) - len(f.Links)) }

// hostAt returns the host at one end of s, if s is a host's link.
func (f *fabric) hostAt(s site) (topology.DeviceID, bool) {
	if f.isSwitch(s) {
		return 0, false
	}
	link := &f.Links[s]
	if f.Devices[link.From].Host {
		return link.From, true
	}
	return link.To, f.Devices[link.To].Host
}

// level indexes a tiered by the tier that every probe through s reaches.
func (f *fabric) level(s site) int {
	if f.isSwitch(s) {
		return min(max(f.Devices[f.switchAt(s)].Tier, 1), f.tiers) - 1
	}
	return max(f.level(f.switchSite(f.Links[s].From)), f.level(f.switchSite(f.Links[s].To)))
}

// links lists the links of s: itself, or both directions of a switch's cables.
func (f *fabric) links(s site) []topology.LinkID {
	if !f.isSwitch(s) {
		return []topology.LinkID{topology.LinkID(s)}
	}
	d := &f.Devices[f.switchAt(s)]
	return slices.Concat(d.In, d.Out)
}

// onePlace reports whether no evidence could ever narrow sites down.
func (f *fabric) onePlace(sites []site) bool {
	return len(sites) == 1 || len(sites) > 1 && !f.isSwitch(sites[len(sites)-1]) && !slices.ContainsFunc(sites, func(s site) bool {
		return !slices.Contains(f.Twins(topology.LinkID(sites[0])), topology.LinkID(s))
	})
}

// ends lists the devices of s.
func (f *fabric) ends(s site) []topology.DeviceID {
	if f.isSwitch(s) {
		return []topology.DeviceID{f.switchAt(s)}
	}
	return []topology.DeviceID{f.Links[s].From, f.Links[s].To}
}

func (f *fabric) name(s site) string {
	if f.isSwitch(s) {
		return f.Devices[f.switchAt(s)].Name
	}
	return f.API(topology.LinkID(s)).String()
}

func (f *fabric) epochAt(t api.Instant) *epoch {
	i := len(f.epochs) - 1
	for i > 0 && f.epochs[i].from > t {
		i--
	}
	return &f.epochs[i]
}

// minLoad stands in for the load of a site that the plan leaves idle, but that was hit all the same.
const minLoad = 1000

func (f *fabric) load(s site, t api.Instant) float64 {
	return max(float64(f.epochAt(t).load[s]), minLoad)
}

// exposure is the number of probes that crossed s during w.
func (f *fabric) exposure(s site, w window) float64 {
	return f.integrate(w, func(e *epoch) float64 { return max(float64(e.load[s]), minLoad) })
}

// traffic is the number of probes that reached each tier during w.
func (f *fabric) traffic(w window) (probes tiered) {
	for i := range f.tiers {
		probes[i] = f.integrate(w, func(e *epoch) float64 { return e.reaching[i] })
	}
	return probes
}

func (f *fabric) integrate(w window, rate func(*epoch) float64) (sum float64) {
	until := w.until.Add(grain)
	for i := len(f.epochs) - 1; i >= 0 && until > w.from; i-- {
		from := w.from
		if i > 0 {
			from = max(from, f.epochs[i].from)
		}
		if from < until {
			sum += rate(&f.epochs[i]) * until.Sub(from).Seconds()
			until = from
		}
	}
	return sum
}

// A window is a stretch of the fleet timeline, both ends included.
type window struct{ from, until api.Instant }

// grain is the time that a single instant stands for: probes leave in ticks, and agents agree on time only roughly.
const grain = 50 * time.Millisecond

func (w window) length() time.Duration        { return w.until.Sub(w.from) }
func (w window) holds(t api.Instant) bool     { return w.from <= t && t <= w.until }
func (w window) meets(v window) bool          { return w.from <= v.until && v.from <= w.until }
func (w window) join(v window) window         { return window{min(w.from, v.from), max(w.until, v.until)} }
func (w window) widen(d time.Duration) window { return window{w.from.Add(-d), w.until.Add(d)} }
