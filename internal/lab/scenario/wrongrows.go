package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"dropsight/internal/lab/clos"
)

// sparePrefix begins the names of ports that only the file has.
const sparePrefix = "spare"

// A cable is its lower end and its upper end.
type cable [2]end

// A miswiring is the errors of a file as they are drawn.
type miswiring struct {
	*rand.Rand
	clos  *clos.Clos
	peers map[end]end  // as in wrongPeers, with ends that the fabric lacks
	used  map[int]bool // links that lead up, and have an error
	lost  map[int]int  // by device: the cables below it, or above it, that the file no longer gives it
}

// drawWrongPeers is wrongPeers for errors in a share of the cables, and at least one.
func drawWrongPeers(c *clos.Clos, share float64, seed uint64) (map[end]end, error) {
	const stream, mostTries = 0x77726f6e67, 10_000
	m := &miswiring{rand.New(rand.NewPCG(seed, stream)), c, map[end]end{}, map[int]bool{}, map[int]int{}}
	kinds := []func() int{m.moveHost, m.moveHost, m.omit, m.omit, m.swap, m.swap, m.invent}
	wanted := max(1, int(math.Round(share*float64(len(c.Links)/2))))
	for tries := 0; wanted > 0; tries++ {
		if tries == mostTries {
			return nil, errors.New("the fabric has too few cables for so many wrong rows")
		}
		wanted -= kinds[m.IntN(len(kinds))]()
	}
	return m.peers, nil
}

// pick returns a link that leads up from a device that fits, and has no error yet.
func (m *miswiring) pick(fits func(*clos.Device) bool) (int, bool) {
	var links []int
	for id := 0; id < len(m.clos.Links); id += 2 {
		if !m.used[id] && !m.clos.Serves(id) && fits(&m.clos.Devices[m.clos.Links[id].From]) {
			links = append(links, id)
		}
	}
	if len(links) == 0 {
		return 0, false
	}
	return links[m.IntN(len(links))], true
}

func isSwitch(d *clos.Device) bool { return d.Tier != clos.Host }

func (m *miswiring) cable(id int) cable {
	up, down := m.clos.Links[id], m.clos.Links[id^1]
	return cable{{m.clos.Devices[up.From].Name, up.Port}, {m.clos.Devices[up.To].Name, down.Port}}
}

func (m *miswiring) join(a, b end) { m.peers[a], m.peers[b] = b, a }

// sparePort returns a port that the device does not have.
func (m *miswiring) sparePort(device int) end {
	return end{m.clos.Devices[device].Name, fmt.Sprint(sparePrefix, len(m.peers))}
}

// canLose reports whether both ends of a link keep another cable on that side without it.
func (m *miswiring) canLose(id int) bool {
	l := m.clos.Links[id]
	lower, upper := &m.clos.Devices[l.From], &m.clos.Devices[l.To]
	return (lower.Tier == clos.Host || m.lost[l.From]+1 < len(lower.Up)) && m.lost[l.To]+1 < len(upper.Down)
}

func (m *miswiring) lose(id int) {
	m.used[id] = true
	m.lost[m.clos.Links[id].From]++
	m.lost[m.clos.Links[id].To]++
}

// Each of these draws an error, and returns how many cables it makes wrong. That is none if it does not fit.

func (m *miswiring) moveHost() int {
	id, ok := m.pick(func(d *clos.Device) bool { return d.Tier == clos.Host && len(d.Up) == 1 })
	if !ok || !m.canLose(id) {
		return 0
	}
	other, ok := m.pick(func(d *clos.Device) bool {
		return d.Tier == clos.Host && d.Rack != m.clos.Devices[m.clos.Links[id].From].Rack
	})
	if !ok {
		return 0
	}
	m.lose(id)
	m.peers[m.cable(id)[1]] = uncabled
	m.join(m.cable(id)[0], m.sparePort(m.clos.Links[other].To))
	return 1
}

func (m *miswiring) omit() int {
	id, ok := m.pick(isSwitch)
	if !ok || !m.canLose(id) {
		return 0
	}
	m.lose(id)
	left := []end{{}, uncabled}[m.IntN(2)] // the ports' addresses may stay
	m.peers[m.cable(id)[0]], m.peers[m.cable(id)[1]] = left, left
	return 1
}

func (m *miswiring) swap() int {
	one, ok := m.pick(func(*clos.Device) bool { return true })
	if !ok {
		return 0
	}
	other, _ := m.pick(func(d *clos.Device) bool { return d.Tier == m.clos.Devices[m.clos.Links[one].From].Tier })
	if one == other {
		return 0
	}
	m.used[one], m.used[other] = true, true
	m.join(m.cable(one)[0], m.cable(other)[1])
	m.join(m.cable(other)[0], m.cable(one)[1])
	return 2
}

func (m *miswiring) invent() int {
	one, ok := m.pick(isSwitch)
	if !ok {
		return 0
	}
	lower := m.clos.Links[one].From
	other, _ := m.pick(func(d *clos.Device) bool { return d.Tier == m.clos.Devices[lower].Tier })
	upper := m.clos.Links[other].To
	wrongAlready := func(id int) bool { return m.used[id] && m.clos.Links[id].To == upper }
	if slices.ContainsFunc(m.clos.Devices[lower].Up, wrongAlready) {
		return 0 // it would undo another error
	}
	m.join(m.sparePort(lower), m.sparePort(upper))
	return 1
}
