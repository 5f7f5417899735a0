package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/topology"
)

// listedDoubts is how many devices a refusal names.
const listedDoubts = 5

// checkDoubts refuses a load that would have to guess where a pause, a silence, a revocation or a fault belongs.
func (m *Manager) checkDoubts(s *settings, next *topology.Topology) error {
	doubts := topology.Doubts(s.topology, next)
	if len(doubts) == 0 {
		return nil
	}
	held, err := m.heldDevices(m.Ctx, s)
	if err != nil {
		return err
	}
	var lines []string
	for _, d := range doubts {
		if held[d.ID] != "" {
			lines = append(lines, fmt.Sprintf("%s, which %s, may now be %s", d.Name, held[d.ID], strings.Join(d.Candidates, " or ")))
		}
	}
	if len(lines) == 0 {
		return nil
	} else if len(lines) > listedDoubts {
		lines = append(lines[:listedDoubts], fmt.Sprintf("and %d more", len(lines)-listedDoubts))
	}
	return httpapi.Refuse(http.StatusConflict, "names, addresses and cables disagree about which device is which: %s. "+
		"Load this in two steps: first take out the devices that leave and change addresses or cables, and then make the other changes",
		strings.Join(lines, "; "))
}

// heldDevices says of each device what holds on to its id, if anything does.
func (m *Manager) heldDevices(ctx context.Context, s *settings) (map[api.StableID]string, error) {
	faults, err := m.Findings(ctx, store.FindingQuery{State: api.Open})
	if err == nil && m.Unrepaired != nil {
		var closed []api.Finding
		closed, err = m.Unrepaired(ctx, m.Wall())
		faults = append(faults, closed...)
	}
	held := map[api.StableID]string{}
	for _, f := range faults {
		for _, id := range f.Devices {
			if f.LinkFault() && f.Kind != api.Congestion {
				held[id] = "has the unrepaired finding " + f.ID
			}
		}
	}
	mutes, unmuted := m.Mutes(ctx)
	for _, mute := range mutes {
		for _, id := range mute.LinkIDs {
			if l, cabled := s.topology.LinkByStable(id); cabled {
				held[s.topology.StableDevice(s.topology.Links[l].From)] = "has a silenced cable"
			}
		}
		held[mute.DeviceID] = "is silenced"
	}
	for _, p := range s.Pauses.Relabel(s.topology) {
		held[p.DeviceID] = "is paused"
		if p.Resumed {
			held[p.DeviceID] = "is exempt from a pause"
		}
	}
	m.Refresh()
	d, unread := m.directory()
	if unread != nil {
		return nil, unread
	}
	for _, r := range d.Revoked {
		held[r.HostID] = "is revoked"
	}
	return held, errors.Join(err, unmuted)
}
