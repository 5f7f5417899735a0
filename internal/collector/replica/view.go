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

// Upgraded reports whether the data is in this program's newest format, so that no member is an older one.
func (n *Node) Upgraded() bool {
	s := n.current.Load()
	return s != nil && s.applied.get().Format == n.cfg.Formats.Newest
}
