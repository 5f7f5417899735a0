package locate_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/locate"
	"dropsight/internal/locate/seam"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

const (
	seriesFaults = 24
	seriesHits   = 30
)

// A series is one brief fault after another, each on a new link, as played agents report them.
// Its leaders come and go at random, and are slow at times.
type series struct {
	*played.Fabric
	roster  api.Roster
	traffic *rand.Rand // the faults and the reports
	chaos   *rand.Rand // the leaders
	agents  map[topology.DeviceID]*playedAgent
	faults  []*seriesFault
	now     api.Instant
	// untallied says that hosts without harm have told nothing of their traffic, so a link may have its switch for a rival.
	untallied bool
	// counting says that agents give only their counters, as those of version 0.1 do.
	counting bool

	leader             *locate.Locator
	down               api.Instant // there is none until then
	busy               api.Instant // it takes no step until then
	chatter            uint64      // reports a second that hold no harm, and only take up numbers
	settled, inherited uint64      // a new one reads the reports after it
	learnt             []byte
	log                []*api.SavedReport
	findings           []api.Finding
	versions           []api.Finding
	story              strings.Builder
}

type playedAgent struct {
	*played.Agent
	name   string
	beat   api.Instant
	back   api.Instant // when it has found the leader
	unsent []api.Report
}

type seriesFault struct {
	link   topology.LinkID
	kind   api.Kind
	flips  []api.Flip
	anyBit bool // each packet has another one flipped
	from   api.Instant
	flows  []played.Flow
	// masked says that the flows which avoid the last minute's other faults have more than this link in common.
	masked bool
}

func newSeries(topo *topology.Topology, p *plan.Plan, seed uint64) *series {
	s := &series{
		Fabric: played.NewFabric(topo), roster: p.Roster(), agents: map[topology.DeviceID]*playedAgent{}, now: origin,
		traffic: rand.New(rand.NewPCG(seed, 0)), chaos: rand.New(rand.NewPCG(seed, 1)),
	}
	s.chatter = []uint64{1000, 10_000, 0}[seed%3]
	for _, host := range s.Hosts {
		a := &playedAgent{Agent: s.NewAgent(host, 1), name: s.Devices[host].Name, beat: origin.Add(within(s.traffic, sec))}
		a.Obey(&api.HeartbeatReply{Name: a.name, Now: origin, Roster: &s.roster, Assignment: new(p.Assignment(host))})
		s.agents[host] = a
	}
	for _, l := range s.traffic.Perm(len(s.Links)) {
		if link := topology.LinkID(l); !s.HostLink(link) && len(s.Twins(link)) == 1 && p.Load(link) > 0 && len(s.faults) < seriesFaults {
			s.draw(link)
		}
	}
	return s
}

func within(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(most)))
}

func (s *series) draw(link topology.LinkID) {
	n := len(s.faults)
	f := &seriesFault{link: link, kind: api.Loss, from: origin.Add(time.Duration(n+1) * 3 * sec)}
	if n%3 == 1 {
		f.kind, f.flips = api.Corruption, []api.Flip{{Layer: "payload", Offset: s.traffic.IntN(4), Bit: uint8(s.traffic.IntN(2)), Value: 1, Count: 1}}
		f.anyBit = n%4 == 0
	}
	crossings, clear := map[topology.LinkID]int{}, 0
	for len(f.flows) < seriesHits {
		from := s.Hosts[s.traffic.IntN(len(s.Hosts))]
		w := s.Flow(from, s.agents[from].Peer(s.traffic), s.traffic)
		if !slices.Contains(w.Links, link) {
			continue
		}
		f.flows = append(f.flows, w)
		if !slices.ContainsFunc(s.faults[max(0, n-20):], func(g *seriesFault) bool { return slices.Contains(w.Links, g.link) }) {
			clear++
			for _, l := range w.Links {
				crossings[l]++
			}
		}
	}
	f.masked = clear == 0
	for l, times := range crossings {
		f.masked = f.masked || l != link && times == clear
	}
	s.faults = append(s.faults, f)
}

// play runs the series, with a new leader about every so often.
func (s *series) play(every time.Duration) {
	s.run(s.faults[len(s.faults)-1].from.Add(5*sec), every)
	s.run(s.now.Add(15*sec), never)
}

const never = time.Duration(math.MaxInt64)

func (s *series) run(until api.Instant, every time.Duration) {
	const tick = 10 * ms
	for ; s.now < until; s.now = s.now.Add(tick) {
		if within(s.chaos, every) < tick {
			s.leader, s.down = nil, s.now.Add(200*ms+within(s.chaos, []time.Duration{sec, 4 * sec, 12 * sec}[s.chaos.IntN(3)]))
			for _, host := range s.Hosts {
				s.agents[host].back = s.down.Add(within(s.chaos, 600*ms))
			}
		}
		s.harm(tick)
		if s.leader == nil && s.now >= s.down {
			s.elect()
		}
		for _, host := range s.Hosts {
			if a := s.agents[host]; s.leader != nil && s.now >= a.back {
				s.deliver(a)
			}
		}
		if s.leader != nil && s.now >= s.busy {
			s.step()
		}
	}
}

