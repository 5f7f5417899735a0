package watch

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// layout is as much of a topology as decides its paths. It is saved, and loads some thirty times as fast as a topology file.
type layout struct {
	Names []string // of devices
	Host  []bool   // by device

	// By link.
	From, To, Reverse []int32
	Port              []string // at From

	// For each link by which a probed address sends: the address's number in its host, and its network.
	Uplink, Address []int32
	Network         []string

	// Each address of a host, and its device. Version 0.3 saved none.
	Addr  []string
	Owner []int32

	// The stable ids. Releases up to 0.5 saved none.
	DeviceIDs, LinkIDs []api.StableID

	doubtful map[api.StableID]bool // the hosts that may be any of several here, if the ids are guessed

	// The devices' numbers, made when find first needs them.
	byID   map[api.StableID]int
	byName map[string]int // in lower case
}

func layoutOf(t *topology.Topology) *layout {
	l := &layout{}
	for id, d := range t.Devices {
		l.DeviceIDs = append(l.DeviceIDs, t.StableDevice(topology.DeviceID(id)))
		if l.Names, l.Host = append(l.Names, d.Name), append(l.Host, d.Host); !d.Host {
			continue
		}
		for _, a := range d.Addrs {
			l.Addr, l.Owner = append(l.Addr, a.String()), append(l.Owner, int32(id))
		}
		for n, a := range t.Probed(topology.DeviceID(id)) {
			for _, link := range t.Uplinks(a) {
				l.Uplink, l.Address, l.Network = append(l.Uplink, int32(link)), append(l.Address, int32(n)), append(l.Network, networkName(t.Network(a)))
			}
		}
	}
	for id, link := range t.Links {
		l.LinkIDs = append(l.LinkIDs, t.StableLink(topology.LinkID(id)))
		l.From, l.To, l.Reverse, l.Port = append(l.From, int32(link.From)), append(l.To, int32(link.To)), append(l.Reverse, int32(link.Reverse)), append(l.Port, link.FromPort)
	}
	return l
}

func networkName(n topology.Network) string {
	if n.IPv6 {
		return "6" + n.VRF
	}
	return "4" + n.VRF
}

func (l *layout) encode() []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_ = gob.NewEncoder(w).Encode(l) // it always encodes, and a buffer takes anything
	_ = w.Close()
	return packed.Bytes()
}

// decodeLayout reads a saved one.
func decodeLayout(data []byte, inUse *topology.Topology) (*layout, error) {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	l := &layout{}
	err = gob.NewDecoder(r).Decode(l)
	if l.DeviceIDs == nil && err == nil {
		l.guessIDs(inUse)
	}
	return l, err
}

func (l *layout) link(id int32) api.Link {
	return api.Link{FromDevice: l.Names[l.From[id]], FromPort: l.Port[id], ToDevice: l.Names[l.To[id]], ToPort: l.Port[l.Reverse[id]]}
}

func (l *layout) pathLink(id int32, spare bool) pathLink {
	p := pathLink{Link: l.link(id), spare: spare, guessed: l.LinkIDs == nil}
	p.ids = api.LinkIDs{From: l.DeviceIDs[l.From[id]], To: l.DeviceIDs[l.To[id]]}
	if p.guessed {
		p.ids.Link = api.FirstLinkID(p.ids.From, p.FromPort, p.ids.To, p.ToPort)
	} else {
		p.ids.Link = l.LinkIDs[id]
	}
	return p
}

// labelled is a host, and what some topology calls it.
type labelled struct {
	id   api.StableID
	name string
}

// owner returns the host that has an address, if any.
func (l *layout) owner(a netip.Addr) labelled {
	if i := slices.Index(l.Addr, a.String()); i >= 0 {
		return labelled{l.DeviceIDs[l.Owner[i]], l.Names[l.Owner[i]]}
	}
	return labelled{}
}

