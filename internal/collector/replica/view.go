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
