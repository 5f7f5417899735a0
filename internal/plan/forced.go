package plan

import "dropsight/internal/topology"

const noDevice topology.DeviceID = -1

// forced finds the trunks that a flow must take between a device and one end of its route.
// A trunk is forced where a device has only one neighbour towards that end, and every way passes that device.
type forced struct {
	t      *topology.Topology
	onward bool // towards the receiver, not the sender

	// Both are by device, and hold for the route last given to find.
	sole  []topology.DeviceID // the only neighbour towards the end
	first []topology.DeviceID // where the nearest forced trunk starts
}

func newForced(t *topology.Topology, onward bool) *forced {
	return &forced{t, onward, make([]topology.DeviceID, len(t.Devices)), make([]topology.DeviceID, len(t.Devices))}
}

// ends returns a link's device that is further from the end, and then the other.
func (f *forced) ends(c topology.Crossing) (d, neighbour topology.DeviceID) {
	link := &f.t.Links[c.Link]
	if f.onward {
		return link.From, link.To
	}
	return link.To, link.From
}

// find works from the end of the route backwards.
func (f *forced) find(stages [][]topology.Crossing) {
	for i := range stages {
		stage := stages[i]
		if f.onward {
			stage = stages[len(stages)-1-i]
		}
		for _, c := range stage {
			d, neighbour := f.ends(c)
			if i == 0 {
				f.first[neighbour] = noDevice
			}
			f.sole[d], f.first[d] = neighbour, f.first[neighbour]
		}
		for _, c := range stage {
			if d, neighbour := f.ends(c); f.sole[d] != neighbour {
				f.sole[d], f.first[d] = noDevice, f.common(f.first[d], f.first[neighbour])
			}
		}
		for _, c := range stage {
			if d, _ := f.ends(c); f.sole[d] != noDevice && i > 0 { // the end's own link is no trunk
				f.first[d] = d
			}
		}
	}
}

// common returns the first trunk that two chains of forced trunks share.
func (f *forced) common(a, b topology.DeviceID) topology.DeviceID {
	for ; a != noDevice; a = f.first[f.sole[a]] {
		for d := b; d != noDevice; d = f.first[f.sole[d]] {
			if d == a {
				return a
			}
		}
	}
	return noDevice
}

// appendSwitches adds the far end of each forced trunk between d and the end of the route.
func (f *forced) appendSwitches(list []topology.DeviceID, d topology.DeviceID) []topology.DeviceID {
	for d = f.first[d]; d != noDevice; d = f.first[f.sole[d]] {
		list = append(list, f.sole[d])
	}
	return list
}
