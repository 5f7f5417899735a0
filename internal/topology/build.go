package topology

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

// New builds a topology from rows. An error has a line for each row at fault.
func New(rows []Row) (*Topology, error) { return build(rows, &problems{}) }

// build is New for the rows that are left of a file which may have had problems already.
func build(rows []Row, wrong *problems) (*Topology, error) {
	if len(rows) == 0 {
		return nil, cmp.Or(wrong.err(nil), errors.New("the topology lists no interfaces"))
	}
	b := builder{
		t:        &Topology{named: map[string]DeviceID{}},
		ports:    make(map[portKey]*port, len(rows)),
		owned:    map[netip.Addr][]*port{},
		firstRow: map[netip.Addr]*Row{},
		vrfs:     map[netip.Addr]string{},
	}
	if err := wrong.err(b.addRows(rows, wrong)); err != nil {
		return nil, err
	}
	b.numberLinks()
	b.attachAddresses()
	b.t.indexSwitches()
	b.t.setTiers()
	b.t.twins = sync.OnceValue(b.t.findTwins)
	t := b.t // the builder must not be kept alive
	t.stable = sync.OnceValue(func() *stableIDs { return t.restoreIDs(SavedIDs{}) })
	t.losses = func() losses { return losses{} }
	return t, nil
}

// addRows leaves out the rows that are wrong. It returns what kept it from trying them all.
func (b *builder) addRows(rows []Row, wrong *problems) error {
	var sound []*Row
	for i := range rows {
		row := &rows[i]
		if row.Line == 0 && row.File == "" {
			row = new(*row)
			row.Line = i + 1
		}
		if err := b.addInterface(row); err == nil {
			sound = append(sound, row)
		} else if b.switches > maxSwitches {
			return err
		} else if err := wrong.add(err, row.Device); err != nil {
			return err
		}
	}
	for _, row := range sound { // peers come second, since a row may name one that is described further down
		if _, known := b.t.Named(row.PeerDevice); !known && wrong.excused[fold(row.PeerDevice)] {
			continue
		}
		if err := b.addCable(row); err != nil && wrong.add(err, row.PeerDevice) != nil {
			return errTooManyProblems
		}
	}
	return nil
}

type builder struct {
	t        *Topology
	ports    map[portKey]*port
	byDevice [][]*port
	owned    map[netip.Addr][]*port
	firstRow map[netip.Addr]*Row
	vrfs     map[netip.Addr]string
	cables   []int // by device
	switches int
}

type portKey struct {
	device DeviceID
	folded string
}

type port struct {
	device  DeviceID
	name    string
	row     *Row // that first named it
	peer    *port
	peerRow *Row
	link    LinkID
	addrs   []netip.Addr
}

func (b *builder) port(d DeviceID, name string, r *Row) *port {
	key := portKey{d, fold(name)}
	p := b.ports[key]
	if p == nil {
		p = &port{device: d, name: strings.Clone(name), row: r}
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
		b.byDevice, b.cables = append(b.byDevice, nil), append(b.cables, 0)
		if !host {
			b.switches++
		}
		if b.switches > maxSwitches {
			return r.errorf("there are more switches than the limit of %d", maxSwitches)
		}
	} else if b.t.Devices[d].Host != host {
		return r.errorf("%s is a %s here, but not in %s", r.Device, fold(r.Role), b.byDevice[d][0].row.where())
	}
	p := b.port(d, r.Port, r)

	a, err := r.addr()
	if err != nil || !a.IsValid() {
		return err
	}
	owners := b.owned[a]
	if len(owners) == 0 {
		b.firstRow[a] = r
	} else if first := owners[0]; first.device != d && (host || b.t.Devices[first.device].Host) {
		return r.errorf("duplicate address %s: %s gives it to %s", a, b.firstRow[a].where(), b.label(first))
	}
	p.addrs, b.owned[a] = append(p.addrs, a), append(owners, p)
	if vrf := fold(r.VRF); host && vrf != "" && vrf != "default" {
		if other := cmp.Or(b.vrfs[a], vrf); other != vrf {
			return r.errorf("%s is in the VRF %s here, and in %s further up; an address can be in only one", a, vrf, other)
		}
		b.vrfs[a] = strings.Clone(vrf)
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
	near, far := b.port(d, r.Port, r), b.port(peer, r.PeerPort, r)
	if near.peer == far {
		return nil
	}
	for _, end := range []*port{near, far} {
		if end.peer != nil {
			return r.errorf("%s is cabled to %s here, but %s cables %s to %s",
				b.label(near), b.label(far), end.peerRow.where(), b.label(end), b.label(end.peer))
		}
		if b.cables[end.device]++; b.cables[end.device] > maxHostCables && b.t.Devices[end.device].Host {
			return r.errorf("the host %s has more cables than the limit of %d", b.t.Devices[end.device].Name, maxHostCables)
		}
	}
	near.peer, far.peer = far, near
	near.peerRow, far.peerRow = r, r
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
	b.t.portAddrs = make([]map[string][]netip.Addr, len(b.t.Devices))
	for id, ports := range b.byDevice {
		d := &b.t.Devices[id]
		b.t.portAddrs[id] = map[string][]netip.Addr{}
		for _, p := range ports {
			if p.addrs != nil {
				slices.SortFunc(p.addrs, netip.Addr.Compare)
				p.addrs = slices.Compact(p.addrs)
				b.t.portAddrs[id][p.name], d.Addrs = p.addrs, append(d.Addrs, p.addrs...)
			}
		}
		slices.SortFunc(d.Addrs, netip.Addr.Compare)
		d.Addrs = slices.Compact(d.Addrs)
	}
	for a, ports := range b.owned {
		entry := address{vrf: b.vrfs[a]}
		for _, p := range ports {
			entry.owners = append(entry.owners, p.device)
			if parent, _, tagged := strings.Cut(p.name, "."); tagged && p.peer == nil { // a VLAN, as in eth1.100
				p = cmp.Or(b.ports[portKey{p.device, fold(parent)}], p)
			}
			if p.peer == nil {
				entry.virtual = true
			} else {
				entry.links = append(entry.links, p.link)
			}
		}
		slices.Sort(entry.owners)
		entry.owners = slices.Compact(entry.owners)
		slices.Sort(entry.links)
		entry.links = slices.Compact(entry.links)
		if d := &b.t.Devices[entry.owners[0]]; d.Host && entry.virtual {
			entry.links = d.Out
		}
		b.t.addresses[a] = entry
	}
}
