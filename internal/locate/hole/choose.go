package hole

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// A volley adds up to newLeads leads, and newRows other five-tuples. Of those, up to newSurveyed come from surveys.
	newLeads, leadsPerPair, newRows, newSurveyed = 16, 2, 192, 64
	// Once mostLost five-tuples are being repeated, only leads that nothing accounts for are added.
	mostLost = 320
	// An outage needs only mostRepeated of its own to show that it goes on.
	mostRepeated = 24
	// Linux answers one asker six times in a row, and hits need those answers too. All askers get fifty.
	answersPerAsker, answersPerVolley = 4, 16
	// Hops that are likely to follow from another's answer get only a part of that.
	sparePart = 0.4
)

// chooser picks the shots of one volley.
type chooser struct {
	*inquiry
	picked          []*row
	shots           []loop.Shot
	sends, receives map[topology.DeviceID]int
	asks            map[asking]float32     // expected answers
	dark            map[route.EndID]uint16 // by sender: the hops that are asked for its lost rows
	load            map[topology.DeviceID]float32
}

// choose returns the rows of the next volley, and their shots. The lost ones come first, so that a switch which
// answers a later trace of the same host would have answered theirs.
func (q *inquiry) choose(leads []Lead) ([]*row, []loop.Shot) {
	c := &chooser{
		inquiry: q, sends: map[topology.DeviceID]int{}, receives: map[topology.DeviceID]int{},
		asks: map[asking]float32{}, load: map[topology.DeviceID]float32{}, dark: map[route.EndID]uint16{},
	}
	var open []*row // lost, and not yet placed
	placed := map[*row]bool{}
	for _, o := range q.found {
		for _, r := range o.rows {
			placed[r] = o.decided()
		}
		if repeated := slices.DeleteFunc(slices.Clone(o.rows), func(r *row) bool { return r.spare }); len(repeated) > mostRepeated {
			for _, r := range repeated {
				r.spare = true
			}
			for _, r := range pool.Spread(repeated, mostRepeated) {
				r.spare = false
			}
			for _, r := range repeated {
				r.moot = r.spare && o.Grain == deduce.All && !r.Route.Traced() && r.Surveyed == nil && len(r.Mum) == 0
			}
		}
	}
	for _, r := range q.rows {
		switch {
		case r.lost == 0 || r.spare:
		case placed[r] && (r.lost > 2 || len(r.Route.Way.Links) < r.Route.Way.Switches):
			c.shoot(r, 0)
		case placed[r]: // it may yet be another outage's
			c.shoot(r, c.darkHops(r))
		default:
			open = append(open, r)
		}
	}
	open = c.shuffled(open)
	for _, r := range open {
		c.shoot(r, c.darkHops(r))
	}
	c.addEchoes(open)
	c.addReturns()
	c.addLeads(leads)
	c.addChecks()
	if len(open) > 0 && len(c.picked) < mostLost {
		most := len(c.picked) + newRows
		likes := c.evenly(open)
		c.addPairs()
		c.addSurveyed(likes)
		for i := 0; i < 2*newRows && len(c.picked) < most; i++ {
			c.addLike(likes[i%len(likes)])
		}
	}
	return c.picked, c.shots
}

// evenly returns some of the rows, as many of each outage as of any other, and of those that have none.
func (c *chooser) evenly(open []*row) (likes []*row) {
	byOutage := make([][]*row, len(c.found)+1)
	for _, r := range open {
		i := 1 + slices.IndexFunc(c.found, func(o *Outage) bool {
			return o.Grain != deduce.Tuple && (slices.Contains(o.rows, r) || !r.Lost && o.Takes(r.Route) >= route.Certain)
		})
		byOutage[i] = append(byOutage[i], r)
	}
	for i := range mostRepeated {
		for _, rows := range byOutage {
			if len(rows) > 0 {
				likes = append(likes, rows[i%len(rows)])
			}
		}
	}
	return likes
}

func (c *chooser) draw(n int) int {
	c.draws++
	return int(rotation.Mix(uint64(c.now)<<20^uint64(c.draws)) % uint64(n))
}

func (c *chooser) shuffled(rows []*row) []*row {
	for i := range rows {
		k := c.draw(i + 1)
		rows[i], rows[k] = rows[k], rows[i]
	}
	return rows
}

