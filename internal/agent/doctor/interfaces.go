package doctor

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/safchain/ethtool"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/topology"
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
		if named, addrs = checkName(o); len(addrs) == 0 {
			return []Result{named}
		}
		results = append(results, named)
	} else if src, err := sourceFor(o.Peer); err == nil {
		addrs = []netip.Addr{src}
	}
	if len(addrs) == 0 {
		return []Result{{check, Fail, "no interface has a routable address", ""}}
	}
	monitor, host, err := hostnet.OpenMonitor(addrs)
	if err != nil {
		return append(results, Result{check, Fail, err.Error(), "make the topology file agree with this host"})
	}
	defer monitor.Close()
	for _, addr := range host.Layout.Missing {
		results = append(results, Result{check, Fail, "no interface has the address " + addr.String() + ", so only the others probe", "bring it up, or make the topology file agree with this host"})
	}
	for _, d := range host.Layout.Devices {
		if d.Port {
			results = append(results, checkOffloads(d.Name, host.Layout.MTU))
		}
	}
	if egress := host.Layout.Egress; !egress.Whole {
		host.Unseen = cmp.Or(host.Unseen, egress.Silent)
	}
	if host.Unseen != "" {
		results = append(results, Result{"unseen drops", Warn, host.Unseen + " can drop probes without a count, so findings list this host beside its link",
			"make sure that it passes the probe ports and ICMP time exceeded"})
	}
	if o.Topology != nil {
		results = append(results, checkRoutes(monitor, host.Layout.Present(addrs), o.Port, o.Topology))
	}
	return results
}

// checkRoutes looks for a route from each address, over its own interface, to every host that the topology joins it to.
func checkRoutes(monitor *hostnet.Monitor, addrs []netip.Addr, port uint16, t *topology.Topology) Result {
	const check, fix = "routes", "give each address a route to its peers over its own interface; a higher metric will do"
	peers := map[netip.Addr][]netip.Addr{}
	for id, d := range t.Devices {
		if !d.Host {
			continue
		}
		for _, peer := range t.Probed(topology.DeviceID(id)) {
			for _, src := range addrs {
				if src.Is4() == peer.Is4() && t.Stages(src, peer) != nil {
					peers[src] = append(peers[src], peer)
				}
			}
		}
	}
	monitor.SetTraffic(hostnet.Traffic{Peers: peers, Port: port})
	host, err := monitor.Read(false, nil, hostnet.NothingHeld)
	switch {
	case err != nil:
		return Result{check, Skipped, err.Error(), ""}
	case len(host.Wrong) > 0 && !routedApart(peers, host.Wrong):
		first := slices.MinFunc(slices.Collect(maps.Values(host.Wrong)), func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
		return Result{check, Fail, fmt.Sprintf("%v (%d pairs of addresses in all)", first, len(host.Wrong)), fix}
	case host.Gateway != "":
		return Result{check, Fail, host.Gateway, "correct that route, or check the cable"}
	}
	if len(host.Wrong) > 0 {
		return Result{check, OK, "each address reaches some of the peers, as on rails that are routed apart, and probes those at a higher rate", ""}
	}
	return Result{check, OK, "each address reaches its peers over its own interface", ""}
}

// routedApart reports whether every address has a route to some peer, and every peer a route from some address.
func routedApart(peers map[netip.Addr][]netip.Addr, wrong map[hostnet.Pair]error) bool {
	routed := map[netip.Addr]bool{}
	for src, all := range peers {
		for _, dst := range all {
			ok := wrong[hostnet.Pair{Src: src, Dst: dst}] == nil
			routed[src], routed[dst] = routed[src] || ok, routed[dst] || ok
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(routed)), false)
}

// checkName finds this host in the topology, and returns the addresses that it would probe from.
func checkName(o Options) (Result, []netip.Addr) {
	own, _ := hostnet.OwnAddresses() // checkInterfaces reports the error
	for _, addr := range own {
		if id, ok := o.Topology.Owner(addr); ok && o.Topology.Devices[id].Host {
			return Result{"topology", OK, "this host is " + o.Topology.Devices[id].Name, ""}, o.Topology.Probed(id)
		}
	}
	return Result{"topology", Fail, fmt.Sprintf("no host in it has one of the addresses %v", own), "add a row for this host"}, nil
}

func checkOffloads(name string, mtu int) Result {
	const check = "offloads"
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return Result{check, Skipped, err.Error(), ""}
	}
	defer tool.Close()
	features, err := tool.FeaturesWithState(name)
	if err != nil {
		return Result{check, Skipped, fmt.Sprintf("%s: %v", name, err), ""}
	}
	var off, fix []string
	// Each offload goes by any of several features.
	for _, names := range [][]string{{"tx-checksum-ip-generic", "tx-checksum-ipv4"}, {"tx-udp-segmentation"}, {"rx-gro"}} {
		if slices.ContainsFunc(names, func(f string) bool { return features[f].Active }) {
			continue
		}
		off = append(off, names[0])
		if i := slices.IndexFunc(names, func(f string) bool { return features[f].Available }); i >= 0 {
			fix = append(fix, names[i]+" on")
		}
	}
	r := Result{check, OK, fmt.Sprintf("%s (MTU %d) segments and merges trains", name, mtu), ""}
	if len(off) > 0 {
		r.Verdict, r.Detail = Warn, fmt.Sprintf("%s (MTU %d) works without %s: results are the same, but cost more CPU", name, mtu, strings.Join(off, ", "))
	}
	if len(fix) > 0 {
		r.Fix = "ethtool -K " + name + " " + strings.Join(fix, " ")
	}
	return r
}
