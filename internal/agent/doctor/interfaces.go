package doctor

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"

	"dropsight/internal/agent/hostnet"
)

// checkInterfaces looks at the interfaces that probes would use, as far as the options tell them from the rest.
func checkInterfaces(o Options) (results []Result) {
	const check = "interfaces"
	addrs, err := hostnet.OwnAddresses()
	if err != nil {
		return []Result{{check, Fail, err.Error(), "allow AF_NETLINK in any sandbox"}}
	}
	if o.Topology != nil {
		var named Result
		if named, addrs = checkName(o, addrs); len(addrs) == 0 {
			return []Result{named}
		}
		results = append(results, named)
	} else if src, err := sourceFor(o.Peer); err == nil {
		addrs = []netip.Addr{src}
	}
	if len(addrs) == 0 {
		return []Result{{check, Fail, "no interface has a routable address", ""}}
	}
	ifaces, err := hostnet.Interfaces(addrs)
	if err != nil {
		return append(results, Result{check, Fail, err.Error(), "make the topology file agree with this host"})
	}
	for _, iface := range ifaces {
		results = append(results, checkOffloads(iface))
		if link, err := netlink.LinkByIndex(iface.Index); err == nil && link.Attrs().Xdp != nil && link.Attrs().Xdp.Attached {
			results = append(results, Result{"XDP", Warn, iface.Name + " runs an XDP program, whose drops the agent cannot tell from the link's",
				"make sure that it passes the probe ports and ICMP time exceeded"})
		}
	}
	return results
}

// checkName finds this host in the topology, and returns the addresses that it would probe from.
func checkName(o Options, own []netip.Addr) (Result, []netip.Addr) {
	for _, addr := range own {
		if id, ok := o.Topology.Owner(addr); ok && o.Topology.Devices[id].Host {
			return Result{"topology", OK, "this host is " + o.Topology.Devices[id].Name, ""}, o.Topology.Probed(id)
		}
	}
	return Result{"topology", Fail, fmt.Sprintf("no host in it has one of the addresses %v", own), "add a row for this host"}, nil
}

func checkOffloads(iface hostnet.Interface) Result {
	const check = "offloads"
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return Result{check, Skipped, err.Error(), ""}
	}
	defer tool.Close()
	features, err := tool.FeaturesWithState(iface.Name)
	if err != nil {
		return Result{check, Skipped, fmt.Sprintf("%s: %v", iface.Name, err), ""}
	}
	var off, fix []string
	// Each offload goes by any of several features.
	for _, names := range [][]string{{"tx-checksum-ip-generic", "tx-checksum-ipv4"}, {"tx-udp-segmentation"}, {"rx-gro"}} {
		if slices.ContainsFunc(names, func(name string) bool { return features[name].Active }) {
			continue
		}
		off = append(off, names[0])
		if i := slices.IndexFunc(names, func(name string) bool { return features[name].Available }); i >= 0 {
			fix = append(fix, names[i]+" on")
		}
	}
	r := Result{check, OK, fmt.Sprintf("%s (MTU %d) segments and merges trains", iface.Name, iface.MTU), ""}
	if len(off) > 0 {
		r.Verdict, r.Detail = Warn, fmt.Sprintf("%s (MTU %d) works without %s: results are the same, but cost more CPU", iface.Name, iface.MTU, strings.Join(off, ", "))
	}
	if len(fix) > 0 {
		r.Fix = "ethtool -K " + iface.Name + " " + strings.Join(fix, " ")
	}
	return r
}
