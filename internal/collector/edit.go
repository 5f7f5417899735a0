package collector

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/collector/fleet"
	"dropsight/internal/durable"
)

// offerMemo is what offerFile holds.
type offerMemo struct {
	fleet.Digests
	Edit edit `json:"edit,omitzero"` // the last of the topology file that the node has seen since that offer
}

func readMemo(dir string) (memo offerMemo, ok bool) {
	data, err := os.ReadFile(filepath.Join(dir, offerFile))
	if err != nil || json.Unmarshal(data, &memo) != nil {
		return offerMemo{}, false
	}
	return memo, true
}

func (m offerMemo) write(dir string) error {
	return durable.Replace(filepath.Join(dir, offerFile), func(f *os.File) error { return json.NewEncoder(f).Encode(m) })
}

// edit is one state of a file. Only its ctime shows when it was moved into place, but chmod and the like change that too.
// So the ctime that was first seen stands for as long as the rest is the same.
type edit struct {
	Inode   uint64 `json:"inode"`
	Size    int64  `json:"size"`
	Written int64  `json:"written"` // in Unix nanoseconds
	Changed int64  `json:"changed"` // likewise
	Touched int64  `json:"touched"` // the ctime at which Content was read
	Content string `json:"content"` // a digest, since a copy can keep the inode, size and mtime
}

// latest returns the file's last edit, which may be e. It is zero if the file cannot be seen.
func (e edit) latest(path string) edit {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return edit{}
	}
	now := e
	now.Inode, now.Size, now.Written = info.Ino, info.Size, info.Mtim.Nano()
	if now == e && e.Touched == info.Ctim.Nano() {
		return e
	}
	if info.Mode&unix.S_IFMT != unix.S_IFREG { // a pipe can be read only once
		now.Content = ""
	} else if data, err := os.ReadFile(path); err == nil {
		now.Content = fmt.Sprintf("%x", sha256.Sum256(data))
	}
	if now != e {
		now.Changed = info.Ctim.Nano()
	}
	now.Touched = info.Ctim.Nano()
	return now
}

func (e edit) time() time.Time {
	if e == (edit{}) {
		return time.Time{}
	}
	return time.Unix(0, e.Changed)
}

// LastChange returns when a file was last written or moved into place, or the zero time if that is not known. dir is the node's data directory.
func LastChange(dir, path string) time.Time {
	memo, _ := readMemo(dir)
	return memo.Edit.latest(path).time()
}

// watchEdit is LastChange for the node's topology file, and remembers a new edit.
func (c *Collector) watchEdit() time.Time {
	memo, ok := readMemo(c.cfg.Dir)
	e := memo.Edit.latest(c.cfg.TopologyFile)
	if ok && e != memo.Edit {
		memo.Edit = e
		_ = memo.write(c.cfg.Dir) // the next call tries again
	}
	return e.time()
}
