package express

import (
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"sync/atomic"

	"dropsight/internal/lab/clos"
)

// Router is the switches' ECMP, on routes that do not move.
type Router interface {
	// Group returns the equal-cost links from a device towards a host.
	Group(device, host int) []int
	// Hash is the hash by which a device chooses from a group, modulo its size. It takes the addresses and ports
	// of a UDP packet, as they lie in its headers. It must be linear but for a constant, as a CRC is, and only that
	// constant may differ between devices of one tier that choose in the same direction.
	Hash(device int, group []int, flow *[FlowLen]byte) uint32
}

// FlowLen is the length of two IPv4 addresses and two ports.
const FlowLen = 12

// certain is a probability of 1.
const certainBits, certain = 31, 1 << certainBits

// The words of a host's record.
const (
	hostPort    = iota // its interface's index in the hub
	hostColumn         // in each switch's routes
	hostRack           // its column in each rack's distances
	hostToRacks        // its rack's distances: the number of switches on the way to each rack
	hostUplinks        // a group

	// From here on, and in a cache line of their own, it counts its frames that a forwarder has yet to finish.
	// Receivers with the same column modulo waitingCounts share a count.
	hostWaiting, waitingCounts = 16, 16
	hostWords                  = hostWaiting + waitingCounts
)

// The words of a group's record. A link follows for each member.
const groupSize, groupConstant, groupTerms, groupMembers = 0, 1, 2, 3

// The words of a link's record: a packet's chance to cross it unharmed, and the next switch's routes, or 0.
const linkSurvival, linkRoutes, linkWords = 0, 1, 2

// riskWord is at least the chance of harm on any path. It has the first cache line, so no record lies at 0.
const riskWord, firstRecord = 0, 16

// tables is the fabric as the kernel's program reads it. Records refer to each other by their first word's index.
type tables struct {
	words []uint32 // a power of two of them, so that the program can bound each index with a mask

	firstAddr, addrs uint32 // the range of the hosts' addresses
	hostAt           uint32 // has a host, or 0, for each of those
	links            uint32 // has each link's record, in order

	clos    *clos.Clos
	chances map[int]float64 // of harm, by link
}

func addrNumber(a netip.Addr) uint32 { return be.Uint32(a.AsSlice()) }

func newTables(c *clos.Clos, router Router, hosts []int) *tables {
	t := &tables{words: make([]uint32, firstRecord), clos: c, chances: map[int]float64{}}
	b := &builder{tables: t, router: router, groups: map[groupID]uint32{}, terms: map[int]uint32{}}
	t.links = t.reserve(linkWords * len(c.Links))
	b.addHosts(hosts)
	b.addRoutes(hosts)
	t.reserve(1<<bits.Len(uint(len(t.words))) - len(t.words))
	return t
}

func (t *tables) reserve(words int) (at uint32) {
	at = uint32(len(t.words))
	t.words = append(t.words, make([]uint32, words)...)
	return at
}

func (t *tables) link(link int) uint32 { return t.links + linkWords*uint32(link) }

// waiting returns the count that a frame with those addresses is in.
func (t *tables) waiting(addrs []byte) *uint32 {
	host := func(addr []byte) uint32 { return t.words[t.hostAt+be.Uint32(addr)-t.firstAddr] }
	return &t.words[host(addrs)+hostWaiting+t.words[host(addrs[4:])+hostColumn]%waitingCounts]
}

// setChance rounds towards harm. A path has at most one link from each tier in each direction.
func (t *tables) setChance(link int, chance float64) {
	if t.chances[link] = chance; chance == 0 {
		delete(t.chances, link)
	}
	var worst [2 * (clos.Core + 1)]float64
	for link, chance := range t.chances {
		s := stage(t.clos, link)
		worst[s] = max(worst[s], chance)
	}
	risk := 0.0
	for _, chance := range worst {
		risk += chance
	}
	scaled := func(chance float64) uint32 { return uint32(math.Ceil(min(chance, 1) * certain)) }
	atomic.StoreUint32(&t.words[riskWord], scaled(risk))
	atomic.StoreUint32(&t.words[t.link(link)+linkSurvival], certain-scaled(chance))
}

