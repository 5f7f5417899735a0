package cluster

import (
	"fmt"
	"os"
	"os/exec"
)

// Restore kills the node, and replaces its data by what the restore command makes of a backup.
func (n *Node) Restore(backup string) (Undo, error) {
	return n.offline(func() error {
		if err := os.RemoveAll(n.data); err != nil {
			return err
		}
		cmd := &exec.Cmd{Path: n.Service.Binary, Args: []string{"dropsight", "restore", backup, "--data", n.data}, Env: []string{}}
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}
