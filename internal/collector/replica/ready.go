package replica

import (
	"errors"
	"slices"
)

// ErrBlank is Ready's error for a node that has no data, and no leader to get any from.
var ErrBlank = errors.New("this node has no data yet: it waits for its peers, or to be added to their group")

// Ready returns nil once the group can count on this node, so that another may be restarted. Otherwise it says why not.
func (n *Node) Ready() error {
	_, err := n.Leader()
	switch s := n.current.Load(); {
	case s == nil:
		return errors.New("this node is opening its files")
	case n.receiving.Load():
		return errors.New("this node is receiving a copy of the data")
	case err != nil && s.applied.get().blank():
		return ErrBlank
	case err != nil:
		return err
	case !s.caughtUp.Load() || !slices.Contains(s.applied.get().Members.Voters, n.cfg.Address):
		return errors.New("this node is catching up with the leader")
	}
	return nil
}