// stage numbers the tier that a link leaves, and its direction.
func stage(c *clos.Clos, link int) int { return 2*int(c.Devices[c.Links[link].From].Tier) + link%2 }

// builder fills tables in.
type builder struct {
	*tables
	router Router
	groups map[groupID]uint32
	terms  map[int]uint32 // by stage
}

type groupID struct{ firstMember, size int }

func (b *builder) addHosts(hosts []int) {
	c := b.clos
	var numbers []uint32
	inRack := map[int]int{} // one host of each
	for _, h := range hosts {
		numbers, inRack[c.Devices[h].Rack] = append(numbers, addrNumber(c.Devices[h].Addrs[0])), h
	}
	b.firstAddr = slices.Min(numbers)
	b.addrs = slices.Max(numbers) - b.firstAddr + 1
	b.hostAt = b.reserve(int(b.addrs))

	distances := b.reserve(c.Racks * c.Racks)
	for from, sender := range inRack {
		for to, receiver := range inRack {
			b.words[int(distances)+from*c.Racks+to] = b.switchesBetween(sender, receiver)
		}
	}
	for column, h := range hosts {
		rack, uplinks := uint32(c.Devices[h].Rack), b.group(h, c.Devices[h].Up)
		b.reserve(-len(b.words) & (waitingCounts - 1))
		at := b.reserve(hostWords)
		record := b.words[at:]
		record[hostPort], record[hostColumn], record[hostUplinks] = uint32(firstPort+h), uint32(column), uplinks
		record[hostRack], record[hostToRacks] = rack, distances+rack*uint32(c.Racks)
		b.words[b.hostAt+numbers[column]-b.firstAddr] = at
	}
}

// switchesBetween follows one path, since all between two racks are equally long.
func (b *builder) switchesBetween(from, to int) (switches uint32) {
	links := b.clos.Links
	for at := links[b.clos.Devices[from].Up[0]].To; at != to; at = links[b.router.Group(at, to)[0]].To {
		switches++
	}
	return switches
}

func (b *builder) addRoutes(hosts []int) {
	routes := make([]uint32, len(b.clos.Devices))
	for d, device := range b.clos.Devices {
		if device.Tier == clos.Host {
			continue
		}
		routes[d] = b.reserve(len(hosts))
		for column, h := range hosts {
			group := b.group(d, b.router.Group(d, h))
			b.words[int(routes[d])+column] = group
		}
	}
	for id, link := range b.clos.Links {
		b.words[b.link(id)+linkSurvival], b.words[b.link(id)+linkRoutes] = certain, routes[link.To]
	}
}

func (b *builder) group(device int, members []int) uint32 {
	id := groupID{members[0], len(members)}
	if b.groups[id] == 0 {
		terms, at := b.termsOf(device, members), b.reserve(groupMembers+len(members))
		record := b.words[at:]
		record[groupSize], record[groupTerms] = uint32(len(members)), terms
		record[groupConstant] = b.router.Hash(device, members, new([FlowLen]byte))
		for i, link := range members {
			record[groupMembers+i] = b.link(link)
		}
		b.groups[id] = at
	}
	return b.groups[id]
}

// termsOf returns what each value of each of a flow's bytes adds to a group's hash.
func (b *builder) termsOf(device int, members []int) uint32 {
	s := stage(b.clos, members[0])
	if b.terms[s] == 0 {
		b.terms[s] = b.reserve(FlowLen * 256)
		constant := b.router.Hash(device, members, new([FlowLen]byte))
		for i := range FlowLen * 256 {
			var flow [FlowLen]byte
			flow[i/256] = byte(i)
			b.words[int(b.terms[s])+i] = b.router.Hash(device, members, &flow) ^ constant
		}
	}
	return b.terms[s]
}