// harm makes the reports that are due in the last tick.
func (s *series) harm(tick time.Duration) {
	for _, f := range s.faults {
		age := map[api.Kind]time.Duration{api.Loss: played.Grace, api.Corruption: 100 * ms}[f.kind]
		for i, w := range f.flows {
			if due := f.from.Add(time.Duration(i) * 2 * sec / seriesHits); due <= s.now && due > s.now.Add(-tick) {
				a := s.agents[w.To]
				hit := a.Hit(f.kind, w, due.Add(-age), s.traffic)
				hit.Wall, hit.Flips = wallAt(hit.At), f.flips
				if f.anyBit {
					hit.Flips = []api.Flip{{Layer: "payload", Offset: s.traffic.IntN(1000), Bit: uint8(s.traffic.IntN(8)), Count: 1}}
				}
				a.unsent = append(a.unsent, api.Report{Agent: a.name, At: s.now, Hits: []api.Hit{hit}})
				a.unsent[len(a.unsent)-1].Tallies = a.Tallies(hit.At, s.now, s.heard(a))
				if s.traffic.IntN(100) == 0 {
					a.back = max(a.back, s.now.Add(within(s.traffic, 3*sec)))
				}
			}
		}
	}
}

func wallAt(t api.Instant) time.Time { return time.Unix(0, 0).Add(t.Sub(origin)) }

// heard returns a moment before which all of an agent's hits are saved.
func (s *series) heard(a *playedAgent) api.Instant {
	until := s.now.Add(-played.Grace - 100*ms)
	for _, r := range a.unsent {
		until = min(until, r.Hits[0].At)
	}
	return until
}

func (s *series) deliver(a *playedAgent) {
	for _, r := range a.unsent {
		if s.counting {
			r.Tallies = nil
		}
		s.log = append(s.log, &api.SavedReport{Report: r, Seq: uint64(len(s.log)+1) + s.chatter*uint64(s.now.Sub(origin)/ms)/1000, Saved: s.now})
		s.leader.Report(s.log[len(s.log)-1])
	}
	if a.unsent = nil; s.now >= a.beat {
		hb := a.Heartbeat(s.now, s.heard(a), s.traffic)
		if s.counting {
			hb.Tallies = nil
		}
		s.leader.Heartbeat(a.name, hb, s.now)
		a.beat = s.now.Add(sec)
	}
}

func (s *series) elect() {
	s.leader = locate.New(s.Topology, locate.Options{}, slices.Clone(s.findings))
	s.inherited = s.settled
	s.leader.SetRoster(&s.roster)
	s.leader.Inherit(s.learnt)
	for _, a := range s.agents {
		if s.now > origin {
			s.leader.Expect(a.name)
		}
	}
	// A busy collector reminds its locator of less.
	for _, r := range s.log {
		last := s.log[len(s.log)-1]
		age := last.Saved.Sub(r.Saved)
		if age < seam.Replay && (r.Seq > s.settled || r.Seq+seam.ReplayReports > last.Seq || age < seam.ReplayLeast) {
			s.leader.Report(r)
		}
	}
	fmt.Fprintf(&s.story, "\n  %v new leader", s.now.Sub(origin))
}

func (s *series) step() {
	if s.busy = s.now.Add(50 * ms); s.chaos.IntN(100) == 0 {
		s.busy = s.now.Add(within(s.chaos, 2*sec))
	}
	for _, f := range s.leader.Step(s.now, wallAt(s.now)) {
		i := slices.IndexFunc(s.findings, func(g api.Finding) bool { return g.ID == f.ID })
		if i < 0 {
			i, s.findings = len(s.findings), append(s.findings, f)
		}
		if s.findings[i], s.settled = f, s.leader.Settled(s.inherited); f.Host == "" {
			s.versions = append(s.versions, f)
			fmt.Fprintf(&s.story, "\n  %v %s %s %s %s %v suspects=%d hits=%d, %v to %v", s.now.Sub(origin), f.ID, f.State, f.Severity, f.Kind,
				f.Link, len(f.Suspects), f.Hits, f.From.Sub(origin), f.Until.Sub(origin))
		}
	}
	if learnt := s.leader.Learnt(); learnt != nil {
		s.learnt, s.settled = learnt, s.leader.Settled(s.inherited)
	}
}

