package replica

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// The model follows one write. Node 0 leads term 1 and has made it; the others may confirm it at any time.
// It uses the real census and promise. All later terms are one, since only the step from the first matters.

// modelNode is a node as bits.
type modelNode uint16

const (
	hasWrite   modelNode = 1 << iota
	isBlank              // its disk is empty
	isHarmed             // its disk was rolled back or wiped, and has yet to catch up
	confirmed            // the leader holds its confirmation, and never forgets it
	settled              // it has its promise
	owesWrite            // its promise reaches the write
	movedOn              // to a later term
	savedLater           // that term is on its disk; a fence alone may never get there
)

func (n modelNode) is(what modelNode) bool { return n&what != 0 }

func modelLog(n, what modelNode) position {
	switch {
	case n.is(what):
		return position{1, 2}
	case what == hasWrite && n.is(isBlank):
		return position{}
	}
	return position{1, 1}
}

func (n modelNode) log() position { return modelLog(n, hasWrite) }

func (n modelNode) promise() *promise {
	if !n.is(settled) {
		return nil
	}
	return &promise{Log: modelLog(n, owesWrite)}
}

type world struct {
	size         int
	nodes        [5]modelNode
	restarted    bool // the leader, which then counts no more confirmations
	acknowledged bool
	overtaken    bool // a node without the write has been elected
}

func (w world) count(what modelNode) (n int) {
	for _, node := range w.nodes {
		if node.is(what) {
			n++
		}
	}
	return n
}

func (w world) with(i int, set, clear modelNode) world {
	w.nodes[i] = w.nodes[i]&^clear | set
	return w
}

var modelNames = []string{"a", "b", "c", "d", "e"}

// inquiry is all that a census depends on.
type inquiry struct {
	size   int
	own    modelNode
	others [4]modelNode // 0 for one that is absent
}

// verdict is what an inquiry comes to.
type verdict struct {
	own    modelNode // the bits that the node gains; none if it must wait
	fenced bool
}

func (n modelNode) standing(size int) standing {
	s := standing{Term: 1, Log: n.log(), Peers: modelNames[:size], Witness: n.promise().keptBy(n.log())}
	if n.is(movedOn) {
		s.Term = 2
	}
	if !n.is(isBlank) {
		s.Meta = meta{Group: "g", Applied: position{1, 1}, Members: members{Voters: s.Peers}}
	}
	return s
}

func (in inquiry) verdict() (v verdict) {
	take := func(q question) (*census, error) {
		c := &census{self: modelNames[0], own: in.own.standing(in.size), answers: map[string]standing{}}
		v.fenced = q.Fence > 1
		for _, n := range in.others {
			if n != 0 {
				a := n.standing(in.size)
				a.Term = max(a.Term, q.Fence)
				c.answers[modelNames[1+len(c.answers)]] = a
			}
		}
		return c, nil
	}
	c, _ := take(question{})
	if !c.enough() || in.own.is(settled) && !c.complete() {
		return v
	}
	p, _ := c.secure(take)
	if v.own = settled; p.Term > 1 {
		v.own |= movedOn
	}
	if p.Log.Index == 2 {
		v.own |= owesWrite
	}
	return v
}

// verdicts spares the search most of its time.
var verdicts = map[inquiry]verdict{}

// rejoin has node i ask the others, of which those in a set answer.
func (w world) rejoin(i int, present uint) (world, bool) {
	in, answers := inquiry{size: w.size, own: w.nodes[i] &^ (isHarmed | confirmed | savedLater)}, 0
	for j := range w.size {
		if present>>j&1 == 1 {
			in.others[answers] = w.nodes[j]&^(isHarmed|savedLater) | confirmed // never 0
			answers++
		}
	}
	v, known := verdicts[in]
	if !known {
		v = in.verdict()
		verdicts[in] = v
	}
	for j := range w.size {
		if v.fenced && present>>j&1 == 1 {
			w.nodes[j] |= movedOn
		}
	}
	return w.with(i, v.own, owesWrite), v.own != 0
}

