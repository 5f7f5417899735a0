package replica

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"dropsight/internal/known"
)

// retire stops a node in good order.
func (g *group) retire(n *testNode) {
	g.must(n.halt())
	n.halt = nil
	n.node.Store(nil)
}

func TestANodeRestartsWhileAsManyAsTheGroupSurvivesAreDown(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			g := running(t, size)
			up := g.nodes[size/2:]
			g.stop(g.nodes[:size/2]...)
			for _, n := range up {
				g.write(1)
				g.converge(up...)
				g.retire(n)
				g.start(g.nodes, n)
			}
			g.write(1)
			g.converge(up...)
		})
	}
}

func TestAWillCrossesASlowLink(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	n := g.nodes[1]
	g.stop(g.nodes[0])
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pathStanding || r.URL.Path == pathWill {
			time.Sleep(willHaste + 5*tick)
		}
	})
	g.retire(n)
	g.start(g.nodes, n)
	g.write(1)
}

func TestACrashedNodeRestartsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	crashed := g.nodes[1]
	g.stop(g.nodes[0], crashed)
	g.start(g.nodes, crashed)
	var failure error
	g.eventually("it follows a leader, or says why not", func() bool {
		_, failure = crashed.node.Load().Leader()
		return failure == nil || strings.Contains(failure.Error(), "until it hears from")
	})
	known.Expect(t, "crash-waits", "until it hears from "+regexp.QuoteMeta(g.nodes[0].address), failure)
}

// The write is on a and b. b is down, and a is back with an old disk and the will that it left with c.
func TestAWillBindsANodeWithAnOldDisk(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(g *group, a, b, c *testNode){
		"the will covers the write": func(g *group, a, b, c *testNode) {
			g.stop(b)
			g.intercept(onlyQuestions(c))
			c.cut.Store(false)
			g.retire(a)
		},
		"the will is from before": func(g *group, a, b, _ *testNode) { g.stop(a, b) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := running(t, 3)
			a, b, c := g.nodes[0], g.nodes[1], g.nodes[2]
			b.cut.Store(true) // so that c holds the will
			g.write(1)
			g.retire(a)
			rollBack := g.remember(a)
			g.start(g.nodes, a)
			g.write(1)
			b.cut.Store(false)
			g.converge(g.nodes...)
			c.cut.Store(true)
			g.write(3)
			stop(g, a, b, c)

			rollBack()
			c.cut.Store(false)
			g.mute(nil)
			g.start(g.nodes, a)
			for began := time.Now(); time.Since(began) < 5*electionTicks*tick; time.Sleep(tick) {
				if n := g.leading(); n != nil {
					t.Fatalf("%s leads without the write", n.address)
				}
			}
			g.start(g.nodes, b)
			g.converge(g.nodes...)
		})
	}
}

// onlyQuestions keeps entries from a node.
func onlyQuestions(n *testNode) hook {
	return func(to *testNode, _ http.ResponseWriter, r *http.Request) {
		if to == n && r.URL.Path == pathMessages {
			panic(http.ErrAbortHandler)
		}
	}
}

func TestAWillServesOneStart(t *testing.T) {
	left := func() *session {
		s := &session{estates: map[string]estate{}, heard: map[uint64]time.Time{}}
		if ticket, _ := s.readWill("a", "first"); !s.keepWill("a", will{Ticket: ticket, Applied: 5}) {
			t.Fatal("the will was refused")
		}
		return s
	}
	for name, c := range map[string]struct {
		meanwhile func(*session)
		given     bool
	}{
		"nothing":                  {func(*session) {}, true},
		"the same start asked":     {func(s *session) { s.readWill("a", "next") }, true},
		"another start asked":      {func(s *session) { s.readWill("a", "other") }, false},
		"an older release asked":   {func(s *session) { s.readWill("a", "") }, false},
		"it ran without asking":    {func(s *session) { s.heard[idOf("a")] = time.Now().Add(time.Minute) }, false},
		"the members have changed": {func(s *session) { s.change = 6 }, false},
	} {
		s := left()
		c.meanwhile(s)
		if _, w := s.readWill("a", "next"); w != nil != c.given {
			t.Errorf("%s: %v", name, w)
		}
	}
	s := left()
	ticket, _ := s.readWill("a", "next")
	if s.readWill("a", "later"); s.keepWill("a", will{Ticket: ticket}) {
		t.Error("a will was kept that came after the next start")
	}
}

func TestAQuestionThatComesLateVoidsNoWill(t *testing.T) {
	s := &session{estates: map[string]estate{}}
	ticket, _ := s.readWill("b", "stopping")
	s.readWill("b", "stopping")
	if !s.keepWill("b", will{Session: "stopping", Ticket: ticket}) {
		t.Fatal("the will is refused")
	}
	s.readWill("b", "stopping")
	if _, w := s.readWill("b", "next"); w == nil {
		t.Error("the next start does not get it")
	}
	if _, w := s.readWill("b", "later"); w != nil || s.keepWill("b", will{Session: "stopping", Ticket: ticket}) {
		t.Error("it serves a second start")
	}
}
