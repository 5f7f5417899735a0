package replica

import (
	"errors"

	"dropsight/internal/collector/store/kv"
)

var errBehind = errors.New("it is still catching up")

// View runs read on this node's own copy. That may lag the leader's, but has all that was committed before the node started.
func (n *Node) View(read func(*kv.Tx) error) error {
	s := n.current.Load()
	if s == nil || !s.caughtUp.Load() {
		return errBehind
	}
	return s.view(read)
}

// Applied returns the index of the last entry that View sees, or 0.
func (n *Node) Applied() uint64 {
	if s := n.current.Load(); s != nil {
		return s.applied.get().Applied.Index
	}
	return 0
}

// Format returns the format of the data that View sees, or 0. Every member reads it.
func (n *Node) Format() int {
	if s := n.current.Load(); s != nil {
		return s.applied.get().Format
	}
	return 0
}
