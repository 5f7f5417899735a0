package collector

import (
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// ReadTopology reads a node's topology file, and needs Dir and Log. The file counts only in a group that has no topology,
// so one that cannot be used stops no node that holds the group's.
func (cfg *Config) ReadTopology(path string) (err error) {
	cfg.TopologyFile = path
	cfg.Topology, err = topology.Load(path)
	if err == nil {
		if file, err := topology.ReadFile(path); err == nil {
			cfg.Labels, _ = topology.ParseLabels(file) // a node must start without them
		}
		return nil
	}
	var held bool
	unread := replica.Peek(cfg.Dir, func(tx *kv.Tx) (err error) {
		held, err = fleet.HasTopology(tx)
		return err
	})
	if unread != nil || !held {
		return err
	}
	cfg.Log.Warn("the --topology file cannot be used; the group's own topology stays in use", "error", err)
	return nil
}