func (c *chooser) shoot(r *row, ask uint16) {
	c.sends[c.fabric.Ends[r.Route.Src].Host]++
	c.receives[c.fabric.Ends[r.Route.Dst].Host]++
	c.picked, c.shots = append(c.picked, r), append(c.shots, loop.Shot{Tuple: r.tuple, Route: r.Route, Ask: c.fabric.Asking(r.Route.Prior, ask)})
}

func (c *chooser) hasRoom(r route.Route) bool {
	return c.sends[c.fabric.Ends[r.Src].Host] < c.room(r.Src) && c.receives[c.fabric.Ends[r.Dst].Host] < c.room(r.Dst)
}

// newRow returns one for a five-tuple that has not been tried, if it keeps to one network and its hosts have room.
func (c *chooser) newRow(tuple api.Tuple) *row {
	t, ok := c.fabric.Trace(tuple, nil)
	if !ok || c.fabric.Network(tuple.Src) != c.fabric.Network(tuple.Dst) || c.tried[tuple] || !c.hasRoom(t.Route) {
		return nil
	}
	if slices.ContainsFunc(c.found, func(o *Outage) bool { return o.Takes(t.Route) >= route.Certain && o.decided() }) ||
		slices.ContainsFunc(c.outages, func(o *Outage) bool { return o.clouds(t.Route) }) {
		return nil
	}
	r := &row{Row: deduce.Row{Route: t.Route}, tuple: tuple, first: len(c.volleys)}
	c.tried[tuple], c.rows = true, append(c.rows, r)
	return r
}

// addLeads takes those that nothing accounts for, and at first any others too. Few are of one pair of hosts.
func (c *chooser) addLeads(leads []Lead) {
	most, pairs := len(c.picked)+newLeads, map[[2]route.EndID]int{}
	add := func(l Lead) {
		if pair := [2]route.EndID{l.Route.Src, l.Route.Dst}; len(c.picked) < most && pairs[pair] < leadsPerPair {
			if r := c.newRow(l.Tuple); r != nil {
				r.Reported, pairs[pair] = true, pairs[pair]+1
				c.shoot(r, 0)
			}
		}
	}
	known := c.found
	if len(c.volleys) == 0 {
		known = c.known
	}
	for _, l := range leads {
		if len(c.picked) < most && !accounted(known, l) {
			add(l)
		}
	}
	if len(c.volleys) == 0 {
		most += newLeads
		for _, l := range leads {
			add(l)
		}
	}
}

// addEchoes asks the switches in dispute again, on five-tuples that they have forwarded for the senders of lost rows.
// One that answers that, and not the lost row's trace just before it, has not seen that trace, or has no route for it.
func (c *chooser) addEchoes(open []*row) {
	disputed, asked := map[topology.DeviceID]bool{}, map[asking]bool{}
	for _, o := range c.found {
		for _, s := range append([]route.Site{o.Site}, o.Rivals...) {
			if s.Kind > route.Cable && !o.decided() {
				disputed[s.Device] = true
			}
		}
	}
	senders := map[route.EndID]bool{}
	for _, r := range open {
		senders[r.Route.Src] = true
	}
	for _, r := range c.rows {
		if r.lost > 0 || r.gone || !senders[r.Route.Src] || !r.Route.Traced() && len(r.Route.Way.Links) > 0 {
			continue
		}
		var ask uint16
		for place, at := range c.stops(r.Route) {
			if len(at) != 1 {
				continue
			}
			if a := (asking{c.fabric.Ends[r.Route.Src].Host, at[0].device}); disputed[a.of] && !asked[a] && c.dark[r.Route.Src]&(1<<place) != 0 {
				asked[a], ask = true, ask|c.ask(r, place, at, 1.25)
			}
		}
		if ask != 0 && c.hasRoom(r.Route) {
			c.shoot(&row{Row: deduce.Row{Route: r.Route}, tuple: r.tuple}, ask) // it is no evidence of its own
		}
	}
}

