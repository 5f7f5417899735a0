package replica

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// messagesOf returns the Raft messages in a request, and leaves its body to be read again.
func messagesOf(r *http.Request) []*raftpb.Message {
	if r.URL.Path != pathMessages {
		return nil
	}
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	var envelope raftpb.Message
	_ = proto.Unmarshal(body, &envelope)
	return envelope.Responses
}

// As behind an MTU black hole, only small requests get from the leader's site, which holds a minority, to the other.
func TestALeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			g := running(t, size)
			old := g.leader()
			site := idsOf([]string{old.address, g.others(old)[0].address})[:size/2]
			near := func(address string) bool { return slices.Contains(site, idOf(address)) }
			g.intercept(func(to *testNode, _ http.ResponseWriter, r *http.Request) {
				if near(r.Header.Get(fromHeader)) && !near(to.address) && r.ContentLength > 1400 {
					panic(http.ErrAbortHandler)
				}
			})
			term := old.leadership.Load()
			go func() { _, _ = term.Commit(t.Context(), bytes.Repeat([]byte("k"), 2000)) }()
			g.eventually("a node of the other site leads", func() bool {
				return slices.ContainsFunc(g.nodes, func(n *testNode) bool {
					l := n.leadership.Load()
					return !near(n.address) && l != nil && l.ctx.Err() == nil
				})
			})
			g.write(1)
		})
	}
}

func TestALeaderThatCannotBeCalledNamesASuccessor(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	old := g.leader()
	var named atomic.Bool
	g.intercept(func(to *testNode, _ http.ResponseWriter, r *http.Request) {
		if to == old {
			panic(http.ErrAbortHandler)
		}
		for _, m := range messagesOf(r) {
			named.CompareAndSwap(false, m.GetType() == raftpb.MsgTimeoutNow)
		}
	})
	g.eventually("the followers are spared their timeout", named.Load)
	g.write(1)
}

// trickle is a body that takes a pause before every 2 KiB.
type trickle struct {
	io.ReadCloser
	pause time.Duration
}

func (t trickle) Read(b []byte) (int, error) {
	time.Sleep(t.pause)
	return t.ReadCloser.Read(b[:min(len(b), 2<<10)])
}

func TestAnEntryMayOutlastTheServersLimitsAndTheLeadersPatience(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	const size = 30 << 10
	g.intercept(func(_ *testNode, w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > size {
			control, limit := http.NewResponseController(w), time.Now().Add(time.Second)
			_, _ = control.SetReadDeadline(limit), control.SetWriteDeadline(limit)
			r.Body = trickle{r.Body, stallAfter / 10}
		}
	})
	if _, err := g.leader().leadership.Load().Commit(t.Context(), bytes.Repeat([]byte("k"), size)); err != nil {
		t.Fatal(err)
	}
}

func TestHeadway(t *testing.T) {
	for name, c := range map[string]struct {
		at   func(second int64) (uint64, *standing)
		want bool
	}{
		"silent":           {func(int64) (uint64, *standing) { return 1, nil }, false},
		"has the entries":  {func(int64) (uint64, *standing) { return 100, nil }, true},
		"saves older ones": {func(s int64) (uint64, *standing) { return uint64(s), nil }, true},
		"a slow link":      {func(s int64) (uint64, *standing) { return 1, &standing{Arrived: &s} }, true},
		"starts over":      {func(s int64) (uint64, *standing) { return 1, &standing{Arrived: new(s % 3)} }, false},
		"a slow disk":      {func(int64) (uint64, *standing) { return 1, &standing{Arrived: new(int64), Saving: time.Second} }, true},
		"a hung disk":      {func(int64) (uint64, *standing) { return 1, &standing{Arrived: new(int64), Saving: time.Minute} }, false},
		"an older release": {func(int64) (uint64, *standing) { return 1, &standing{} }, true},
	} {
		var h headway
		var got bool
		for second := range int64(20) {
			saved, answer := c.at(second)
			got = h.update(tracker.Progress{Match: saved}, answer, 100, time.Unix(second, 0))
		}
		if got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
