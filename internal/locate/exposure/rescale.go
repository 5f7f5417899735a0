package exposure

import (
	"math"
	"slices"

	"dropsight/internal/topology"
)

// alikeWithin is the share by which two loads may differ, and still pass for the same.
const alikeWithin = 0.04

// A volume is the trains/s that racks send and receive.
type volume struct{ out, in float64 }

func (f volume) like(g volume) bool {
	return math.Abs(f.out-g.out) <= alikeWithin*f.out && math.Abs(f.in-g.in) <= alikeWithin*f.in
}

// volumes adds up the racks by each of their switches, and by the first switch above that, which stands for its pod.
func (l *Load) volumes() (bySwitch, byPod map[topology.DeviceID]volume) {
	f := l.m.fabric
	bySwitch, byPod = map[topology.DeviceID]volume{}, map[topology.DeviceID]volume{}
	for i, r := range l.racks {
		add := func(to map[topology.DeviceID]volume, d topology.DeviceID) {
			to[d] = volume{to[d].out + r.sent*r.reach, to[d].in + r.listeners*r.inbound}
		}
		for _, d := range f.Racks[i].Switches {
			pod := d
			if up := slices.IndexFunc(f.Trunks(d), func(l topology.LinkID) bool { return f.Devices[f.Links[l].To].Tier > f.Devices[d].Tier }); up >= 0 {
				pod = f.Links[f.Trunks(d)[up]].To
			}
			add(bySwitch, d)
			add(byPod, pod)
		}
	}
	return bySwitch, byPod
}

// rescaled returns the rates of the links between switches, from those of a load that differs only in a few hosts.
// In a large fleet some rack always does, which matters only on its own switches' links. It returns nil if more differs.
func (l *Load) rescaled(last *Load) []float32 {
	const fewRacks = 32 // are quick to work out in full
	switch {
	case last == nil || last.version != l.version:
		return nil
	case slices.EqualFunc(l.racks, last.racks, rackLoad.like):
		return last.trunks
	case len(l.racks) <= fewRacks:
		return nil
	}
	is, pods := l.volumes()
	was, formerPods := last.volumes()
	for pod := range pods {
		if !pods[pod].like(formerPods[pod]) {
			return nil
		}
	}
	f, rates := l.m.fabric, slices.Clone(last.trunks)
	for d := range is {
		if is[d].like(was[d]) {
			continue
		}
		if was[d].out < is[d].out/2 || was[d].in < is[d].in/2 || was[d].out*was[d].in == 0 {
			return nil
		}
		for _, link := range f.Trunks(d) {
			if _, alsoRacks := is[f.Links[link].To]; alsoRacks {
				return nil // it may carry other racks' traffic
			}
			rates[link] *= float32(is[d].out / was[d].out)
			rates[f.Links[link].Reverse] *= float32(is[d].in / was[d].in)
		}
	}
	return rates
}

func (r rackLoad) like(s rackLoad) bool {
	return volume{r.sent, r.inbound}.like(volume{s.sent, s.inbound}) && math.Abs(r.listeners-s.listeners) <= alikeWithin*r.listeners
}
