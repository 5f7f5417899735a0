package linux

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/packet"
)

// A tracer is a packet that finds a five-tuple's route by taking it. Asking the kernel would not do:
// its lookups hash differently from its forwarding. Every link logs a tracer, no fault or counter
// sees it, and the last switch drops it. Its mark is the ECN code that no host sends.
const (
	tracerMark     = 3
	tracerPatience = 10 * time.Second
)

// Route returns the links that a UDP five-tuple crosses now. Of a host's several links,
// it takes the one that the five-tuple's last probes used.
func (f *linuxFabric) Route(t api.Tuple) (links []api.Link) {
	for _, link := range f.trace(t) {
		links = append(links, f.clos.API(link))
	}
	return links
}

func (f *linuxFabric) trace(t api.Tuple) []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	from, ok := f.clos.HostOf(t.Src)
	to, ok2 := f.clos.HostOf(t.Dst)
	if !ok || !ok2 || f.closed || f.nodes[from] == nil || f.nodes[from].routes[to] == nil {
		return nil
	}
	uplinks := f.nodes[from].routes[to]
	first := uplinks[max(0, slices.Index(uplinks, f.entries.link(t)))]
	err := f.nodes[from].send(packet.NewUDP(t, tracerMark, nil, 0), f.ifindex[first])
	var route []int
	if err == nil {
		route, err = f.follow(from, to)
	}
	if err != nil {
		f.fail(fmt.Errorf("trace %v: %w", t, err))
	}
	return route
}

func (n *node) send(p packet.Packet, ifindex int) error {
	fam := ipv4
	if p.IPv6 {
		fam = ipv6
	}
	to := &unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16(be16(fam.ethertype)), Ifindex: ifindex, Halen: uint8(len(portMAC))}
	copy(to.Addr[:], portMAC)
	return unix.Sendto(n.tracer, p.Frame[packet.OffloadLen:], 0, to)
}

// follow puts a tracer's links in order, as the switches report them.
func (f *linuxFabric) follow(at, host int) (route []int, err error) {
	leaves := map[int]int{} // by device
	for timeout := time.After(tracerPatience); at != host; {
		if link, ok := leaves[at]; ok {
			route, at = append(route, link), f.clos.Links[link].To
			continue
		}
		select {
		case link := <-f.traced:
			leaves[f.clos.Links[link].From] = link
		case <-timeout:
			return nil, errors.New("the tracer was lost")
		}
	}
	return route, nil
}

// Coverage traces the five-tuples that entered since the last call, over the routes in force now.
func (f *linuxFabric) Coverage() fabric.Coverage {
	seen := map[[2]int]map[int]bool{} // by pair of hosts: the paths
	for t := range f.entries.takeFresh() {
		from, _ := f.clos.HostOf(t.Src)
		to, ok := f.clos.HostOf(t.Dst)
		pair := [2]int{from, to}
		if !ok || seen[pair] != nil && len(seen[pair]) >= f.clos.Paths(from, to) {
			continue
		}
		route, path := f.trace(t), 0
		if route == nil {
			continue
		}
		for _, link := range route {
			path += f.clos.PathTerm(link)
		}
		if seen[pair] == nil {
			seen[pair] = map[int]bool{}
		}
		seen[pair][path] = true
		f.visits.Add(from, to, path)
	}
	return f.visits.Coverage()
}

// entries remembers the five-tuples of the probes that entered the fabric.
type entries struct {
	mu    sync.Mutex
	links map[api.Tuple]int
	fresh map[api.Tuple]bool
}

func (e *entries) add(t api.Tuple, link int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.links == nil {
		e.links = map[api.Tuple]int{}
	}
	if e.fresh == nil {
		e.fresh = map[api.Tuple]bool{}
	}
	e.links[t], e.fresh[t] = link, true
}

// link returns the host link that t last entered by, or 0.
func (e *entries) link(t api.Tuple) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.links[t]
}

func (e *entries) takeFresh() (fresh map[api.Tuple]bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	fresh, e.fresh = e.fresh, nil
	return fresh
}
