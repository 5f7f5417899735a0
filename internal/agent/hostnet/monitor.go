package hostnet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/unvouched"
)

// Reading is what happened on the host since the reading before, and how it stands.
type Reading struct {
	Drops
	// Age is how old the drop counters may be. It is 0 only where they are known to be fresh.
	Age time.Duration
	// Partial says that some counters were left out, since the reading was not thorough.
	Partial bool
	// Outages is how often a device went down or came back. It is not zero while one that holds an address is down.
	Outages uint64
	// Troubled are the addresses above the devices that had Overruns, Queued, Outbound or Outages. None stands for all.
	Troubled []netip.Addr
	// Discarding is the same for Discards and Backlog.
	Discarding []netip.Addr
	// Held are the addresses whose probes wait in the host, above a qdisc that is not empty and may yet drop them.
	Held []netip.Addr

	Layout *Layout
	// Wrong are the pairs that have no route over the right interface. It is not changed once returned.
	Wrong map[Pair]error
	// Flapped says that routes changed and changed again before they could be read, so they may have been wrong for a while.
	Flapped bool
	// Unread says that routes have changed, and no announcement was read. Most likely no probe takes those.
	Unread bool
	// Repinned says that a permanent neighbour entry has changed a next hop's Ethernet address. Either may have been wrong.
	Repinned bool
	// NewMAC says that a device under the addresses has changed its Ethernet address.
	NewMAC bool
	// Unkeyed says that IPsec has discarded somebody's packets.
	Unkeyed bool
	// Solicited are the addresses that no router delivers probes to, and that a neighbour keeps asking for.
	Solicited []netip.Addr
	// Gateway describes a next hop that does not answer, if the host's routes are to blame.
	Gateway string
	// GatewayOf are the addresses that have such a next hop. None stands for all.
	GatewayOf []netip.Addr
	// Doubts are the gateways for which either the host or its cable may be to blame.
	Doubts []unvouched.Gateway
	// Detour describes a routed address's route out of an interface where no probe has arrived. That may be wrong, or just asymmetric.
	Detour string
	// Misdelivered describes an address whose probes arrive by another's port. Their losses would be put down to the wrong cable.
	Misdelivered string
	// Unseen names what could drop probes without a counter showing it.
	Unseen string
	// IdleLeg says that a port under an address is down, or is a bond's backup.
	IdleLeg bool
}

// Monitor follows the devices under some addresses, and their routes. Read and Close may block, and must not overlap.
type Monitor struct {
	rtnl       *rtnl
	ethtool    *ethtool.Ethtool
	changes    *changes
	neighbours *neighbourNews
	lockless   lockless
	addrs      []netip.Addr
	traffic    atomic.Pointer[Traffic]

	layout     *Layout
	devices    []*counters
	macs       map[int]string // of the devices
	newMAC     bool           // since the latest reading
	routing    routing
	heard      map[int]bool // taps
	gateways   gateways
	backlog    total
	ipsec      ipsecCounters
	standing   Reading   // the lasting part of the latest reading of the devices
	read       time.Time // of that
	nextSurvey time.Time

	suspects      []Pair
	redirects     map[Pair]hop
	nextRecheck   time.Time
	solicitations solicitations
}

// OpenMonitor starts to count from now.
func OpenMonitor(addrs []netip.Addr) (_ *Monitor, first Reading, err error) {
	m := &Monitor{addrs: addrs, heard: map[int]bool{}, gateways: newGateways(), redirects: map[Pair]hop{}}
	defer func() {
		if err != nil {
			m.Close()
		}
	}()
	if m.rtnl, err = openRtnl(); err != nil {
		return nil, first, err
	}
	if m.ethtool, err = ethtool.NewEthtool(); err != nil {
		return nil, first, fmt.Errorf("open ethtool: %w", err)
	}
	if m.changes, err = watchChanges(m.rtnl); err != nil {
		return nil, first, err
	}
	if m.neighbours, err = watchNeighbours(); err != nil {
		return nil, first, err
	}
	m.ipsec = openIPsecCounters()
	m.SetTraffic(Traffic{})
	m.backlog.rise(backlogDrops())
	first, err = m.Read(true, nil, NothingHeld)
	m.nextSurvey = time.Time{}
	return m, first, err
}

// SetTraffic says what the host sends. It may be called during a Read.
func (m *Monitor) SetTraffic(t Traffic) {
	if !reflect.DeepEqual(m.traffic.Swap(&t), &t) {
		m.changes.pending.Store(true)
	}
}

