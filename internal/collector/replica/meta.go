package replica

import (
	"hash/fnv"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

const metaKey = "#meta"

// position is a place in the log.
type position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func positionOf(e *raftpb.Entry) position { return position{e.GetTerm(), e.GetIndex()} }

// before orders logs by their last entries, as elections do.
func (p position) before(q position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// meta says what the state file holds. It changes in the same transaction as the state.
type meta struct {
	Format  int      `json:"format"`
	Group   string   `json:"group"` // random; empty on a blank disk
	Applied position `json:"applied"`
	Members members  `json:"members"`
	// Owner is the address under which the node with this file was last a member. Releases up to 0.3.0 leave it out.
	Owner string `json:"owner,omitempty"`
	// Restored is set from a restore until an entry is applied.
	Restored origin `json:"restored,omitzero"`
}

func (m meta) blank() bool { return m.Group == "" }

func readMeta(tx *kv.Tx) (m meta, err error) {
	if data := tx.Get(kv.Key(metaKey)); data != nil {
		err = api.Unmarshal(data, &m)
	}
	return m, err
}

func viewMeta(db *kv.DB) (m meta, err error) {
	err = db.View(func(tx *kv.Tx) error {
		m, err = readMeta(tx)
		return err
	})
	return m, err
}

func (m meta) write(tx *kv.Tx) error {
	data, err := api.Marshal(m)
	tx.Put(kv.Key(metaKey), data)
	return err
}

func (m meta) snapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &m.Applied.Index, Term: &m.Applied.Term,
		ConfState: &raftpb.ConfState{Voters: idsOf(m.Members.Voters), Learners: idsOf(m.Members.Learners)},
	}}
}

// members lists addresses. Its slices never change once made.
type members struct {
	Voters   []string `json:"voters"`
	Learners []string `json:"learners"` // added, and still catching up
}

func (m members) all() []string { return slices.Concat(m.Voters, m.Learners) }

func (m members) has(address string) bool { return slices.Contains(m.all(), address) }

func (m members) equal(n members) bool {
	return slices.Equal(m.Voters, n.Voters) && slices.Equal(m.Learners, n.Learners)
}

// with returns the members after a change.
func (m members) with(change raftpb.ConfChangeType, address string) members {
	m = members{without(m.Voters, address), without(m.Learners, address)}
	switch change {
	case raftpb.ConfChangeAddNode:
		m.Voters = append(m.Voters, address)
	case raftpb.ConfChangeAddLearnerNode:
		m.Learners = append(m.Learners, address)
	}
	return m
}

func without(addresses []string, address string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return a == address })
}

// idOf returns the Raft id of the node at an address. It avoids the ids that Raft reserves.
func idOf(address string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(address))
	return h.Sum64()>>1 | 1
}

func idsOf(addresses []string) (ids []uint64) {
	for _, address := range addresses {
		ids = append(ids, idOf(address))
	}
	return ids
}

// watched is the state file's meta, which goroutines can wait on.
type watched struct {
	mu      sync.Mutex
	meta    meta
	changed chan struct{}
}

func (w *watched) get() meta {
	m, _ := w.watch()
	return m
}

// watch also returns a channel that is closed at the next change.
func (w *watched) watch() (meta, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.meta, w.changed
}

func (w *watched) set(m meta) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed != nil {
		close(w.changed)
	}
	w.meta, w.changed = m, make(chan struct{})
}
