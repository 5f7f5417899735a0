package replica

import (
	"bytes"
	"io"
	"net/http"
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

// As behind an MTU black hole, only its small requests get through.
func TestALeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	old := g.leader()
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		if r.Header.Get(fromHeader) == old.address && r.ContentLength > 1400 {
			panic(http.ErrAbortHandler)
		}
	})
	term := old.leadership.Load()
	go func() { _, _ = term.Commit(t.Context(), bytes.Repeat([]byte("k"), 2000)) }()
	g.eventually("another leads", func() bool { n := g.leading(); return n != nil && n != old })
	g.write(1)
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
