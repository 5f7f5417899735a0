package cluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"dropsight/internal/lab/sandbox"
)

// Undo ends a fault. Faults may overlap, on one node too.
type Undo = func() error

// Kill ends the node with SIGKILL. Undo starts it again.
func (n *Node) Kill() (Undo, error) { return n.offline(func() error { return nil }) }

// Pause freezes the node.
func (n *Node) Pause() (Undo, error) {
	resume := n.Service.Pause()
	return func() error { resume(); return nil }, nil
}

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() (Undo, error) {
	return n.offline(func() error { return os.RemoveAll(n.data) })
}

// Save copies the node's disk for Rollback, freezing the node meanwhile.
func (n *Node) Save() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.Service.Pause()()
	return replaceDir(n.saved, n.data)
}

// Rollback kills the node and restores the copy that Save last took.
func (n *Node) Rollback() (Undo, error) {
	return n.offline(func() error { return replaceDir(n.data, n.saved) })
}

// Corrupt kills the node and writes random bytes into every page of one of its files.
func (n *Node) Corrupt() (Undo, error) {
	return n.damage(func(content []byte) {
		for page := range slices.Chunk(content, 4096) {
			for range 8 {
				page[n.rng.IntN(len(page))] ^= byte(1 + n.rng.IntN(255))
			}
		}
	})
}

// Rot kills the node and flips a few bits of one of its files, in bytes that are not zero.
func (n *Node) Rot() (Undo, error) {
	return n.damage(func(content []byte) {
		for flips, tries := 0, 0; flips < 4 && tries < len(content); tries++ {
			if i := n.rng.IntN(len(content)); content[i] != 0 {
				content[i] ^= 1 << n.rng.IntN(8)
				flips++
			}
		}
	})
}

// Flip changes bits of one of the running node's files, in the heads and keys that start its pages.
// Undo restarts the node, so that damage that it has not met does not lie in wait for the next fault.
func (n *Node) Flip() (Undo, error) {
	const flips, page, head = 16, 4096, 128
	n.damaged.Store(true)
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.Service.Pause()()
	restart := func() error {
		start, err := n.Kill()
		return errors.Join(err, start())
	}
	return restart, n.edit(func(content []byte, file io.WriterAt) (err error) {
		for range flips {
			if i := n.rng.IntN(len(content))/page*page + n.rng.IntN(head); i < len(content) && err == nil {
				_, err = file.WriteAt([]byte{content[i] ^ 1<<n.rng.IntN(8)}, int64(i))
			}
		}
		return err
	})
}

func (n *Node) damage(change func(content []byte)) (Undo, error) {
	n.damaged.Store(true)
	return n.offline(func() error {
		return n.edit(func(content []byte, file io.WriterAt) error {
			change(content)
			_, err := file.WriteAt(content, 0)
			return err
		})
	})
}

// edit picks one of the files that the node has not set aside. A Wipe that overlaps leaves none.
func (n *Node) edit(change func(content []byte, file io.WriterAt) error) error {
	entries, err := os.ReadDir(n.data)
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool {
		info, err := e.Info()
		return err != nil || !info.Mode().IsRegular() || info.Size() == 0 || filepath.Ext(e.Name()) == ".corrupt"
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if len(entries) == 0 {
		return err
	}
	file, err := os.OpenFile(filepath.Join(n.data, entries[n.rng.IntN(len(entries))].Name()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	return change(content, file)
}

// SlowDisk makes each of the node's syncs take half a second longer. It needs Config.SlowDisks.
func (n *Node) SlowDisk() (Undo, error) {
	undo := n.Service.Syncs.Slow(500 * time.Millisecond)
	return func() error { undo(); return nil }, nil
}

// Upgrade stops the node in good order. Undo starts another binary on its disk.
func (n *Node) Upgrade(binary string) (Undo, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Service.Stop(syscall.SIGTERM)
	n.Service.Binary = binary
	return n.Service.Start, nil
}

// StandAlone kills the node and starts it without its peers. Undo starts it with them again.
func (n *Node) StandAlone() (Undo, error) {
	usual := n.Service.Args
	restart := func(args []string) error {
		start, err := n.offline(func() error { n.Service.Args = args; return nil })
		return errors.Join(err, start())
	}
	alone := usual
	if i := slices.Index(usual, "--peers"); i >= 0 {
		alone = slices.Concat(usual[:i], usual[i+2:])
	}
	return func() error { return restart(usual) }, restart(alone)
}

// FillDisk leaves the running node no free space.
func (n *Node) FillDisk() (Undo, error) {
	n.damaged.Store(true)
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.Disk.Fill()
}

// PowerLoss stops the node without a word to its peers, and discards what it had not synced.
func (n *Node) PowerLoss() (Undo, error) {
	if err := n.Disk.CanLosePower(); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	resume := n.Service.Pause()
	defer resume()
	if err := n.Disk.CutPower(); err != nil {
		return nil, err
	}
	reconnect, err := n.Netns.Drop(sandbox.Filter{In: true, Out: true})
	if err != nil {
		return nil, err
	}
	n.Service.Stop(syscall.SIGKILL)
	return func() error { return errors.Join(reconnect(), n.Service.Start()) }, n.Disk.RestorePower()
}

// Cut says which of a node's packets a partition drops.
type Cut struct {
	In, Out            bool
	Collectors, Agents bool
	Share              float64 // of those, at random; 0 for all
}

// Partition cuts the node off. Queries through Dial still reach it.
func (c *Cluster) Partition(n *Node, cut Cut) (Undo, error) {
	filter := sandbox.Filter{In: cut.In, Out: cut.Out, Share: cut.Share}
	switch {
	case !cut.Agents:
		filter.Peers = c.Addrs()
	case !cut.Collectors:
		filter.Spare = c.Addrs()
	}
	return n.Netns.Drop(filter)
}

// Each applies a fault to several targets at the same moment. Undo ends it wherever it began, even after an error.
func Each[T any](targets []T, fault func(T) (Undo, error)) (Undo, error) {
	undos, errs := make([]Undo, len(targets)), make([]error, len(targets))
	var wg sync.WaitGroup
	for i, n := range targets {
		wg.Go(func() { undos[i], errs[i] = fault(n) })
	}
	wg.Wait()
	return func() error {
		clear(errs)
		for i, undo := range undos {
			if undo != nil {
				wg.Go(func() { errs[i] = undo() })
			}
		}
		wg.Wait()
		return errors.Join(errs...)
	}, errors.Join(errs...)
}

func (n *Node) offline(change func() error) (Undo, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Service.Stop(syscall.SIGKILL)
	return n.Service.Start, change()
}

func replaceDir(dst, src string) error {
	if err := os.RemoveAll(dst); err != nil {
		return err
	}
	return os.CopyFS(dst, os.DirFS(src))
}
