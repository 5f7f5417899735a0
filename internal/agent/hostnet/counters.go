package hostnet

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Drops count the packets that a host dropped by itself.
// Frames with a bad CRC are left out: those are the link's doing.
type Drops struct {
	// Overruns are arrivals that a port had no room for.
	Overruns uint64
	// Discards are arrivals dropped for want of room too, or for harmless reasons such as an unknown protocol.
	Discards uint64
	// Backlog are arrivals dropped from the CPUs' queues, in any network namespace, while a port counted a drop.
	Backlog uint64
	// Queued are departures dropped on the way down to a port, mostly by qdiscs. Departures can tell whose they were.
	Queued uint64
	// Outbound are departures that a port dropped.
	Outbound uint64
	// Throttled are departures that a cloud's limit held up or dropped; it does not say which. Such arrivals are among Discards.
	Throttled uint64
}

// certain adds up the drops that need no weighing, and that are one device's.
func (d *Drops) certain() uint64 { return d.Overruns + d.Queued + d.Outbound }

// total follows one of the kernel's counters.
type total struct {
	value uint64
	known bool
}

// rise counts a total that fell, as when a qdisc is replaced, as one drop: some may have gone with it.
func (t *total) rise(now uint64) (n uint64) {
	switch {
	case !t.known:
	case now < t.value:
		n = 1
	default:
		n = now - t.value
	}
	*t = total{now, true}
	return n
}

// counters are one device's.
type counters struct {
	Device
	driver    driver
	rxDropped discardKind
	hidden    string
	virtual   bool // it is neither hardware nor has a driver's statistics, so the kernel counts its drops as they happen
	refreshed bool // the latest thorough reading made the driver fetch its counters
	plain     bool // it has no qdisc and no counters of its driver's own

	overruns, discards, outbound, qdisc, filters, driverIn, driverOut total
}

func (c *counters) identify(d Device, tool *ethtool.Ethtool) {
	if c.Device = d; c.Port {
		info, _ := tool.DriverInfo(c.Name) // a driver need not say
		c.driver, c.hidden = drivers[info.Driver], hiddenUnder(c.Device, info.Driver, filepath.Join("/sys/bus/pci/devices", info.BusInfo))
		c.hidden = cmp.Or(c.hidden, passedThrough(c.Device, info.Driver, inGuest()))
		c.virtual = c.Kind != "device" && info.NStats == 0
	}
}

// staleCounters is how old a driver's counters are taken to be. bnxt's firmware writes them each second, and a timer adds them up each second.
const staleCounters = 2 * time.Second

func (c *counters) age() time.Duration {
	if !c.Port || c.virtual || c.refreshed {
		return 0
	}
	return staleCounters
}

// readDriver can take milliseconds, since a driver may ask its firmware.
func (c *counters) readDriver(tool *ethtool.Ethtool, d *Drops) {
	var stats map[string]uint64
	if c.driver.counts() {
		stats, _ = tool.Stats(c.Name) // without them rx_dropped is taken as mixed
	}
	in, out, kind := c.driver.read(stats)
	c.refreshed = c.driver.live && (stats != nil || !c.driver.counts())
	if c.rxDropped = kind; stats != nil {
		c.driver.add(d, c.driverIn.rise(in), c.driverOut.rise(out))
	}
}

// readLink reports whether a port's rx_dropped rose. Arrivals are read at the ports, so it does not matter what is dropped above them.
func (c *counters) readLink(link netlink.Link, d *Drops) (discarded bool) {
	s := link.Attrs().Statistics
	if s == nil {
		return false
	}
	outbound := c.outbound.rise(s.TxDropped + s.TxFifoErrors)
	if !c.Port {
		d.Queued += outbound
		return false
	}
	d.Outbound += outbound
	d.Overruns += c.overruns.rise(s.RxMissedErrors + s.RxFifoErrors + s.RxOverErrors)
	n := c.discards.rise(s.RxDropped)
	switch c.rxDropped {
	case mixed:
		d.Discards += n
	case overruns:
		d.Overruns += n
	}
	return n > 0
}

// readQueues reports whether packets are waiting. A filter's drop fails the send, except under a bridge.
func (c *counters) readQueues(r *rtnl, bridged bool, d *Drops) (waiting bool, err error) {
	root, err := r.qdisc(c.Index, netlink.HANDLE_ROOT)
	if err != nil {
		return false, err
	}
	d.Queued += c.qdisc.rise(uint64(root.drops))
	if c.plain = root.none() && !bridged && !c.driver.counts(); bridged {
		clsact, err := r.qdisc(c.Index, netlink.HANDLE_CLSACT)
		if err != nil {
			return false, err
		}
		d.Queued += c.filters.rise(uint64(clsact.drops))
	}
	return root.packets > 0, nil
}

func running(flags uint32) bool { return flags&unix.IFF_RUNNING != 0 }

// backlogDrops adds up the second column of softnet_stat.
func backlogDrops() (total uint64) {
	text, _ := os.ReadFile("/proc/net/softnet_stat")
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			n, _ := strconv.ParseUint(fields[1], 16, 64)
			total += n
		}
	}
	return total
}
