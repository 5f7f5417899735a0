package correct

import (
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// An edit is one change to a topology.
type edit struct {
	unplug, plug []api.Link     // either direction of each cable
	addresses    []topology.Row // to add
}

// An end is one end of a cable, in lower case.
type end struct{ device, port string }

func endAt(device, port string) end { return end{strings.ToLower(device), strings.ToLower(port)} }
func nearEnd(l api.Link) end        { return endAt(l.FromDevice, l.FromPort) }
func farEnd(l api.Link) end         { return endAt(l.ToDevice, l.ToPort) }

// apply unplugs all cables before it plugs any, so edits may exchange ports.
func apply(t *topology.Topology, edits []edit) (*topology.Topology, error) {
	freed := map[end]bool{}
	var added []topology.Row
	for _, e := range edits {
		for _, l := range e.unplug {
			freed[nearEnd(l)], freed[farEnd(l)] = true, true
		}
		for _, l := range e.plug {
			added = append(added, rowOf(t, l))
		}
		added = append(added, e.addresses...)
	}
	rows := t.Rows()
	for i := range rows {
		if r := &rows[i]; freed[endAt(r.Device, r.Port)] {
			r.PeerDevice, r.PeerPort = "", ""
		}
	}
	return topology.New(append(rows, added...))
}

func rowOf(t *topology.Topology, l api.Link) topology.Row {
	role := topology.RoleSwitch
	if d, _ := t.Named(l.FromDevice); t.Devices[d].Host {
		role = topology.RoleHost
	}
	return topology.Row{Device: l.FromDevice, Role: role, Port: l.FromPort, PeerDevice: l.ToDevice, PeerPort: l.ToPort}
}

// moveFarEnd returns the edit that plugs a link's far end into another port.
func moveFarEnd(l api.Link, device, port string) edit {
	moved := l
	moved.ToDevice, moved.ToPort = device, port
	return edit{unplug: []api.Link{l}, plug: []api.Link{moved}}
}