// wrong returns what is wrong with the findings. Each fault must have had one and only one, which ends with all of its hits.
func (s *series) wrong() (problems []string) {
	accounted := map[string]bool{}
	for _, fault := range s.faults {
		link := s.API(fault.link)
		fail := func(format string, args ...any) {
			problems = append(problems, fmt.Sprintf(format, args...)+fmt.Sprintf(": %s on %s at %v, masked %v", fault.kind, link, fault.from.Sub(origin), fault.masked))
		}
		var ids []string
		for _, v := range s.versions {
			same := v.Kind == fault.kind && (v.Link != nil && *v.Link == link || (fault.masked || s.untallied) && slices.Contains(v.Suspects, link) && v.Until > fault.from.Add(-played.Grace))
			if same && !slices.Contains(ids, v.ID) {
				ids, accounted[v.ID] = append(ids, v.ID), true
			}
		}
		if len(ids) != 1 {
			fail("%d findings %v", len(ids), ids)
			continue
		}
		switch f := s.findings[slices.IndexFunc(s.findings, func(f api.Finding) bool { return f.ID == ids[0] })]; {
		case f.State == api.Withdrawn || !slices.Contains(f.Links(), link) || f.Link == nil && !s.untallied:
			fail("given up %s", f.ID)
		case f.Severity != api.Critical:
			fail("not critical %s", f.ID)
		case f.Hits != seriesHits:
			fail("miscounted %s with %d hits", f.ID, f.Hits)
		}
	}
	for _, v := range s.versions {
		if !accounted[v.ID] {
			accounted[v.ID] = true
			problems = append(problems, fmt.Sprintf("needless %s %s, link %v", v.Kind, v.ID, v.Link))
		}
	}
	return problems
}

func seriesFabric(t *testing.T) (*topology.Topology, *plan.Plan) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{4, 4, 4}, {4, 4, 4}, {4, 4, 4}}}, ECMP: 8, AggUplinks: 3})
	p, err := plan.New(topo, plan.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return topo, p
}

// The agents are cut off throughout the faults, and are upgraded before they come back.
func TestASpoolWithoutTalliesShowsItsFaults(t *testing.T) {
	topo, p := seriesFabric(t)
	for seed := range uint64(4) {
		s := newSeries(topo, p, seed)
		s.faults, s.down, s.untallied = s.faults[:3], origin.Add(30*sec), true
		s.run(s.down, never)
		for _, host := range s.Hosts {
			a := s.agents[host]
			a.Agent = s.NewAgent(host, 2)
			a.Obey(&api.HeartbeatReply{Name: a.name, Now: s.now, Roster: &s.roster, Assignment: new(p.Assignment(host))})
			for i := range a.unsent {
				a.unsent[i].Tallies = nil
			}
			a.back = s.now.Add(within(s.chaos, sec))
		}
		s.run(s.now.Add(15*sec), never)
		if problems := s.wrong(); len(problems) > 0 {
			t.Errorf("seed %d:\n! %s%s", seed, strings.Join(problems, "\n! "), &s.story)
		}
	}
}

func TestAgentsWithoutTalliesGetALinkNamedAfterAFailover(t *testing.T) {
	topo, p := seriesFabric(t)
	for seed := range uint64(24) {
		s := newSeries(topo, p, seed)
		s.faults, s.counting = s.faults[3:4], true
		s.run(s.faults[0].from.Add(-sec), never)
		s.leader, s.down = nil, s.now.Add(2*sec+time.Duration(seed%8)*250*ms)
		s.run(s.now.Add(15*sec), never)
		if problems := s.wrong(); len(problems) > 0 {
			t.Errorf("seed %d:\n! %s%s", seed, strings.Join(problems, "\n! "), &s.story)
		}
	}
}

// The first fault's hits are neither the oldest that the new leader reads, nor the latest.
func TestOldHitsKeepNoFaultWaitingForANewLeader(t *testing.T) {
	topo, p := seriesFabric(t)
	s := newSeries(topo, p, 2)
	s.faults = []*seriesFault{s.faults[2], s.faults[8], s.faults[9]}
	s.run(origin.Add(5*sec), never)
	for i := range 30 {
		w := s.Flow(s.Hosts[i], s.Hosts[35-i], s.traffic)
		a := s.agents[w.To]
		hit := a.Hit(api.Loss, w, origin.Add(-time.Duration(i+10)*10*sec), s.traffic)
		hit.Wall, hit.Path = wallAt(hit.At), nil
		a.unsent = append(a.unsent, api.Report{Agent: a.name, At: s.now, Hits: []api.Hit{hit}})
	}
	s.run(origin.Add(7*sec), never)
	s.leader, s.down = nil, origin.Add(27*sec)
	s.run(s.down.Add(1800*ms), never)
	if link := s.API(s.faults[0].link); !slices.ContainsFunc(s.findings, func(f api.Finding) bool { return f.Link != nil && *f.Link == link }) {
		t.Errorf("%s is not named:%s", link, &s.story)
	}
}

func TestOneFindingForEachFaultWheneverTheLeaderChanges(t *testing.T) {
	topo, p := seriesFabric(t)
	seeds, _ := strconv.Atoi(os.Getenv("LOCATE_SEEDS"))
	for _, every := range []time.Duration{never, 10 * sec, 3 * sec} {
		for seed := range uint64(cmp.Or(seeds, 2)) {
			t.Run(fmt.Sprint(min(every, time.Hour), "/seed", seed), func(t *testing.T) {
				t.Parallel()
				s := newSeries(topo, p, seed)
				s.play(every)
				if problems := s.wrong(); len(problems) > 0 {
					t.Errorf("\n! %s%s", strings.Join(problems, "\n! "), &s.story)
				}
			})
		}
	}
}
