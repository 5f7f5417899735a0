package topology

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// New builds a topology from rows. An error names the line at fault.
func New(rows []Row) (*Topology, error) {
	if len(rows) == 0 {
		return nil, errors.New("the topology lists no interfaces")
	}
	b := builder{
		t:         &Topology{named: map[string]DeviceID{}},
		ports:     make(map[portKey]*port, len(rows)),
		owned:     map[netip.Addr][]*port{},
		firstLine: map[netip.Addr]int{},
	}
	// Peers come second, since a row may name one that is described further down.
	for _, pass := range []func(*Row) error{b.addInterface, b.addCable} {
		for i, row := range rows {
			if row.Line == 0 {
				row.Line = i + 1
			}
			if err := pass(&row); err != nil {
				return nil, err
			}
		}
	}
	b.numberLinks()
	b.attachAddresses()
	b.t.indexSwitches()
	b.t.setTiers()
	b.t.twins = sync.OnceValue(b.t.findTwins)
	return b.t, nil
}

type builder struct {
	t         *Topology
	ports     map[portKey]*port
	byDevice  [][]*port
	owned     map[netip.Addr][]*port
	firstLine map[netip.Addr]int
}

type portKey struct {
	device DeviceID
	folded string
}

type port struct {
	device   DeviceID
	name     string
	line     int // where it was first named
	peer     *port
	peerLine int
	link     LinkID
}

func (b *builder) port(d DeviceID, name string, line int) *port {
	key := portKey{d, fold(name)}
	p := b.ports[key]
	if p == nil {
		p = &port{device: d, name: strings.Clone(name), line: line}
		b.ports[key] = p
		b.byDevice[d] = append(b.byDevice[d], p)
	}
	return p
}

func (b *builder) label(p *port) string { return b.t.Devices[p.device].Name + ":" + p.name }

func (b *builder) addInterface(r *Row) error {
	if err := r.check(); err != nil {
		return err
	}
	host := fold(r.Role) == RoleHost
	d, known := b.t.Named(r.Device)
	if !known {
		d = DeviceID(len(b.t.Devices))
		name := strings.Clone(r.Device)
		b.t.named[fold(name)] = d
		b.t.Devices = append(b.t.Devices, Device{Name: name, Host: host})
		b.byDevice = append(b.byDevice, nil)
	} else if b.t.Devices[d].Host != host {
		return r.errorf("%s is a %s here, but not on line %d", r.Device, fold(r.Role), b.byDevice[d][0].line)
	}
	p := b.port(d, r.Port, r.Line)

	a, err := r.addr()
	if err != nil || !a.IsValid() {
		return err
	}
	owners := b.owned[a]
	if len(owners) == 0 {
		b.firstLine[a] = r.Line
		b.t.Devices[d].Addrs = append(b.t.Devices[d].Addrs, a)
	} else if owners[0].device != d {
		return r.errorf("duplicate address %s: line %d gives it to %s", a, b.firstLine[a], b.label(owners[0]))
	}
	if !slices.Contains(owners, p) {
		b.owned[a] = append(owners, p)
	}
	return nil
}

func (b *builder) addCable(r *Row) error {
	if r.PeerDevice == "" {
		return nil
	}
	d, _ := b.t.Named(r.Device)
	peer, known := b.t.Named(r.PeerDevice)
	if !known {
		return r.errorf("peer device %s has no row of its own", r.PeerDevice)
	}
	near, far := b.port(d, r.Port, r.Line), b.port(peer, r.PeerPort, r.Line)
	if near.peer == far {
		return nil
	}
	for _, end := range []*port{near, far} {
		if end.peer != nil {
			return r.errorf("%s is cabled to %s here, but line %d cables %s to %s",
				b.label(near), b.label(far), end.peerLine, b.label(end), b.label(end.peer))
		}
	}
	near.peer, far.peer = far, near
	near.peerLine, far.peerLine = r.Line, r.Line
	return nil
}

// numberLinks numbers links by device and then by port, so that a topology keeps its ids through CSV and Parse.
func (b *builder) numberLinks() {
	var cabled []*port
	for _, ports := range b.byDevice {
		for _, p := range ports {
			if p.peer != nil {
				p.link = LinkID(len(cabled))
				cabled = append(cabled, p)
			}
		}
	}
	b.t.Links = make([]Link, len(cabled))
	for i, p := range cabled {
		b.t.Links[i] = Link{From: p.device, To: p.peer.device, FromPort: p.name, ToPort: p.peer.name, Reverse: p.peer.link}
		d := &b.t.Devices[p.device]
		d.Out, d.In = append(d.Out, p.link), append(d.In, p.peer.link)
	}
}

func (b *builder) attachAddresses() {
	b.t.addresses = make(map[netip.Addr]address, len(b.owned))
	for id := range b.t.Devices {
		d := &b.t.Devices[id]
		slices.SortFunc(d.Addrs, netip.Addr.Compare)
		for _, a := range d.Addrs {
			entry := address{owner: DeviceID(id)}
			for _, p := range b.owned[a] {
				entry.ports = append(entry.ports, p.name)
				entry.virtual = entry.virtual || p.peer == nil
				if d.Host && p.peer != nil {
					entry.links = append(entry.links, p.link)
				}
			}
			slices.Sort(entry.links)
			if d.Host && entry.virtual {
				entry.links = d.Out
			}
			b.t.addresses[a] = entry
		}
	}
}

func (t *Topology) indexSwitches() {
	t.switchIndex = slices.Repeat([]int32{-1}, len(t.Devices))
	t.trunks = make([][]LinkID, len(t.Devices))
	for id, d := range t.Devices {
		if !d.Host {
			t.switchIndex[id] = int32(len(t.neighbours))
			t.switchID, t.neighbours = append(t.switchID, DeviceID(id)), append(t.neighbours, nil)
		}
	}
	for id, l := range t.Links {
		if from, to := t.switchIndex[l.From], t.switchIndex[l.To]; from >= 0 && to >= 0 {
			t.trunks[l.From] = append(t.trunks[l.From], LinkID(id))
			t.neighbours[from] = append(t.neighbours[from], to)
		}
	}
	t.distances = make([]atomic.Pointer[[]uint8], len(t.neighbours))
}

// setTiers leaves a switch that no host can reach in tier 1.
func (t *Topology) setTiers() {
	var queue []DeviceID
	seen := make([]bool, len(t.Devices))
	for id := range t.Devices {
		if t.Devices[id].Host {
			queue, seen[id] = append(queue, DeviceID(id)), true
		} else {
			t.Devices[id].Tier = 1
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		from := &t.Devices[queue[0]]
		for _, l := range from.Out {
			if to := t.Links[l].To; !seen[to] {
				t.Devices[to].Tier = from.Tier + 1
				queue, seen[to] = append(queue, to), true
			}
		}
	}
}
