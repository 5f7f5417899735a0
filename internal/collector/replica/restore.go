package replica

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"dropsight/internal/collector/store/kv"
)

// origin tells of one run of Restore.
type origin struct {
	Backup string `json:"backup"` // the same for all runs on one file
	Draw   string `json:"draw"`   // random
}

// Restore fills an empty data directory from a backup: a copy of the state file, as kv.Tx.WriteTo writes it.
// The data then belongs to a new group, which no node of an earlier one can join, even if that began with the same backup.
// Its members are the peers with which the node next starts. prepare may change the data first,
// and is told the name of the group that the backup is from.
func Restore(dir string, backup io.Reader, formats Formats, prepare func(tx *kv.Tx, from string) error) error {
	d, err := lockDisk(dir)
	if err != nil {
		return err
	}
	defer d.unlock()
	if d.has(stateFile) || d.has(logFile) {
		return fmt.Errorf("%s already holds a collector's data; restore into an empty directory", dir)
	}
	path := d.path(incomingFile)
	defer os.Remove(path)
	m, err := receiveState(path, backup, formats)
	if err != nil {
		return fmt.Errorf("not a sound backup: %w", err)
	}
	from := m.Group
	prepareData := func(tx *kv.Tx) error { return prepare(tx, from) }
	m.Restored = origin{Backup: nameOf(m.Group, m.Applied), Draw: rand.Text()}
	m.Group, m.Members = m.Restored.Draw, members{}
	db, err := kv.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Update(m.write), db.Update(prepareData), db.Close(), d.giveToOwner(path)); err != nil {
		return err
	}
	return kv.Rename(path, d.path(stateFile))
}

// misnamed ends a census that has found a restoredName.
type misnamed struct{ name string }

func (misnamed) Error() string { return "the backup was restored on other nodes too" }

// restoredName returns the name for a group in which one backup was restored on several nodes, or "" if this node's stands.
// The name depends on every restore's draw, so it is new. Only a node that has taken no entry since gives up its own.
func (c *census) restoredName() string {
	own := c.own.Meta
	if own.Restored == (origin{}) || c.own.Log != own.Applied {
		return ""
	}
	draws := []string{own.Restored.Draw}
	for _, address := range without(c.own.Peers, c.self) {
		switch a, answered := c.answers[address]; {
		case a.Meta.Restored.Backup == own.Restored.Backup:
			draws = append(draws, a.Meta.Restored.Draw)
		case !answered || !a.Meta.blank():
			return ""
		}
	}
	if draws = slices.Compact(slices.Sorted(slices.Values(draws))); len(draws) == 1 || nameOf(draws) == own.Group {
		return ""
	}
	return nameOf(draws)
}

func nameOf(parts ...any) string {
	sum := sha256.Sum256(fmt.Append(nil, parts...))
	return fmt.Sprintf("%x", sum[:16])
}

// giveToOwner lets the directory's owner use a file that root has made in it.
func (d *disk) giveToOwner(path string) error {
	info, err := d.dir.Stat()
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(owner.Uid), int(owner.Gid))
}