// elect has node i ask a set of nodes, itself among them, for their votes.
func (w world) elect(i int, voters uint) (world, bool) {
	last := w.nodes[i].log()
	for j := range w.size {
		if voters>>j&1 == 1 {
			if last.before(w.nodes[j].log()) || !w.nodes[j].promise().allowsVote(2, last) {
				return w, false
			}
			w.nodes[j] |= movedOn | savedLater
		}
	}
	w.overtaken = w.overtaken || !w.nodes[i].is(hasWrite)
	return w, true
}

// normalize makes worlds equal that differ only in which node plays a part, or in what no longer matters.
func (w *world) normalize() {
	if w.acknowledged = w.acknowledged || w.count(confirmed) > w.size/2; !w.restarted && !w.acknowledged {
		slices.Sort(w.nodes[1:w.size])
		return
	}
	w.restarted = true // further confirmations change nothing
	for i := range w.size {
		w.nodes[i] &^= confirmed
	}
	slices.Sort(w.nodes[:w.size])
}

// steps yields all that can happen next. A node is absent by being left out of a step.
func (w world) steps(next func(world)) {
	for i, n := range w.nodes[:w.size] {
		down := w.with(i, 0, settled|owesWrite)
		down.restarted = w.restarted || i == 0
		if next(down); !n.is(savedLater) {
			next(down.with(i, 0, movedOn))
		}
		if n.is(isHarmed) || w.count(isHarmed) < w.size/2 {
			next(down.with(i, isHarmed, movedOn|savedLater))
			next(down.with(i, isHarmed, hasWrite|movedOn|savedLater))
			next(down.with(i, isHarmed|isBlank, hasWrite|movedOn|savedLater))
		}
		if n.promise().keptBy(n.log()) {
			healed := w.with(i, 0, isHarmed)
			if n.is(movedOn) {
				healed.nodes[i] |= savedLater
			}
			next(healed)
		}
		next(w.with(i, 0, isBlank)) // a snapshot from before the write
		if n.is(settled) && !n.is(movedOn) && !w.restarted {
			next(w.with(i, hasWrite|confirmed, isBlank))
		}
		if w.acknowledged {
			next(w.with(i, hasWrite, isBlank)) // from a later leader
		}
		for set := range uint(1) << w.size {
			after, ok := w, false
			if set>>i&1 == 0 && !n.promise().keptBy(n.log()) {
				after, ok = w.rejoin(i, set)
			} else if set>>i&1 == 1 && bits.OnesCount(set) == w.size/2+1 {
				after, ok = w.elect(i, set)
			}
			if ok {
				next(after)
			}
		}
	}
}

// recovers reports whether a leader is elected once all nodes are up and in touch.
func (w world) recovers() bool {
	all := uint(1)<<w.size - 1
	for i := range w.size {
		w, _ = w.rejoin(i, all&^(1<<i)) // all answer, which is always enough
	}
	return slices.ContainsFunc([]int{0, 1, 2, 3, 4}[:w.size], func(i int) bool {
		_, ok := w.elect(i, all)
		return ok
	})
}

func TestNoOrderOfRestartsAndOldDisksLosesAWrite(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		first := world{size: size}
		for i := range size {
			first.nodes[i] = settled
		}
		first.nodes[0] |= hasWrite | confirmed
		from, queue := map[world]world{first: first}, []world{first}
		for ; len(queue) > 0; queue = queue[1:] {
			w := queue[0]
			if lost := w.acknowledged && w.overtaken; lost || !w.recovers() {
				path := ""
				for ; w != first; w = from[w] {
					path = fmt.Sprintf("\n%08b", w.nodes[:size]) + path
				}
				t.Fatalf("of %d nodes; the write is lost: %t; after:%s", size, lost, path)
			}
			w.steps(func(next world) {
				next.normalize()
				if _, seen := from[next]; !seen {
					from[next], queue = w, append(queue, next)
				}
			})
		}
		t.Logf("%d nodes: %d states", size, len(from))
	}
}
