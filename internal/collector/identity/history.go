package identity

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	maxFormer   = 256    // names, and addresses, of one host
	maxDeparted = 50_000 // hosts that have left the topology
)

// Load is a change from one topology to the next, which has come After it.
type Load struct {
	From, To *topology.Topology
	At       api.Instant
	Wall     time.Time
}

// History is what loads have taken from each host. Its certificates, and its agent's old reports, still bear that.
type History map[api.StableID]Past

// Past is a host's former names and addresses, oldest first. A host that leaves the topology loses them all.
type Past struct {
	Names []FormerName `json:"names,omitempty"`
	Addrs []netip.Addr `json:"addrs,omitempty"`
}

// FormerName is a name, and when its host lost it. Older releases left At zero, and the oldest Until too.
type FormerName struct {
	api.LostName
	At api.Instant `json:"at,omitempty"`
}

// After returns the history as a load leaves it.
func (h History) After(load *Load) History {
	next := History{}
	maps.Copy(next, h)
	for d, was := range load.From.Devices {
		id := load.From.StableDevice(topology.DeviceID(d))
		var is topology.Device
		if d, stays := load.To.DeviceByStable(id); stays {
			is = load.To.Devices[d]
		}
		lost := Past{Addrs: api.Without(was.Addrs, is.Addrs)}
		if !strings.EqualFold(was.Name, is.Name) {
			lost.Names = []FormerName{{api.LostName{Name: was.Name, Until: load.Wall.UTC()}, load.At}}
		}
		if was.Host {
			next.add(id, lost)
		}
	}
	next.forgetOldest(load.To)
	return next
}

func (h History) add(id api.StableID, lost Past) {
	if len(lost.Names)+len(lost.Addrs) > 0 {
		h[id] = Past{
			Names: latest(slices.Concat(h[id].Names, lost.Names)),
			Addrs: latest(slices.Concat(api.Without(h[id].Addrs, lost.Addrs), lost.Addrs)),
		}
	}
}

func (h History) forgetOldest(t *topology.Topology) {
	left := map[api.StableID]api.Instant{}
	for id, past := range h {
		if _, present := t.DeviceByStable(id); !present && len(past.Names) > 0 {
			left[id] = past.Names[len(past.Names)-1].At
		}
	}
	departed := slices.SortedFunc(maps.Keys(left), func(a, b api.StableID) int { return cmp.Compare(left[a], left[b]) })
	for _, id := range departed[:max(len(departed)-maxDeparted, 0)] {
		delete(h, id)
	}
}

func latest[T any](list []T) []T { return list[max(len(list)-maxFormer, 0):] }

// pastByName is what the releases without ids saved under a host's name.
type pastByName struct {
	Names []string
	Addrs []netip.Addr
	Lost  []api.LostName // dates the last of Names
	Left  bool           // a host has had the name
}

func parsePastByName(note []byte) (past pastByName) {
	_ = json.Unmarshal(note, &past) // most names have none
	return past
}

// adopt migrates what a release without ids saved under a name, unless that is done.
func (h History) adopt(name string, note []byte) {
	if note == nil {
		return
	}
	id, old := api.FirstID(name), parsePastByName(note)
	past := Past{Addrs: api.Without(old.Addrs, h[id].Addrs)}
	if len(h[id].Names) == 0 {
		for _, undated := range old.Names[:max(0, len(old.Names)-len(old.Lost))] {
			past.Names = append(past.Names, FormerName{LostName: api.LostName{Name: undated}})
		}
		for _, lost := range old.Lost {
			past.Names = append(past.Names, FormerName{LostName: lost})
		}
	}
	h.add(id, past)
}
