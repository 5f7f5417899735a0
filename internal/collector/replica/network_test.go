package replica

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

// A lost packet holds its connection up, here for longer than any election timeout.
func TestStalledConnectionsCauseNoElection(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	term := g.leader().leadership.Load()
	var requests atomic.Int64
	g.intercept(func(*testNode, http.ResponseWriter, *http.Request) {
		if requests.Add(1)%20 == 0 {
			time.Sleep(2*electionTicks*tick + 5*tick)
		}
	})
	for began := time.Now(); time.Since(began) < 4*time.Second; {
		g.write(1)
	}
	if term.ctx.Err() != nil {
		t.Error("the term ended")
	}
}

func TestEntriesTakeAsLongAsTheLinkNeeds(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("key")) && !clock.Sleep(r.Context(), 2*sendTimeout) {
			panic(http.ErrAbortHandler)
		}
	})
	g.write(1)
}

func TestProbesDoNotPileUpBehindASlowRequest(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	n := g.others(g.leader())[0]
	g.stop(n)
	g.write(1)
	key := []byte(g.ackedSoFar()[3])
	var stall sync.Once
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if copies := bytes.Count(body, key); copies > 1 {
			t.Errorf("a request holds an entry %d times", copies)
		} else if copies == 1 && n.node.Load() != nil {
			stall.Do(func() { time.Sleep(time.Second) })
		}
	})
	g.start(g.nodes, n)
	g.converge(n)
	time.Sleep(10 * tick)
}

func TestALongSnapshotEndsAndDoesNotGrowTheLeadersFile(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	leader := g.leader()
	n, state := g.others(leader)[0], leader.node.Load().current.Load().state
	// This takes more room than sockets hold, and leaves the state as it was.
	churn := func() int64 {
		for _, edit := range []func(*kv.Tx, []byte){func(tx *kv.Tx, key []byte) { tx.Put(key, make([]byte, 16<<10)) }, (*kv.Tx).Delete} {
			g.must(state.Update(func(tx *kv.Tx) error {
				for i := range uint64(1000) {
					edit(tx, kv.Key("z", i))
				}
				return nil
			}))
		}
		info, err := os.Stat(filepath.Join(leader.dir, stateFile))
		g.must(err)
		return info.Size()
	}
	before := churn()

	var snapshots atomic.Int64
	resume := make(chan struct{})
	g.intercept(func(_ *testNode, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pathSnapshot && snapshots.Add(1) == 1 {
			<-resume
			// The server's limit for a reply runs out during the transfer.
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
		}
	})
	g.stop(n)
	g.wipe(n)
	g.start(g.nodes, n)
	g.eventually("a snapshot is on its way", func() bool { return snapshots.Load() > 0 })
	if err := n.node.Load().View(holds(nil)); !errors.Is(err, errBehind) {
		t.Errorf("a node that is catching up can be read: %v", err)
	}
	churn()
	after := churn()
	close(resume)
	if g.converge(n); after > before*3/2 {
		t.Errorf("the leader's file grew from %d to %d bytes", before, after)
	}
	g.eventually("the leader counts on the node", func() bool { return len(g.leader().leadership.Load().successors()) == 2 })
	if snapshots.Load() > 1 {
		t.Errorf("it took %d snapshots", snapshots.Load())
	}
}

func TestALeaderThatCanMakeNoFileSendsItsOwn(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	leader := g.leader()
	// Its open files go on working, as they do on a disk without free inodes.
	g.must(os.Rename(leader.dir, leader.dir+".moved"))
	followers := g.others(leader)
	g.mute(followers[1]) // so that it cannot take over
	g.stop(followers[0])
	g.wipe(followers[0])
	g.start(g.nodes, followers[0])
	g.converge(followers[0])
}