// Changed reports whether the host's configuration has changed since it was read. It may be called during a Read.
func (m *Monitor) Changed() bool { return m.changes.pending.Load() }

// Holding returns those of some addresses whose packets stay in the host.
type Holding func([]netip.Addr) []netip.Addr

// NothingHeld is the Holding of a caller that sends nothing.
func NothingHeld([]netip.Addr) []netip.Addr { return nil }

// Read reads the drivers' own counters only if thorough. While a qdisc is not empty, it asks holding about the addresses above it.
func (m *Monitor) Read(thorough bool, sightings []Sighting, holding Holding) (r Reading, err error) {
	// No reading rests on routes that are known to have changed.
	rerouted, flapped := m.changes.takeReroutes()
	r.Flapped, r.Unread = flapped, m.changes.unread.Swap(false)
	if began := time.Now(); rerouted || r.Unread || began.After(m.nextSurvey) && m.Changed() {
		m.changes.pending.Store(false)
		if err := m.survey(); err != nil {
			return r, err
		}
		// Where containers come and go all the time, this takes a hundredth of the time at most.
		m.nextSurvey = began.Add(min(100*time.Since(began), 2*time.Second))
	}
	m.compare(sightings, &r)
	if err := m.readGateways(&r); err != nil {
		return r, err
	}
	r.NewMAC, m.newMAC = m.newMAC, false
	r.Unkeyed = m.ipsec.discarded()
	r.Layout, r.Wrong = m.layout, m.routing.wrong
	r.Solicited = m.solicitations.repeated(m.unreached(sightings), time.Now())
	if m.unchanged(thorough) {
		r.Unseen, r.IdleLeg = m.standing.Unseen, m.standing.IdleLeg
	} else {
		err = m.readCounters(thorough, holding, &r)
	}
	if errors.Is(err, unix.ENODEV) { // one has gone, and the next survey will find that
		r.Outages, r.Troubled, err = 1, slices.Clone(m.addrs), nil
	}
	for index, n := range m.changes.takeOutages() {
		r.Outages += n
		r.Troubled = m.addAbove(r.Troubled, index)
	}
	for _, d := range m.devices {
		r.Age, r.Partial = max(r.Age, d.age()), r.Partial || !thorough && d.driver.counts()
	}
	return r, err
}

func (m *Monitor) readGateways(r *Reading) error {
	err := m.readNeighbours()
	if err == nil && m.recheck() {
		r.Unread = true
		err = errors.Join(m.survey(), m.readNeighbours())
	}
	m.gateways.judge(r)
	return err
}

func (m *Monitor) readNeighbours() error {
	if m.neighbours.read(m.gateways.note) || m.gateways.unresolved() {
		table, err := whole(func() ([]netlink.Neigh, error) { return m.rtnl.NeighList(0, netlink.FAMILY_ALL) })
		if err != nil {
			return fmt.Errorf("list neighbours: %w", err)
		}
		m.gateways.take(table)
	}
	return nil
}