// addReturns crosses each link that seems dead the other way, and asks the switch there, whose answer may have to take the link.
func (c *chooser) addReturns() {
	const each = 3
	for _, o := range c.found {
		if o.Site.Kind != route.Link || o.Grain != deduce.All {
			continue
		}
		back := c.fabric.Links[o.Site.Link].Reverse
		paths := c.loop.Surveys.Across(back)
		for range min(each, len(paths)) {
			p := paths[c.draw(len(paths))]
			i := slices.IndexFunc(p.Route.Way.Links, func(x route.Crossing) bool { return x.Link == back })
			if i < 0 {
				continue
			}
			if r, place := c.newRow(p.Tuple), int(p.Route.Way.Links[i].Into); r != nil {
				r.Surveyed, r.surveyedAt = p.Route.Way, p.Trace.At
				c.shoot(r, c.ask(r, place, []stop{{device: c.fabric.Links[back].To, p: 1}}, 1))
			}
		}
	}
}

// addPairs takes the surveyed five-tuples of pairs of hosts that an outage seems to pick.
// Only such a pair's own paths tell where, and switches have few answers for its one sender.
func (c *chooser) addPairs() {
	const mostPairs = 8
	most, pairs := len(c.picked)+newSurveyed, map[deduce.Group]bool{}
	for _, o := range c.found {
		if o.Grain != deduce.Pair || o.decided() {
			continue
		}
		for _, like := range o.rows {
			pair := o.Grain.Of(c.fabric, like.Route)
			if pairs[pair] || len(pairs) == mostPairs {
				continue
			}
			pairs[pair] = true
			for _, x := range like.Route.Untraced().Way.Links {
				for _, p := range c.loop.Surveys.Across(x.Link) {
					if len(c.picked) >= most || o.Grain.Of(c.fabric, p.Route) != pair {
						continue
					}
					if r := c.newRow(p.Tuple); r != nil {
						r.Surveyed, r.surveyedAt = p.Route.Way, p.Trace.At
						c.shoot(r, 0)
					}
				}
			}
		}
	}
}

// addSurveyed takes five-tuples that surveys saw crossing the places where rows may have died. Unless routes have moved,
// one that is lost shows which of them it was.
func (c *chooser) addSurveyed(open []*row) {
	var links []topology.LinkID
	for _, o := range c.found {
		if !o.decided() {
			for _, s := range append([]route.Site{o.Site}, o.Rivals...) {
				links = append(links, c.fabric.Members(s)...)
			}
		}
	}
	for _, r := range c.strays {
		for i := 0; r.Surveyed != nil && i < len(r.Surveyed.Links); i++ {
			if x := r.Surveyed.Links[i]; int(x.Into) >= r.Reached {
				links = append(links, x.Link)
			}
		}
	}
	for _, r := range open[:min(len(open), newLeads)] {
		for _, x := range r.Route.Way.Links {
			if len(c.found) == 0 && int(x.Into) >= r.Reached {
				links = append(links, x.Link)
			}
		}
	}
	for i := 0; i < newSurveyed && len(links) > 0; i++ {
		like, paths := open[i%len(open)], c.loop.Surveys.Across(links[c.draw(len(links))])
		if len(paths) == 0 {
			continue
		}
		// Those that go where a lost row does test a route, and those from its sender show that switches answer it.
		p := paths[len(paths)-1-c.draw((len(paths)+1)/2)]
		for _, other := range paths {
			if !c.tried[other.Tuple] && [...]bool{false, other.Route.Dst == like.Route.Dst, other.Route.Src == like.Route.Src}[i%3] {
				p = other
			}
		}
		if r := c.newRow(p.Tuple); r != nil {
			r.Surveyed, r.surveyedAt = p.Route.Way, p.Trace.At
			c.shoot(r, c.tellingHops(r, p.Route, like))
		}
	}
}

// addLike draws a five-tuple that has something in common with a lost one.
func (c *chooser) addLike(like *row) {
	f := c.fabric
	src, dst := like.Route.Src, like.Route.Dst
	mate := func(end route.EndID) route.EndID {
		mates := f.Racks[f.Ends[end].Rack].Ends
		return mates[c.draw(len(mates))]
	}
	switch c.draw(12) {
	case 0:
		src = mate(src)
	case 1:
		dst = mate(dst)
	case 2:
		dst = mate(src)
	case 3:
		src = route.EndID(c.draw(len(f.Ends)))
	case 4:
		dst = route.EndID(c.draw(len(f.Ends)))
	case 5, 6:
		src, dst = dst, src
	}
	if r := c.drawRow(src, dst); r != nil {
		c.shoot(r, c.tellingHops(r, r.Route, like))
	}
}

