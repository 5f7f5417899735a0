package finding

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/topology"
)

const maxReaches = 256

// unreachable says between whom a total loss takes whole trains. Loss that packet length decides cuts nobody off,
// and nor does loss that is total only for moments.
func (b *Book) unreachable(out *api.Finding, f *finding) []api.Reach {
	eased := len(f.causes) > 0 && !f.causes[len(f.causes)-1].Whole
	if b.topology == nil || !f.brief.mostlyWhole() || eased || out.BySize || f.congested {
		return nil
	}
	hits := filter(f.hits, func(e *entry) bool { return e.Whole() && !e.pending() && e.Src >= 0 && e.Dst >= 0 })
	if f.critical && momentary(hits) {
		return nil
	}
	sure := filter(hits, func(e *entry) bool { return !b.contested(f, e) && !b.mayBeThinned(e) })
	if 2*len(sure) > len(hits) {
		hits = sure
	}
	senders := b.racksOf(hits, func(e *entry) topology.DeviceID { return e.Src })
	receivers := b.racksOf(hits, func(e *entry) topology.DeviceID { return e.Dst })
	// If the list is too long, racks stand for the senders, and then for the receivers too.
	set := map[api.Reach]bool{}
	for coarse := 0; coarse == 0 || coarse <= 2 && len(set) > maxReaches; coarse++ {
		clear(set)
		for _, e := range hits {
			from, to := b.nameIn(senders, e.Src, coarse > 0), b.nameIn(receivers, e.Dst, coarse > 1)
			set[api.Reach{From: from, To: to}] = true
		}
	}
	reaches := slices.SortedFunc(maps.Keys(set), func(r, s api.Reach) int {
		return cmp.Or(cmp.Compare(r.From, s.From), cmp.Compare(r.To, s.To))
	})
	return reaches[:min(len(reaches), maxReaches)]
}

// mayBeThinned reports whether a partial loss on its way may have taken all of a short train.
func (b *Book) mayBeThinned(e *entry) bool {
	const possible = 1e-6
	return slices.ContainsFunc(b.along(&e.Path), func(other *finding) bool {
		return !other.brief.mostlyWhole() && other.mayHaveCaused(e, b.now) &&
			math.Pow(other.rate.PerProbe, float64(e.Sent/e.trains())) > possible
	})
}

func momentary(hits []*entry) bool {
	const moment = 250 * time.Millisecond
	var spell interval.Interval
	for _, e := range hits {
		if e.At.Sub(spell.Until) > moment {
			spell = e.during()
		}
		spell = spell.Join(e.during())
		if e.Unanswered || spell.Length() > moment {
			return false
		}
	}
	return true
}

// racks counts the hosts that were hit, by their first switch.
type racks map[topology.DeviceID]int

func (b *Book) racksOf(hits []*entry, host func(*entry) topology.DeviceID) racks {
	hit, seen := racks{}, map[topology.DeviceID]bool{}
	for _, e := range hits {
		if !seen[host(e)] {
			seen[host(e)] = true
			hit[b.rackOf(host(e))]++
		}
	}
	return hit
}

// rackOf returns a host's first switch. One that has no cable stands for itself.
func (b *Book) rackOf(host topology.DeviceID) topology.DeviceID {
	if out := b.topology.Devices[host].Out; len(out) > 0 {
		return b.topology.Links[out[0]].To
	}
	return host
}

// nameIn returns a host's name, or its rack's if every host of that was hit.
func (b *Book) nameIn(hit racks, host topology.DeviceID, coarse bool) string {
	rack := b.rackOf(host)
	hosts := len(b.topology.Devices[rack].Out) - len(b.topology.Trunks(rack))
	if coarse || hosts > 1 && hit[rack] == hosts {
		return b.topology.Devices[rack].Name
	}
	return b.topology.Devices[host].Name
}
