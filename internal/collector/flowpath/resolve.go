package flowpath

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// ErrNoSuchHost is for a name or an address that no host of the topology has.
var ErrNoSuchHost = errors.New("the topology has no host")

// Resolve reads a five-tuple whose ends are HOST:PORT. A name will do if only one of the host's addresses can be meant.
func Resolve(t *topology.Topology, proto, from, to string) (api.Tuple, error) {
	if proto != "tcp" && proto != "udp" {
		return api.Tuple{}, fmt.Errorf("the protocol must be tcp or udp, and not %.20q", proto)
	}
	sources, srcPort, err := readEnd(t, from)
	if err != nil {
		return api.Tuple{}, err
	}
	peers, dstPort, err := readEnd(t, to)
	if err != nil {
		return api.Tuple{}, err
	}
	var tuples []api.Tuple
	for _, src := range sources {
		for _, dst := range peers {
			if t.Network(src) == t.Network(dst) {
				tuples = append(tuples, api.Tuple{Proto: proto, Src: src, Dst: dst, SrcPort: srcPort, DstPort: dstPort})
			}
		}
	}
	switch {
	case len(tuples) == 0:
		return api.Tuple{}, errors.New("the two have no addresses of one family in one VRF")
	case t.Owners(tuples[0].Src)[0] == t.Owners(tuples[0].Dst)[0]:
		return api.Tuple{}, errors.New("both ends are on one host")
	case len(tuples) > 1:
		return api.Tuple{}, fmt.Errorf("give the addresses that the flow uses: one of %v, and one of %v", sources, peers)
	}
	return tuples[0], nil
}

func readEnd(t *topology.Topology, text string) ([]netip.Addr, uint16, error) {
	host, digits, err := net.SplitHostPort(text)
	port, badPort := strconv.ParseUint(digits, 10, 16)
	if err != nil || badPort != nil || port == 0 || host == "" {
		return nil, 0, fmt.Errorf("%.100q is not HOST:PORT, with a port from 1 to 65535 and any IPv6 address in brackets", text)
	}
	if d, ok := t.Named(host); ok && t.Devices[d].Host {
		return t.Devices[d].Addrs, uint16(port), nil
	}
	if a, err := netip.ParseAddr(host); err == nil {
		if d, ok := t.Owner(a); ok && t.Devices[d].Host {
			return []netip.Addr{a.Unmap()}, uint16(port), nil
		}
	}
	return nil, 0, fmt.Errorf("%w %.100q", ErrNoSuchHost, host)
}
