package lab

import (
	"errors"
	"fmt"

	"dropsight/internal/api"
	"dropsight/internal/lab/cluster"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/fast"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/rotation"
)

// large reports whether a lab needs all the CPU that its rig can save. A smaller one is better off with the
// forwarders' jitter, with hosts that do all that real ones do, and with a true figure for its agents' CPU.
func (l *lab) large() bool { return len(l.scenario.Clos.Agents) > 200 }

// spareSinks has a large lab's hosts drop probes once their agents' rings have them, as a firewall may.
// The sinks would only have thrown them away.
func (l *lab) spareSinks(hosts []cluster.Host) {
	if !l.large() || l.scenario.Fabric != "fast" {
		return
	}
	ports := rotation.Ports{First: api.DefaultPort}
	err := inParallel(hosts, func(_ int, h cluster.Host) error {
		if h.Remote != nil {
			return nil
		}
		return h.Netns.DropOnArrival(fabric.HostDevice, [2]uint16{ports.Sinks().First, ports.Messages()})
	})
	if err != nil {
		l.sayf("Hosts pass probes on to UDP, so the lab needs more cores: %v.", err)
	}
}

// useExpress decides on fabric.Config.Express. It fails only if the user asked for what cannot be had.
func (l *lab) useExpress(config fabric.Config) (bool, error) {
	wanted := l.scripted && l.part == nil && l.large()
	if l.Express != nil {
		wanted = *l.Express
	}
	if !wanted {
		return false, nil
	}
	err := checkExpress(l.scenario, config)
	switch {
	case err == nil:
		l.sayf("The kernel carries the trains that no fault harms.")
	case l.Express != nil:
		return false, fmt.Errorf("--express: %w", err)
	default:
		l.sayf("Express forwarding is off, so the lab needs more cores: %v.", err)
	}
	return err == nil, nil
}

func checkExpress(s *scenario.Scenario, config fabric.Config) error {
	if s.Fabric != "fast" {
		return errors.New("it needs the fast fabric")
	}
	var faults []fabric.Fault
	if s.Background > 0 {
		faults = append(faults, s.BackgroundFault())
	}
	for _, a := range s.Timeline {
		if a.Target() == scenario.Ports {
			faults = append(faults, a.Fault())
		}
	}
	return fast.CheckExpress(config, faults...)
}
