package replica

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/collector/store/kv"
)

// backUp returns a function that stops all nodes, empties the directories of some, and restores the data as it is now into theirs.
func (g *group) backUp() (restore func(emptied []*testNode, into ...*testNode)) {
	var backup bytes.Buffer
	g.must(g.leader().leadership.Load().Read(g.Context(), func(tx *kv.Tx) error { _, err := tx.WriteTo(&backup); return err }))
	held := len(g.ackedSoFar())
	return func(emptied []*testNode, into ...*testNode) {
		g.stop(g.nodes...)
		g.acked = g.acked[:held]
		for _, n := range emptied {
			g.wipe(n)
		}
		for _, n := range into {
			g.must(Restore(n.dir, bytes.NewReader(backup.Bytes()), Formats{1, 1}, func(*kv.Tx, string) error { return nil }))
		}
	}
}

// restoredTwice returns a group whose first node is left over from a first restore, with a later term and a longer log.
// The others are stopped, and the last holds a second restore of the same backup.
func restoredTwice(t *testing.T) (g *group, first, second []*testNode) {
	g = newGroup(t, 4)
	first, second = g.nodes[:3], g.nodes[1:]
	g.start(first, first...)
	g.write(1)
	restore := g.backUp()
	restore(first, first[0])
	g.start(first, first...)
	for range 3 {
		g.write(3)
		g.converge(first...)
		g.leader().leadership.Load().handOverToAny(t.Context())
	}
	g.write(1)
	g.converge(first...)
	restore(second, second[2])
	return g, first, second
}

func TestANodeOfAnEarlierRestoreOfTheSameBackupStaysOut(t *testing.T) {
	t.Parallel()
	g, first, second := restoredTwice(t)
	g.start(second, second...)
	g.write(1)
	g.converge(second...)
	g.start(first, first[0])
	g.waiting(first[0], "another group")
	g.write(1)
	g.converge(second...)
}

func TestBlankNodesJoinOnlyTheGroupOfTheirPeers(t *testing.T) {
	t.Parallel()
	g, first, second := restoredTwice(t)
	// The restored node answers the census, and loses every election.
	var requests atomic.Int32
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		for _, m := range messagesOf(r) {
			if m.GetFrom() == idOf(second[2].address) {
				panic(http.ErrAbortHandler)
			} else if m.GetType() == raftpb.MsgPreVote {
				requests.Add(1)
			}
		}
	})
	stray := g.config(first[0], first)
	stray.TrustDisk = true // as if it had run throughout
	g.launch(first[0], stray)
	g.start(second, second...)
	g.eventually("the node that was left over keeps asking for votes", func() bool {
		if leader, _ := first[0].node.Load().Leader(); leader != "" {
			t.Fatal("it leads")
		}
		return requests.Load() >= 10
	})
	g.mute(nil)
	g.write(1)
	g.converge(second...)
}

func TestABackupMayBeRestoredOnSeveralNodes(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	restore := g.backUp()
	for _, into := range [][]*testNode{g.nodes, g.nodes[1:]} {
		restore(g.nodes, into...)
		g.start(g.nodes, g.nodes...)
		g.write(1)
		g.converge(g.nodes...)
	}
}