// drawRow is as newRow, for a random five-tuple of two ends.
func (c *chooser) drawRow(src, dst route.EndID) *row {
	return c.newRow(c.loop.Ports.Slot(c.fabric.Ends[src].Addr, c.fabric.Ends[dst].Addr, uint32(c.draw(1<<30))).Tuple)
}

// A stop is a switch that a five-tuple may get to.
type stop struct {
	device topology.DeviceID
	p      float32
	links  int // by which it may come
}

// stops returns those of a route, by their place on the path.
func (c *chooser) stops(r route.Route) [][]stop {
	stops := make([][]stop, r.Way.Switches+1)
	for i, d := range c.fabric.Racks[r.Way.From].Switches {
		stops[0] = append(stops[0], stop{d, r.Way.First[i], 1})
	}
	for _, x := range r.Way.Links {
		at, d := &stops[x.Into], c.fabric.Links[x.Link].To
		i := slices.IndexFunc(*at, func(s stop) bool { return s.device == d })
		if i < 0 {
			i, *at = len(*at), append(*at, stop{device: d})
		}
		(*at)[i].p += x.P
		(*at)[i].links++
	}
	return stops[:min(r.Way.Switches, 16)]
}

// ask returns the bit for a hop, if the switches there can spare so large a part of their answers.
func (c *chooser) ask(r *row, place int, stops []stop, part float32) uint16 {
	host := c.fabric.Ends[r.Route.Src].Host
	var free float32
	for _, s := range stops {
		if a := (asking{host, s.device}); float32(c.answers[a])-float32(c.now.Sub(c.volleys[0].Began()).Seconds())+c.asks[a] < part*answersPerAsker && c.load[s.device] < part*answersPerVolley {
			free += s.p
		}
	}
	if free < 0.5 {
		return 0
	}
	for _, s := range stops {
		c.asks[asking{host, s.device}] += s.p
		c.load[s.device] += s.p
	}
	return 1 << place
}

// darkHops returns the hops to ask for a lost row: those beyond its last answer. The sender's own switch has the fewest
// answers to spare, so it is asked only if no other has answered.
func (c *chooser) darkHops(r *row) (ask uint16) {
	const tries = 4
	t, _ := c.fabric.Trace(r.tuple, &r.latest)
	stops, from := c.stops(r.Route), max(r.Reached, t.Reached)
	if from == 0 && r.lost == 1 && r.latest.Asked == 0 && len(stops) > 1 {
		from = 1
	}
	for place := from; place < len(stops) && (r.lost <= tries || place == from); place++ {
		// The first dark hop costs no answer, unless the row is not lost there after all.
		if place == from && r.lost > 1 && c.dark[r.Route.Src]&(1<<place) == 0 {
			ask |= 1 << place
		} else {
			ask |= c.ask(r, place, stops[place], 0.6)
		}
	}
	c.dark[r.Route.Src] |= ask
	return ask
}

// tellingHops returns the hops to ask for a new row, which is expected on a route: those that show its path,
// and the one at which a row like it went dark.
func (c *chooser) tellingHops(r *row, expected route.Route, like *row) (ask uint16) {
	possible, stops, widest := c.stops(r.Route), c.stops(expected), 0
	for place := range possible {
		if len(possible[place]) > len(possible[widest]) {
			widest = place
		}
	}
	part := float32(0.5)
	if r.Route.Dst == like.Route.Dst || r.Surveyed != nil { // only its like can clear a switch that picks hosts
		part = 1.25
	}
	for place, at := range possible {
		parallel := place > 0 && at[0].links > len(possible[place-1])
		switch dark := r.Route.Src == like.Route.Src && place == like.Reached && like.path != nil; {
		case place == widest && len(at) > 1, dark, parallel && c.fabric.ConfirmsHops():
			ask |= c.ask(r, place, stops[place], part)
		case len(at) > 1:
			ask |= c.ask(r, place, stops[place], sparePart)
		}
	}
	return ask
}
