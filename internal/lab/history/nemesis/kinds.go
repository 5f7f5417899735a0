package nemesis

import (
	"context"
	"net/netip"
	"path/filepath"
	"slices"
	"syscall"

	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/history/recorder"
	"dropsight/internal/lab/sandbox"
)

// kind is one way to harm collectors.
type kind struct {
	name   string
	weight int
	all    bool // it hits every node at once
	// erases: it destroys what the node had saved. fills: it leaves no room for the lab's own writes.
	erases, fills bool
	power         bool // it needs a disk that can lose power
	alone         bool // no other fault overlaps it
	slows         bool // its node must give up the lead
	recent        bool // older versions do not survive it
	// members, loads: it changes the members, or the topology. A round does each once at most.
	members, loads bool
	restores       bool // so older copies of the disks are of another group
	apply          func(victim) (cluster.Undo, error)
	operate        func(ctx context.Context, p *player, node int) (cluster.Undo, error) // in place of apply
}

// victim is a node that is about to be hit.
type victim struct {
	*cluster.Node
	cluster  *cluster.Cluster
	recorder *recorder.Recorder
	other    *cluster.Node
	chosen   bool // for a fault of all nodes, this is the one that differs
	// afterwards adds to what is done once the nodes have been well for a while.
	afterwards func(func())
	fault      fault
}

var kinds = []kind{
	{name: "kill", weight: 3, apply: victim.Kill},
	{name: "stop", weight: 1, apply: func(v victim) (cluster.Undo, error) {
		v.Service.Stop(syscall.SIGTERM)
		return v.Service.Start, nil
	}},
	{name: "pause", weight: 3, apply: victim.Pause},
	{name: "power_loss", weight: 3, power: true, apply: victim.PowerLoss},
	{name: "isolate", weight: 2, apply: cut(cluster.Cut{In: true, Out: true, Collectors: true, Agents: true})},
	{name: "partition", weight: 2, apply: cut(cluster.Cut{In: true, Out: true, Collectors: true})},
	{name: "partition_in", weight: 2, apply: cut(cluster.Cut{In: true, Collectors: true})},
	{name: "partition_out", weight: 2, apply: cut(cluster.Cut{Out: true, Collectors: true})},
	{name: "partition_pair", weight: 2, apply: func(v victim) (cluster.Undo, error) {
		return v.Netns.Drop(sandbox.Filter{In: true, Out: true, Peers: []netip.Addr{v.other.Addr}})
	}},
	{name: "lose_acks", weight: 2, apply: cut(cluster.Cut{Out: true, Agents: true})},
	{name: "lossy_links", weight: 2, apply: cut(cluster.Cut{In: true, Out: true, Collectors: true, Share: 0.1})},
	{name: "day_apart", weight: 1, all: true, recent: true, apply: func(v victim) (cluster.Undo, error) {
		undo, err := v.cluster.Partition(v.Node, cluster.Cut{In: true, Out: true, Agents: true})
		return func() error { v.recorder.OweBacklog(); return undo() }, err
	}},
	{name: "wipe", weight: 3, erases: true, apply: victim.Wipe},
	{name: "rollback", weight: 4, erases: true, apply: victim.Rollback},
	{name: "corrupt", weight: 2, erases: true, apply: victim.Corrupt},
	{name: "bit_rot", weight: 2, erases: true, apply: victim.Rot},
	{name: "bit_flip", weight: 3, erases: true, recent: true, apply: victim.Flip},
	{name: "slow_disk", weight: 2, slows: true, recent: true, apply: victim.SlowDisk},
	{name: "disk_full", weight: 3, fills: true, apply: victim.FillDisk},
	{name: "clock_jump", weight: 2, apply: func(v victim) (cluster.Undo, error) {
		v.Clock.Adjust(v.fault.step, 0)
		return func() error { v.Clock.Adjust(-v.fault.step, 0); return nil }, nil
	}},
	{name: "cold_start", weight: 1, all: true, apply: victim.Kill},
	{name: "power_loss_all", weight: 2, all: true, power: true, apply: victim.PowerLoss},
	{name: "reboot", weight: 1, apply: victim.reboot},
	{name: "reboot_all", weight: 3, all: true, alone: true, apply: victim.reboot},
	{name: restore, weight: 1, all: true, alone: true, recent: true, restores: true, apply: func(v victim) (cluster.Undo, error) {
		if v.chosen {
			return v.Restore(backupFile)
		}
		return v.Wipe()
	}},
}

// upgrade moves the next node that runs an older version to this one. It is not dealt from the deck.
var upgrade = &kind{name: "upgrade", apply: func(v victim) (cluster.Undo, error) { return v.Upgrade(sandbox.Self) }}

const restore = "restore"

var backupFile = filepath.Join(sandbox.Scratch, "backup")

// reboot gives the node a new monotonic clock. One of several comes up with a wrong wall clock.
func (v victim) reboot() (cluster.Undo, error) {
	undo, err := v.Kill()
	if v.Clock.Reboot(); v.chosen && v.fault.all && len(v.cluster.Nodes) >= 3 {
		v.Clock.Adjust(v.fault.step, 0)
		v.afterwards(func() { v.Clock.Adjust(-v.fault.step, 0) })
	}
	return undo, err
}

func cut(c cluster.Cut) func(victim) (cluster.Undo, error) {
	return func(v victim) (cluster.Undo, error) { return v.cluster.Partition(v.Node, c) }
}

// Kinds lists the names of the faults, and then of the operations.
func Kinds() (names []string) {
	for _, k := range slices.Concat(kinds, operations) {
		names = append(names, k.name)
	}
	return names
}
