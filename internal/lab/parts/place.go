// Package parts joins the processes of a lab that runs on several machines.
//
// Every part reads the same scenario and plays its own share of it. What crosses between them is data:
// packets, clock readings, counts and the truth. Part 0, the judge, scores the run.
package parts

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const (
	// Judge is the part that keeps the lab's time, watches the collectors and scores the run.
	Judge = 0
	// DefaultPort is where a part listens if its address names no port.
	DefaultPort = "7090"
)

// Place says which part this is. The zero value is a whole lab.
type Place struct {
	Index int
	Peers []string // host:port of every part, this one included
}

// ParsePlace reads the values of --part and --peers.
func ParsePlace(part, peers string) (Place, error) {
	if part == "" && peers == "" {
		return Place{}, nil
	}
	first, second, _ := strings.Cut(part, "/")
	index, indexErr := strconv.Atoi(first)
	count, countErr := strconv.Atoi(second)
	if cmp.Or(indexErr, countErr) != nil || index < 0 || index >= count {
		return Place{}, fmt.Errorf("--part is %q; it must be I/N, where I is from 0 to N-1", part)
	}
	p := Place{Index: index}
	for peer := range strings.FieldsFuncSeq(peers, func(r rune) bool { return r == ',' || r == ' ' }) {
		if _, _, err := net.SplitHostPort(peer); err != nil {
			peer = net.JoinHostPort(strings.Trim(peer, "[]"), DefaultPort)
		}
		if slices.Contains(p.Peers, peer) {
			return Place{}, fmt.Errorf("--peers has %s twice; parts on one machine need a port each", peer)
		}
		p.Peers = append(p.Peers, peer)
	}
	if len(p.Peers) != count {
		return Place{}, fmt.Errorf("--peers has %d addresses; each of the %d parts needs one", len(p.Peers), count)
	}
	return p, nil
}

// Whole reports whether the lab has no other part.
func (p Place) Whole() bool { return len(p.Peers) <= 1 }

// others lists the other parts.
func (p Place) others() (others []int) {
	for i := range p.Peers {
		if i != p.Index {
			others = append(others, i)
		}
	}
	return others
}

// listenAddress is this part's port on every interface, since a machine may not hold the address that others know
// it by. A part with a loopback address stays on it.
func (p Place) listenAddress() string {
	host, port, _ := net.SplitHostPort(p.Peers[p.Index])
	if addr, _ := netip.ParseAddr(host); addr.IsLoopback() || host == "localhost" {
		return p.Peers[p.Index]
	}
	return ":" + port
}
