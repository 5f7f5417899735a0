package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"dropsight/internal/collector/store/kv"
	"dropsight/internal/dirlock"
)

// The files of a data directory.
const (
	stateFile     = "state.db"
	logFile       = "log.db"
	incomingFile  = "incoming.db" // a snapshot or a backup on its way to becoming stateFile
	corruptSuffix = ".corrupt"
)

// headroom is the free space that a node wants before it starts, so that a full disk does not make it come and go.
const headroom = 2 << 20

// disk is a locked data directory.
type disk struct {
	dir *os.File
}

func lockDisk(path string) (*disk, error) {
	dir, err := dirlock.Take(path, "collector")
	if err != nil {
		return nil, err
	}
	d := &disk{dir}
	_ = os.Remove(d.path(incomingFile))
	return d, nil
}

func (d *disk) unlock() { d.dir.Close() }

func (d *disk) path(name string) string { return filepath.Join(d.dir.Name(), name) }

func (d *disk) has(name string) bool {
	_, err := os.Stat(d.path(name))
	return err == nil
}

// setAside returns the path of a file that was found corrupt, or "".
func (d *disk) setAside() string {
	for _, name := range []string{stateFile + corruptSuffix, logFile + corruptSuffix} {
		if d.has(name) {
			return d.path(name)
		}
	}
	return ""
}

// files are a node's open files.
type files struct {
	state *kv.DB
	meta  meta
	log   *raftLog
}

func (d *disk) open(cfg Config) (_ *files, err error) {
	var space unix.Statfs_t
	if unix.Statfs(d.dir.Name(), &space) == nil && space.Blocks > 0 && space.Bavail*uint64(space.Bsize) < headroom {
		return nil, fmt.Errorf("%s: %w", d.dir.Name(), unix.ENOSPC)
	}
	state, err := d.openFile(stateFile, cfg, len(cfg.Peers) > 1)
	if err != nil {
		return nil, err
	}
	defer closeIfFailed(state, &err)
	m, err := viewMeta(state)
	if err != nil {
		return nil, err
	}
	if err := cfg.Formats.check(m.Format); err != nil && !m.blank() {
		return nil, fatalError{err}
	}
	logDB, err := d.openFile(logFile, cfg, len(cfg.Peers) > 1 || len(m.Members.Voters) > 1)
	if err != nil {
		return nil, err
	}
	defer closeIfFailed(logDB, &err)
	log, err := loadLog(logDB, m)
	if err != nil {
		return nil, err
	}
	if _, change := log.lastChange(); m.claim(cfg, change) {
		err = state.Update(m.write)
	}
	return &files{state, m, log}, err
}

func closeIfFailed(db *kv.DB, err *error) {
	if *err != nil {
		db.Close()
	}
}

func (f *files) close() {
	f.log.db.Close()
	f.state.Close()
}

// openFile replaces a corrupt file with an empty one, provided that other nodes have its contents.
func (d *disk) openFile(name string, cfg Config, replicated bool) (*kv.DB, error) {
	path := d.path(name)
	db, err := kv.Open(path)
	if !errors.Is(err, kv.ErrCorrupt) {
		return db, err
	}
	if !replicated {
		return nil, fatalError{fmt.Errorf("%w. No other node has a copy: restore a backup, or move the file away to go on without it", err)}
	}
	cfg.Log.Error("setting a corrupt file aside; the other nodes will supply what it held", "error", err, "as", path+corruptSuffix)
	if err := kv.Rename(path, path+corruptSuffix); err != nil {
		return nil, err
	}
	return kv.Open(path)
}

// claim makes a state file this node's, given the last change of members in its log. It reports whether m changed.
// A restored file gets its members here, and a lone node its new address. The file of a node that was removed
// from a group of two names one other node too, and must go on doing so.
func (m *meta) claim(cfg Config, last *raftpb.ConfChange) bool {
	all, owner := m.Members.all(), m.Owner
	if owner == "" && last.GetType() == raftpb.ConfChangeRemoveNode && string(last.Context) == cfg.Address {
		m.Owner = cfg.Address
	}
	moved := len(all) == 1 && len(cfg.Peers) == 1 && all[0] != cfg.Address && (m.Owner == "" || m.Owner == all[0])
	renamed := moved || len(all) == 0 && !m.blank()
	if renamed {
		m.Members = members{Voters: cfg.Peers}
	}
	if m.Members.has(cfg.Address) {
		m.Owner = cfg.Address
	}
	return renamed || m.Owner != owner
}

// HasState reports whether a node has run in a directory, or a backup was restored there.
func HasState(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, stateFile))
	return err == nil
}
