package hostnet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
)

// driver says where a NIC's driver counts the packets that it drops.
//
// An interface's rx_dropped is the sum of the driver's count and the stack's. The stack's is harmless,
// apart from full backlogs: it counts frames of unknown protocols and VLANs.
type driver struct {
	// inbound and outbound are counters of `ethtool -S`.
	inbound, outbound []string
	rxDropped         discardKind
	// live says that a reading makes the driver fetch its counters from the NIC.
	live bool
	// limits says that inbound and outbound count packets that were merely held up too, as they are all the time.
	limits bool
}

func (d driver) counts() bool { return len(d.inbound) > 0 }

type discardKind uint8

const (
	mixed    discardKind = iota // rx_dropped may hold either kind
	harmless                    // the driver adds nothing to it that its other counters do not show
	overruns                    // the driver's share shows nowhere else, and its network sends no stray frames
)

// drivers is checked against Linux 6.1 and 6.12.
var drivers = map[string]driver{
	"bnxt_en":   {inbound: []string{"rx_stat_discard", "rx_total_discard_pkts"}, outbound: []string{"tx_stat_discard", "tx_total_discard_pkts"}},
	"e1000e":    {rxDropped: harmless, live: true},
	"ena":       {inbound: []string{"bw_in_allowance_exceeded", "pps_allowance_exceeded"}, outbound: []string{"bw_out_allowance_exceeded", "pps_allowance_exceeded"}, rxDropped: overruns, limits: true},
	"i40e":      {inbound: []string{"port.rx_discards", "port.rx_dropped"}, live: true},
	"iavf":      {inbound: []string{"rx_discards"}, rxDropped: harmless},
	"ice":       {inbound: []string{"rx_dropped", "rx_dropped.nic"}, outbound: []string{"tx_errors"}, rxDropped: harmless, live: true},
	"igb":       {rxDropped: harmless, live: true},
	"igc":       {rxDropped: harmless, live: true},
	"ixgbe":     {inbound: []string{"rx_no_dma_resources", "rx_missed_errors"}, rxDropped: harmless, live: true},
	"mlx4_en":   {inbound: []string{"rx_dropped"}, rxDropped: harmless},
	"mlx5_core": {inbound: []string{"rx_out_of_buffer", "rx_discards_phy"}, outbound: []string{"tx_discards_phy"}, rxDropped: harmless, live: true},
}

// read adds up the driver's counters. It returns how to take rx_dropped, given those that this version of the driver has.
func (d driver) read(stats map[string]uint64) (inbound, outbound uint64, kind discardKind) {
	kind = d.rxDropped
	for _, name := range d.inbound {
		n, ok := stats[name]
		if inbound += n; !ok && kind == harmless {
			kind = mixed
		}
	}
	for _, name := range d.outbound {
		outbound += stats[name]
	}
	return inbound, outbound, kind
}

// add takes the rises of the driver's counters.
func (d driver) add(drops *Drops, inbound, outbound uint64) {
	if d.limits {
		drops.Discards, drops.Throttled = drops.Discards+inbound, drops.Throttled+outbound
	} else {
		drops.Overruns, drops.Outbound = drops.Overruns+inbound, drops.Outbound+outbound
	}
}

// paravirtual are the drivers of NICs that hang off a hypervisor's switch.
var paravirtual = []string{"ena", "gve", "hv_netvsc", "mana", "vif", "virtio_net", "vmxnet3"}

// hiddenIn names what an interface is set to do that drops packets without a count.
func hiddenIn(link netlink.Link) string {
	a := link.Attrs()
	if a.Xdp != nil && a.Xdp.Attached {
		return "an XDP program on " + a.Name
	}
	if ipvlan, ok := link.(*netlink.IPVlan); ok && ipvlan.Mode != netlink.IPVLAN_MODE_L2 {
		return "the second route lookup under the ipvlan " + a.Name
	}
	return ""
}

// hiddenUnder names what lies between a port and the wire, and drops packets without a count that the host can read.
// pci is the device's folder in sysfs.
func hiddenUnder(d Device, driver, pci string) string {
	_, noParent := os.Lstat(filepath.Join(pci, "physfn"))
	functions, _ := os.ReadFile(filepath.Join(pci, "sriov_numvfs"))
	switch {
	case virtualCable(d.Kind), d.Kind == "ipoib":
		return ""
	case d.Kind != "device":
		return "whatever carries the " + d.Kind + " interface " + d.Name
	case slices.Contains(paravirtual, driver):
		return "the hypervisor's switch behind " + d.Name
	case noParent == nil, len(functions) > 0 && strings.TrimSpace(string(functions)) != "0":
		return "the embedded switch of " + d.Name
	}
	return ""
}

// virtualFunctions are drivers that serve only a slice of a NIC. mlx5 and bnxt serve both slices and whole ones.
var virtualFunctions = []string{"i40evf", "iavf", "igbvf", "ixgbevf"}

// passedThrough names what lies under a NIC that a virtual machine was given. A guest cannot see that it is a virtual function.
func passedThrough(d Device, driver string, guest bool) string {
	if d.Kind == "device" && (guest || slices.Contains(virtualFunctions, driver)) {
		return "the embedded switch behind " + d.Name
	}
	return ""
}

// inGuest reports whether the CPU says that it is a virtual machine's. Only x86 does.
var inGuest = sync.OnceValue(func() bool {
	info, _ := os.ReadFile("/proc/cpuinfo")
	first, _, _ := strings.Cut(string(info), "\n\n")
	return slices.Contains(strings.Fields(first), "hypervisor")
})
