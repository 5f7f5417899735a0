package store

import (
	"iter"
	"slices"

	"dropsight/internal/topology"
)

// sceneIndex finds the scenes whose places a harm may have crossed, without trying each.
type sceneIndex struct {
	topology   *topology.Topology // may be nil
	all        []*scene
	unplaced   []*scene
	atHost     map[topology.DeviceID][]*scene
	atSwitches []*scene
	crossed    map[stretch][]*scene // filled as stretches are met
}

func newSceneIndex(scenes []*scene, t *topology.Topology) *sceneIndex {
	x := &sceneIndex{topology: t, all: scenes, atHost: map[topology.DeviceID][]*scene{}, crossed: map[stretch][]*scene{}}
	for _, sc := range scenes {
		sc.locate(t)
		if sc.places == nil {
			x.unplaced = append(x.unplaced, sc)
		}
		for _, p := range sc.places {
			switch {
			case t.Devices[p.from].Host:
				x.atHost[p.from] = append(x.atHost[p.from], sc)
			case t.Devices[p.to].Host:
				x.atHost[p.to] = append(x.atHost[p.to], sc)
			default:
				x.atSwitches = append(x.atSwitches, sc)
			}
		}
	}
	x.atSwitches = slices.Compact(x.atSwitches)
	return x
}

// crossedBy may yield a scene more than once.
func (x *sceneIndex) crossedBy(h harm) iter.Seq[*scene] {
	stretches, known := h.stretches(x.topology)
	if !known {
		return slices.Values(x.all)
	}
	scenes := slices.Clip(x.unplaced)
	for _, s := range stretches {
		scenes = append(scenes, x.along(s)...)
	}
	return slices.Values(scenes)
}

func (x *sceneIndex) along(s stretch) []*scene {
	scenes, met := x.crossed[s]
	if met {
		return scenes
	}
	candidates := [][]*scene{x.atHost[s.from], x.atHost[s.to], x.atSwitches}
	crosses := func(p place) bool { return s.mayCross(x.topology, p) }
	for _, list := range candidates {
		for _, sc := range list {
			if slices.ContainsFunc(sc.places, crosses) {
				scenes = append(scenes, sc)
			}
		}
	}
	x.crossed[s] = scenes
	return scenes
}
