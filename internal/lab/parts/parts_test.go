package parts

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/must"
)

// loopback has a listener ready for each part.
type loopback map[string]net.Listener

func (l loopback) Listen(_, address string) (net.Listener, error) { return l[address], nil }
func (loopback) Dial(network, address string) (net.Conn, error)   { return net.Dial(network, address) }

func newLoopback(parts int) (network loopback, peers []string) {
	network = loopback{}
	for range parts {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		network[l.Addr().String()], peers = l, append(peers, l.Addr().String())
	}
	return network, peers
}

func joinAll(t *testing.T, parts int) ([]*Mesh, []context.Context) {
	network, peers := newLoopback(parts)
	meshes, contexts := make([]*Mesh, parts), make([]context.Context, parts)
	var joining sync.WaitGroup
	for i := range parts {
		joining.Go(func() {
			var err error
			if meshes[i], contexts[i], err = Join(t.Context(), network, Place{i, peers}, nil); err != nil {
				t.Error(err)
			}
		})
	}
	if joining.Wait(); t.Failed() {
		t.FailNow()
	}
	t.Cleanup(func() {
		for _, m := range meshes {
			m.Leave(nil)
		}
	})
	return meshes, contexts
}

func flushAll(ctx context.Context, meshes []*Mesh) {
	var flushing sync.WaitGroup
	for _, m := range meshes {
		flushing.Go(func() { m.Fabric.Flush(ctx) })
	}
	flushing.Wait()
}

func TestParsePlace(t *testing.T) {
	for args, want := range map[[2]string]string{
		{"", ""}:                     "{0 []}",
		{"1/3", "a,b:8,fd00::1"}:     "{1 [a:7090 b:8 [fd00::1]:7090]}",
		{"2/2", "a,b"}:               "from 0 to N-1",
		{"", "a,b"}:                  "must be I/N",
		{"0/3", "a,b"}:               "has 2 addresses",
		{"0/2", "127.0.0.1,a:1,a:1"}: "twice",
	} {
		place, err := ParsePlace(args[0], args[1])
		if got := fmt.Sprint(place, err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s; want %s", args, got, want)
		}
	}
}

func TestALargeLabGivesCollectorsMachinesOfTheirOwnAndKeepsRacksWhole(t *testing.T) {
	pod := slices.Repeat([]int{20, 32, 16, 28}, 7)
	c := must.Get(clos.New(clos.Spec{Hosts: [][][]int{{pod, pod, pod}, {pod, pod}}, ECMP: 16}))
	layout, agents := NewLayout(c, 3, 32), make([]int, 32)
	for _, d := range c.Agents {
		agents[layout.Devices[d]]++
		if tor := c.Links[c.Devices[d].Up[0]].To; layout.Devices[tor] != layout.Devices[d] {
			t.Fatalf("%s is not in its rack's part", c.Devices[d].Name)
		}
	}
	agents[Judge] += len(c.Agents) / fleetPerJudge
	if !slices.Equal(layout.Collectors, []int{31, 30, 29}) || slices.Max(agents[29:]) > 0 ||
		slices.Max(agents[:29])-slices.Min(agents[:29]) > 16 {
		t.Errorf("the collectors are in %v, and the parts have %v agents", layout.Collectors, agents)
	}
}

func TestTheClockFollowsTheJudgesQuickestAnswer(t *testing.T) {
	const ahead = 3 * time.Hour
	c := newClock()
	for i := range readings {
		asked, wayBack := c.began.Add(time.Duration(i)*time.Second), 80*time.Millisecond
		if i == 5 {
			wayBack = time.Millisecond
		}
		read := asked.Add(time.Millisecond)
		c.learn(asked, read.Add(wayBack), read.Round(0).Add(ahead))
	}
	now := time.Now()
	if got := c.Lab(c.began).Sub(c.began.Round(0)); got != ahead || !c.Local(c.Lab(now)).Equal(now) {
		t.Errorf("the lab's time is %s ahead; want %s", got, ahead)
	}
	if behind := c.Behind().Round(time.Minute); behind != ahead || c.Doubt() != time.Millisecond {
		t.Errorf("the machine is %s behind, give or take %s", behind, c.Doubt())
	}
}

func TestATunnelDeliversInOrderOrCountsTheLoss(t *testing.T) {
	const messages = 96 // of 1 MiB, which is more than the queue and a write hold
	meshes, _ := joinAll(t, 3)
	for i := range byte(messages) {
		meshes[1].Fabric.Send(2, append([]byte{i}, make([]byte, 1<<20)...))
	}
	var arrived []byte
	for _, m := range meshes {
		m.Fabric.Receive(func(_ int, message []byte) { arrived = append(arrived, message[0]) })
	}
	flushAll(t.Context(), meshes)
	drops, _ := meshes[1].Fabric.Trouble()
	lost := int(drops["the tunnel from part 1 to part 2"])
	if lost == 0 || lost+len(arrived) != messages || !slices.IsSorted(arrived) {
		t.Errorf("%v arrived, and the drops are %v", arrived, drops)
	}
}

func TestALateOrBrokenTunnelCountsAsLoss(t *testing.T) {
	meshes, _ := joinAll(t, 3)
	meshes[1].Fabric.Send(0, []byte("late"))
	meshes[2].Fabric.pipes[0].conn.Close()
	time.Sleep(tooLate + heldUp)
	for _, m := range meshes {
		m.Fabric.Receive(func(int, []byte) {})
	}
	flushAll(t.Context(), meshes)
	drops, stalls := meshes[0].Fabric.Trouble()
	late, broken := drops["the tunnel from part 1 to part 0, which was late"], drops["the tunnel from part 2 to part 0"]
	if late != 1 || broken != 1 || len(stalls) != 1 {
		t.Errorf("the drops are %v, and the stalls %v", drops, stalls)
	}
}

func TestAPartThatLeavesEndsTheOthersWithItsReason(t *testing.T) {
	meshes, contexts := joinAll(t, 2)
	Tell(meshes[1], "count", 7)
	meshes[1].Leave(errors.New("no loop device"))
	if counts, err := Gather(contexts[0], meshes[0], "count", 0); !slices.Equal(counts, []int{7}) {
		t.Errorf("what it said before arrived as %v, %v", counts, err)
	}
	if err := Meet(contexts[0], meshes[0], "built"); !strings.Contains(fmt.Sprint(err), "left: no loop device") {
		t.Errorf("the judge ended with %v", err)
	}
}

func TestAPartOfAnotherLabIsRefused(t *testing.T) {
	network, peers := newLoopback(2)
	go func() { _, _, _ = Join(t.Context(), network, Place{0, peers}, []byte("one")) }() // it waits for a right one
	if _, _, err := Join(t.Context(), network, Place{1, peers}, []byte("another")); !errors.Is(err, errOtherLab) {
		t.Errorf("got %v", err)
	}
}
