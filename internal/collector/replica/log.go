package replica

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"dropsight/internal/collector/store/kv"
)

const (
	hardStateKey = "hard"
	groupKey     = "group"
	entryTable   = "entry"
)

// Applied entries are kept within these limits, so that a node that was briefly away needs no snapshot.
// Around a snapshot only a stretched limit on memory applies, or under load the log would have moved on by the time it is installed.
const (
	stretch     = 8
	stretchFor  = time.Minute // after a snapshot, at least
	keepBytes   = 128 << 20
	keepEntries = 20_000
	entryBytes  = 200 // of memory, beside the data
	trimShare   = 64  // an overfull log gives up one in so many entries more than it must
)

// raftLog is the tail of the log. Raft reads it from memory; the file is read only at start.
type raftLog struct {
	*raft.MemoryStorage
	db    *kv.DB
	holds atomic.Int32 // of snapshots

	brimming atomic.Bool  // it is past even the stretched limit
	slowedBy atomic.Int64 // nanoseconds that tests add to each write

	// The rest belongs to whoever calls save.
	hard  *raftpb.HardState
	first uint64 // the index of sizes[0]
	sizes []int  // of the entries in the file
	bytes int    // their sum
}

// loadLog reads the log that goes with a state file. Entries that do not continue that state are dropped,
// as happens when a snapshot has replaced it or only one of the two files is old.
func loadLog(db *kv.DB, state meta) (*raftLog, error) {
	l := &raftLog{MemoryStorage: raft.NewMemoryStorage(), db: db, hard: &raftpb.HardState{}, first: state.Applied.Index + 1}
	var entries []*raftpb.Entry
	err := db.Update(func(tx *kv.Tx) (err error) {
		if entries, err = l.read(tx); err != nil {
			return err
		}
		if string(tx.Get(kv.Key(groupKey))) == state.Group && continues(entries, state.Applied) {
			return nil
		}
		for _, e := range entries {
			tx.Delete(kv.Key(entryTable, e.GetIndex()))
		}
		entries, l.hard.Commit = nil, nil
		tx.Put(kv.Key(groupKey), []byte(state.Group))
		return l.writeHardState(tx)
	})
	if err != nil || state.blank() {
		_ = l.SetHardState(l.hard) // cannot fail
		return l, err
	}

	base, last := state, state.Applied.Index
	if len(entries) > 0 {
		l.first, last = entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
		l.count(entries)
		if l.first <= state.Applied.Index {
			base.Applied = positionOf(entries[0])
		}
	}
	l.hard.Commit = new(min(max(l.hard.GetCommit(), state.Applied.Index), last))
	if l.hard.GetTerm() < state.Applied.Term {
		l.hard.Term, l.hard.Vote = &state.Applied.Term, nil
	}
	_ = l.SetHardState(l.hard)
	if err := l.ApplySnapshot(base.snapshot()); err != nil {
		return nil, err
	}
	return l, l.Append(entries)
}