// addAbove adds the addresses whose probes may pass a device. One that has left the layout may have been under any.
func (m *Monitor) addAbove(addrs []netip.Addr, index int) []netip.Addr {
	above := m.layout.above[index]
	for _, addr := range m.addrs {
		passes := len(above) == 0 || m.layout.Bound[addr] == 0 || slices.Contains(above, addr)
		if passes && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// unchanged reports whether a reading of the devices can be done without.
func (m *Monitor) unchanged(thorough bool) bool {
	// The kernel does not announce an XDP program that is attached by a BPF link.
	const unannouncedFor = 4 * time.Second
	return !slices.ContainsFunc(m.devices, func(d *counters) bool { return !d.plain }) && m.lockless.unchanged(m.devices) &&
		m.standing.Outages == 0 && (!thorough || time.Since(m.read) < unannouncedFor)
}

// survey reads the host's configuration.
func (m *Monitor) survey() error {
	t := m.traffic.Load()
	m.changes.routes.watch(slices.Concat(m.addrs, slices.Concat(t.Roster...), slices.Concat(slices.Collect(maps.Values(t.Peers))...)))
	c, err := m.rtnl.config(&m.changes.routes)
	if err != nil {
		return err
	}
	if m.layout, err = c.layout(m.addrs); err != nil {
		return err
	}
	if err = m.surveyEgress(m.layout, c.links); err != nil {
		return err
	}
	m.noteMACs(c.links)
	m.routing = m.rtnl.routing(&c, m.layout, t)
	m.gateways.follow(slices.Concat(m.routing.ways, m.redirectedWays()))
	m.changes.inUse.Store(newInUse(m.routing.lookups, m.rtnl.rules(), m.changes.routes.members))

	gone := map[int]*counters{}
	for _, d := range m.devices {
		gone[d.Index] = d
	}
	m.devices = nil
	for _, device := range m.layout.Devices {
		d := cmp.Or(gone[device.Index], &counters{})
		d.identify(device, m.ethtool)
		m.devices = append(m.devices, d)
		delete(gone, d.Index)
	}
	for index := range gone {
		m.changes.forget(index)
	}
	return nil
}

func (m *Monitor) noteMACs(links []netlink.Link) {
	macs := map[int]string{}
	for _, link := range links {
		a := link.Attrs()
		if slices.ContainsFunc(m.layout.Devices, func(d Device) bool { return d.Index == a.Index }) {
			macs[a.Index] = a.HardwareAddr.String()
			was, known := m.macs[a.Index]
			m.newMAC = m.newMAC || known && was != macs[a.Index]
		}
	}
	m.macs = macs
	var own []string
	for _, d := range m.layout.Devices {
		if !d.guest && macs[d.Index] != "" {
			own = append(own, macs[d.Index])
		}
	}
	slices.Sort(own)
	m.layout.MACs = strings.Join(slices.Compact(own), " ")
}

func (m *Monitor) readCounters(thorough bool, holding Holding, r *Reading) error {
	waiting, err := m.readQueues(r)
	if err == nil && len(waiting) > 0 {
		r.Held = holding(waiting)
		_, err = m.readQueues(r) // what has left the queue meanwhile may have been dropped
	}
	if err == nil {
		err = m.readDevices(thorough, r)
	}
	m.read, m.standing = time.Now(), Reading{Outages: r.Outages, Unseen: r.Unseen, IdleLeg: r.IdleLeg}
	return err
}

func (m *Monitor) readQueues(r *Reading) (waiting []netip.Addr, err error) {
	bridged := slices.ContainsFunc(m.devices, func(d *counters) bool { return d.Kind == "bridge" })
	for _, d := range m.devices {
		before := r.certain()
		some, err := d.readQueues(m.rtnl, bridged, &r.Drops)
		if err != nil {
			return nil, err
		}
		if some {
			waiting = m.addAbove(waiting, d.Index)
		}
		if r.certain() > before {
			r.Troubled = m.addAbove(r.Troubled, d.Index)
		}
	}
	return waiting, nil
}

func (m *Monitor) readDevices(thorough bool, r *Reading) error {
	discarded := false
	for _, d := range m.devices {
		before, discards := r.certain()+r.Outages, r.Discards
		if thorough {
			d.readDriver(m.ethtool, &r.Drops)
		}
		links, err := m.rtnl.links(d.Index)
		if err != nil {
			return err
		}
		a := links[0].Attrs()
		rose := d.readLink(links[0], &r.Drops)
		discarded = discarded || rose
		m.changes.note(d.Index, running(a.RawFlags), !d.guest)
		if !running(a.RawFlags) && slices.ContainsFunc(m.addrs, func(addr netip.Addr) bool { return m.layout.Bound[addr] == d.Index }) {
			r.Outages++
		}
		if r.certain()+r.Outages > before {
			r.Troubled = m.addAbove(r.Troubled, d.Index)
		}
		if r.Discards > discards || rose {
			r.Discarding = m.addAbove(r.Discarding, d.Index)
		}
		r.Unseen = cmp.Or(r.Unseen, hiddenIn(links[0]), d.hidden)
		r.IdleLeg = r.IdleLeg || d.Port && idle(a)
	}
	if discarded {
		r.Backlog = m.backlog.rise(backlogDrops())
	}
	return nil
}

func idle(a *netlink.LinkAttrs) bool {
	member, bonded := a.Slave.(*netlink.BondSlave)
	return !running(a.RawFlags) || bonded && member.State == netlink.BondStateBackup
}

// Close releases the monitor.
func (m *Monitor) Close() {
	if m.changes != nil {
		m.changes.close()
	}
	if m.neighbours != nil {
		m.neighbours.close()
	}
	m.ipsec.close()
	m.lockless.close()
	m.solicitations.close()
	if m.ethtool != nil {
		m.ethtool.Close()
	}
	if m.rtnl != nil {
		m.rtnl.close()
	}
}
