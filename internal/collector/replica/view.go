package replica

import "dropsight/internal/collector/store/kv"

// View runs read on this node's own copy, which may lag the leader's.
func (n *Node) View(read func(*kv.Tx) error) error {
	s := n.current.Load()
	if s == nil {
		return ErrNotLeader
	}
	return s.view(read)
}