// find returns the number of a host, or else of the one that it has replaced under its name, or else -1.
func (l *layout) find(h labelled, inUse *topology.Topology) int {
	if l.byID == nil {
		l.byID = numbered(l.DeviceIDs, func(id api.StableID) api.StableID { return id })
	}
	d, found := l.byID[h.id]
	if !found {
		if l.byName == nil {
			l.byName = numbered(l.Names, strings.ToLower)
		}
		d, found = l.byName[strings.ToLower(h.name)]
		found = found && inUse.NameOf(l.DeviceIDs[d], "") == ""
	}
	if !found || !l.Host[d] {
		return -1
	}
	return d
}

// numbered returns the index at which each key first appears.
func numbered[K comparable](list []K, key func(K) K) map[K]int {
	numbers := make(map[K]int, len(list))
	for i, item := range slices.Backward(list) {
		numbers[key(item)] = i
	}
	return numbers
}

// end is a probed address.
type end struct {
	network string
	uplinks []int32
}

// ends returns those of a host.
func (l *layout) ends(host int) (ends []end) {
	for i, link := range l.Uplink {
		if int(l.From[link]) == host {
			if int(l.Address[i]) == len(ends) {
				ends = append(ends, end{network: l.Network[i]})
			}
			ends[len(ends)-1].uplinks = append(ends[len(ends)-1].uplinks, link)
		}
	}
	return ends
}

// hops returns how many links each device is from an end, or 0 if no path leads there. Hosts forward nothing.
func (l *layout) hops(from end) []int {
	hops := make([]int, len(l.Names))
	for _, link := range from.uplinks {
		hops[l.To[link]] = 1
	}
	for n, more := 1, true; more; n++ {
		more = false
		for link, d := range l.From {
			if to := l.To[link]; hops[d] == n && hops[to] == 0 && !l.Host[d] && !l.Host[to] {
				hops[to], more = n+1, true
			}
		}
	}
	return hops
}

// shortest returns the links of the shortest paths from one end to another.
func (l *layout) shortest(a, b end) (links []int32) {
	if direct := slices.DeleteFunc(slices.Clone(a.uplinks), func(up int32) bool { return !slices.Contains(b.uplinks, l.Reverse[up]) }); len(direct) > 0 {
		return direct
	}
	fromA, fromB, least := l.hops(a), l.hops(b), len(l.Names)
	through := func(d int32) int { // the length of the shortest path by a switch
		if l.Host[d] || fromA[d] == 0 || fromB[d] == 0 {
			return len(l.Names) + 1
		}
		return fromA[d] + fromB[d]
	}
	for _, up := range a.uplinks {
		least = min(least, through(l.To[up]))
	}
	for _, up := range slices.Concat(a.uplinks, b.uplinks) {
		if through(l.To[up]) == least {
			links = append(links, up)
		}
	}
	for link, d := range l.From {
		if to := l.To[link]; through(d) == least && through(to) == least && fromA[to] == fromA[d]+1 {
			links = append(links, int32(link))
		}
	}
	return links
}

// route returns the links between two hosts' ends, both ways. It is nil if no path joins them.
func (l *layout) route(ends [2][]end) (links []pathLink) {
	taken := map[int32]bool{}
	take := func(id int32, spare bool) {
		for _, id := range [...]int32{id, l.Reverse[id]} {
			if !taken[id] {
				links, taken[id] = append(links, l.pathLink(id, spare)), true
			}
		}
	}
	for _, a := range ends[0] {
		for _, b := range ends[1] {
			if a.network == b.network {
				for _, id := range l.shortest(a, b) {
					take(id, false)
				}
			}
		}
	}
	for _, e := range slices.Concat(ends[0], ends[1]) {
		leadsTo := func(d int32) bool {
			return slices.ContainsFunc(e.uplinks, func(up int32) bool { return l.To[up] == d })
		}
		for id, d := range l.From {
			if links != nil && len(e.uplinks) > 1 && leadsTo(d) && leadsTo(l.To[id]) {
				take(int32(id), true)
			}
		}
	}
	return links
}