func (l *raftLog) read(tx *kv.Tx) (entries []*raftpb.Entry, err error) {
	for _, data := range tx.Ascend(kv.Key(entryTable), kv.Key(entryTable)) {
		e := &raftpb.Entry{}
		if err := proto.Unmarshal(data, e); err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, proto.Unmarshal(tx.Get(kv.Key(hardStateKey)), l.hard)
}

// continues reports whether entries include the applied one or follow right after it.
func continues(entries []*raftpb.Entry, applied position) bool {
	if len(entries) == 0 {
		return false
	}
	first := positionOf(entries[0])
	if first.Index > applied.Index {
		return first.Index == applied.Index+1 && first.Term >= applied.Term
	}
	i := applied.Index - first.Index
	return i < uint64(len(entries)) && positionOf(entries[i]) == applied
}

// save carries out Raft's append messages with one commit, and trims entries that are not above applied.
func (l *raftLog) save(batch []*raftpb.Message, applied uint64) error {
	dirty := false
	for _, m := range batch {
		dirty = dirty || len(m.Entries) > 0
		if m.Term != nil {
			hard := &raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
			dirty = dirty || raft.MustSync(hard, l.hard, 0)
			l.hard = hard
		}
	}
	if !dirty {
		return nil
	}
	time.Sleep(time.Duration(l.slowedBy.Load()))
	err := l.db.Update(func(tx *kv.Tx) error {
		for _, m := range batch {
			if err := l.write(tx, m.Entries); err != nil {
				return err
			}
		}
		l.trim(tx, applied)
		return l.writeHardState(tx)
	})
	if err != nil {
		return err
	}
	l.brimming.Store(l.pastStretch())
	for _, m := range batch {
		if err := l.Append(m.Entries); err != nil {
			return err
		}
	}
	// Compacting copies what is left, so it is done in strides.
	if oldest, _ := l.FirstIndex(); l.first > oldest+uint64(len(l.sizes))/16 {
		return l.Compact(l.first - 1)
	}
	return nil
}

// trim removes the oldest entries of a log that is overfull, and then some more.
// The file rewrites the neighbours of whatever it removes, so one at a time would double what the log writes.
func (l *raftLog) trim(tx *kv.Tx, applied uint64) {
	if !l.overfull() {
		return
	}
	for spare := len(l.sizes) / trimShare; l.first < applied && len(l.sizes) > 1; {
		if !l.overfull() {
			if spare--; spare < 0 {
				return
			}
		}
		tx.Delete(kv.Key(entryTable, l.first))
		l.first, l.bytes, l.sizes = l.first+1, l.bytes-l.sizes[0], l.sizes[1:]
	}
}

// hold keeps more entries until release, and then for as long again, in which the receiver opens the file and catches up.
// Any goroutine may call it.
func (l *raftLog) hold() (release func()) {
	began := time.Now()
	l.holds.Add(1)
	return func() { time.AfterFunc(stretchFor+time.Since(began), func() { l.holds.Add(-1) }) }
}

func (l *raftLog) pastStretch() bool { return l.bytes+entryBytes*len(l.sizes) > stretch*keepBytes }

func (l *raftLog) overfull() bool {
	if l.holds.Load() > 0 {
		return l.pastStretch()
	}
	return l.bytes > keepBytes || len(l.sizes) > keepEntries
}

// write puts entries in place of any from the same index on.
func (l *raftLog) write(tx *kv.Tx, entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	keep := int(entries[0].GetIndex() - l.first)
	for i := keep; i < len(l.sizes); i++ {
		tx.Delete(kv.Key(entryTable, l.first+uint64(i)))
		l.bytes -= l.sizes[i]
	}
	l.sizes = l.sizes[:keep]
	l.count(entries)
	for _, e := range entries {
		data, err := proto.Marshal(e)
		if err != nil {
			return err
		}
		tx.Put(kv.Key(entryTable, e.GetIndex()), data)
	}
	return nil
}

func (l *raftLog) count(entries []*raftpb.Entry) {
	for _, e := range entries {
		l.sizes = append(l.sizes, len(e.Data))
		l.bytes += len(e.Data)
	}
}

func (l *raftLog) writeHardState(tx *kv.Tx) error {
	data, err := proto.Marshal(l.hard)
	tx.Put(kv.Key(hardStateKey), data)
	return err
}

// last is the position of the last saved entry.
func (l *raftLog) last() position {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return position{term, index}
}

// lastChange returns the last saved change of members and its index, or nil and 0.
func (l *raftLog) lastChange() (uint64, *raftpb.ConfChange) {
	first, _ := l.FirstIndex()
	entries, _ := l.Entries(first, l.last().Index+1, math.MaxUint64) // fails if there are none
	for _, e := range slices.Backward(entries) {
		if change := new(raftpb.ConfChange); e.GetType() == raftpb.EntryConfChange && proto.Unmarshal(e.Data, change) == nil {
			return e.GetIndex(), change
		}
	}
	return 0, nil
}

// storage is the log as Raft sees it. The state file is its snapshot.
type storage struct {
	*raftLog
	applied *watched
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard, _, err := s.raftLog.InitialState()
	return hard, s.applied.get().snapshot().Metadata.ConfState, err
}

func (s storage) Snapshot() (*raftpb.Snapshot, error) { return s.applied.get().snapshot(), nil }
