package plan

import (
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/topology"
)

// Effect is what a change of topology does to a fleet whose agents all run.
type Effect struct {
	topology.Diff
	Stopped []string // the hosts that probed and no longer would, under any name
	Probing int      // how many did before

	trunksBefore, trunksAfter int // cables between switches
}

// EffectOf fails if the new topology cannot be planned for.
func EffectOf(from, to *topology.Topology) (Effect, error) {
	after, err := New(to, Options{})
	if err != nil {
		return Effect{}, err
	}
	e := Effect{Diff: topology.Compare(from, to), trunksBefore: trunks(from), trunksAfter: trunks(to)}
	goesOn := func(host topology.DeviceID, found bool) bool { return found && after.Sends(host) > 0 }
	before, _ := New(from, Options{}) // with no plan, nobody probes
	for id, d := range from.Devices {
		if before == nil || before.Sends(topology.DeviceID(id)) == 0 {
			continue
		}
		e.Probing++
		if !goesOn(to.Named(d.Name)) && !slices.ContainsFunc(d.Addrs, func(a netip.Addr) bool { return goesOn(to.Owner(a)) }) {
			e.Stopped = append(e.Stopped, d.Name)
		}
	}
	slices.Sort(e.Stopped)
	return e, nil
}

func trunks(t *topology.Topology) (cables int) {
	for id := range t.Devices {
		cables += len(t.Trunks(topology.DeviceID(id)))
	}
	return cables / 2
}

// Drastic says why the new topology looks more like a file that was cut short than like a day's work. It is empty if it does not.
func (e *Effect) Drastic() string {
	const manyHosts = 200 // five racks
	switch stopped := len(e.Stopped); {
	case stopped > 1 && 4*stopped > e.Probing || stopped > manyHosts:
		return fmt.Sprintf("it stops %d of the %d hosts that probe", stopped, e.Probing)
	case 2*e.trunksAfter < e.trunksBefore:
		return fmt.Sprintf("it leaves %d of the %d cables between switches", e.trunksAfter, e.trunksBefore)
	}
	return ""
}
