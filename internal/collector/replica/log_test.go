package replica

import (
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"dropsight/internal/collector/store/kv"
)

func appendMessage(term, first, last uint64) []*raftpb.Message {
	m := &raftpb.Message{Term: &term, Vote: new(uint64(7)), Commit: new(first - 1)}
	for i := first; i <= last; i++ {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: &i, Data: []byte("x")})
	}
	return []*raftpb.Message{m}
}

func TestLogIsTrimmedOverwrittenAndMatchedToTheState(t *testing.T) {
	g := &group{TB: t}
	db, err := kv.Open(filepath.Join(t.TempDir(), logFile))
	g.must(err)
	defer db.Close()
	load := func(term, index uint64) *raftLog {
		l, err := loadLog(db, meta{Group: "g", Applied: position{term, index}})
		g.must(err)
		return l
	}
	const end = keepEntries + 5000
	l := load(1, 1)
	l.hold()
	g.must(l.save(appendMessage(2, 2, end-1), 3000))
	if first, _ := l.FirstIndex(); first != 2 {
		t.Errorf("around a snapshot the log starts at %d", first)
	}
	l.holds.Store(0)
	g.must(l.save(appendMessage(2, end, end), 3000))
	if first, _ := l.FirstIndex(); first != 3000 {
		t.Errorf("the log starts at %d, want the last applied entry", first)
	}
	g.must(l.save(appendMessage(3, end-10, end-5), 3000))

	if l = load(2, 3000); l.last() != (position{3, end - 5}) || l.hard.GetVote() != 7 || l.hard.GetCommit() != end-11 {
		t.Errorf("after a restart it ends at %v with %v", l.last(), l.hard)
	}
	// A snapshot whose last entry the log has in another term.
	if l = load(4, end-6); l.last() != (position{4, end - 6}) || l.hard.GetTerm() != 4 {
		t.Errorf("after a snapshot it ends at %v with %v", l.last(), l.hard)
	}
	g.must(l.save(appendMessage(4, end-5, end), 0))
	// A state file that is older than the log's start.
	if l = load(2, 100); l.last() != (position{2, 100}) || l.hard.GetCommit() != 100 || l.hard.GetVote() != 7 {
		t.Errorf("with an old state it ends at %v with %v", l.last(), l.hard)
	}
}

func TestAFullLogIsTrimmedInStrides(t *testing.T) {
	g := &group{TB: t}
	db, err := kv.Open(filepath.Join(t.TempDir(), logFile))
	g.must(err)
	defer db.Close()
	l, err := loadLog(db, meta{Group: "g", Applied: position{1, 1}})
	g.must(err)
	g.must(l.save(appendMessage(2, 2, keepEntries), 1))
	trims := 0
	for last := uint64(keepEntries); last < keepEntries+1000; last += 50 {
		first := l.first
		g.must(l.save(appendMessage(2, last+1, last+50), last))
		if l.first != first {
			trims++
		}
		if kept := len(l.sizes); kept > keepEntries || kept < keepEntries*97/100 {
			t.Fatalf("it keeps %d entries", kept)
		}
	}
	if trims > 4 {
		t.Errorf("%d of 20 commits trimmed the log", trims)
	}
}
