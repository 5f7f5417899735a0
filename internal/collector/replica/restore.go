package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"dropsight/internal/collector/store/kv"
)

// Restore fills an empty data directory from a backup: a copy of the state file, as kv.Tx.WriteTo writes it.
// The data then belongs to a new group, which nodes of the old one cannot join.
// Its members are the peers with which the node next starts. prepare may change the data first.
func Restore(dir string, backup io.Reader, formats Formats, prepare func(*kv.Tx) error) error {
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
	// Nodes that are restored from one backup agree on the new group's name.
	name := sha256.Sum256(fmt.Append(nil, m.Group, m.Applied))
	m.Group, m.Members = fmt.Sprintf("%x", name[:16]), members{}
	db, err := kv.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Update(m.write), db.Update(prepare), db.Close(), d.giveToOwner(path)); err != nil {
		return err
	}
	return kv.Rename(path, d.path(stateFile))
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
