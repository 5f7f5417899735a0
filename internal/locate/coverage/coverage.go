// Package coverage says how well each link is watched, and when routes may have avoided it. It does no I/O.
//
// It reads the map once for each Read, and so adds nothing to the cost of a step.
package coverage

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

const (
	// A host that has told nothing for awayAfter neither sends nor hears. Heartbeats are up to 10 s apart.
	awayAfter = 15 * time.Second
	// startsWithin is how long after the first probes at a device those of its other links may begin.
	startsWithin = 10 * time.Second
)

// Table is what is known of the traffic.
type Table interface {
	row.Map
	// Load is as in row.Source.
	Load(topology.LinkID) float64
}

// Meter is not safe for concurrent use.
type Meter struct {
	fabric *route.Fabric
	table  Table
	began  api.Instant

	links []usage
	slots []row.Mapped // as they were last read
	// busySince is when probes began to pass each device, or 0 while none do.
	busySince []api.Instant
	racks     rackLosses
}

// New returns a Meter that knows of no traffic yet.
func New(f *route.Fabric, table Table) *Meter {
	return &Meter{
		fabric: f, table: table, links: newUsage(f),
		busySince: make([]api.Instant, len(f.Devices)), racks: newRackLosses(f),
	}
}

// Heartbeat takes in the large wheel's rates, and the surveys of an agent that maps nothing.
func (m *Meter) Heartbeat(hb *api.Heartbeat) {
	m.racks.hear(hb)
	for i := range hb.Surveys {
		m.survey(&hb.Surveys[i])
	}
}

// Read returns the fields of a Coverage that are about links and racks. Call it about once a second.
func (m *Meter) Read(now api.Instant) locate.Coverage {
	if m.began == 0 {
		m.began = now
	}
	c := locate.Coverage{
		Rates: m.readMap(now), Uses: make([]locate.Use, len(m.links)), Crossed: make([]api.Instant, len(m.links)),
	}
	m.noteBusy(c.Rates, now)
	for l := range topology.LinkID(len(m.links)) {
		u := &m.links[l]
		c.Lapses = u.appendLapses(c.Lapses, l, m.began, now)
		c.Uses[l], c.Crossed[l] = m.use(l, c.Rates[l], now), u.crossed
	}
	c.Racks, c.Loss = m.racks.read(now)
	return c
}

// readMap takes in the five-tuples' latest traces, and returns each link's probes/s.
func (m *Meter) readMap(now api.Instant) []float64 {
	rates, trains := make([]float64, len(m.links)), make([]float64, len(m.links))
	present := func(host topology.DeviceID) bool { return now.Sub(m.table.Told(host)) < awayAfter }
	m.slots = append(m.slots, make([]row.Mapped, max(m.table.Slots()-len(m.slots), 0))...)
	for slot := range int32(m.table.Slots()) {
		tuple, live := m.table.Mapped(slot)
		if !live || tuple.Rate == 0 || !present(tuple.Src) || !present(tuple.Dst) {
			continue
		}
		m.follow(&m.slots[slot], &tuple, now)
		for l, chance := range tuple.Path.Links {
			trains[l] += chance * float64(tuple.Rate)
			rates[l] += chance * float64(tuple.Rate*tuple.Probes)
		}
	}
	length := m.racks.trainLength(now)
	for l := range topology.LinkID(len(rates)) {
		// The large wheel's part is only an estimate, which lags when routes leave a link.
		if trains[l] > 0 || !m.links[l].left() {
			rates[l] += max(m.table.Load(l)-trains[l], 0) * length
		}
	}
	return rates
}

func (m *Meter) noteBusy(rates []float64, now api.Instant) {
	carries := func(l topology.LinkID) bool { return rates[l] > 0 }
	for d := range m.busySince {
		switch {
		case !slices.ContainsFunc(m.fabric.Devices[d].Out, carries):
			m.busySince[d] = 0
		case m.busySince[d] == 0:
			m.busySince[d] = now
		}
	}
}

// use calls a link bypassed if it carries nothing, and either five-tuples have left it or both of its devices pass
// others. That holds until it carries probes again, so a pause changes nothing.
func (m *Meter) use(l topology.LinkID, rate float64, now api.Instant) locate.Use {
	u, link := &m.links[l], &m.fabric.Links[l]
	from, to := m.busySince[link.From], m.busySince[link.To]
	starting := max(from, to) != 0 && now.Sub(max(from, to)) < startsWithin
	u.bypassed = rate == 0 && (u.bypassed || u.left() || min(from, to) != 0 && !starting)
	use := locate.Use{Shown: math.MaxInt64, Bypassed: u.bypassed, Awaited: rate == 0 && starting && !u.bypassed}
	if !u.forced() {
		use.Shown = u.lastShown(m.began)
	}
	return use
}
