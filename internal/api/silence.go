package api

import (
	"slices"
	"strings"
	"time"
)

// Acknowledgement records that someone has taken a finding on, or has lifted a silence.
type Acknowledgement struct {
	By   string    `json:"by"`
	Note string    `json:"note,omitempty"`
	At   time.Time `json:"at"`
}

// PathAcks takes a POST of an AckRequest from an operator.
const PathAcks = PathFindings + "/ack"

// MostAcks is how many findings one AckRequest may name.
const MostAcks = 500

// AckRequest acknowledges several findings together.
type AckRequest struct {
	Findings []string `json:"findings"`
	By       string   `json:"by"`
	Note     string   `json:"note,omitempty"`
}

// Mute holds back alerts about a device, or one of its ports, during maintenance. Findings are still saved.
// Several can be in force for one target, so none shortens another.
type Mute struct {
	Device string    `json:"device"`
	Port   string    `json:"port,omitempty"` // if set, it covers only that port's cable, both ways
	Since  time.Time `json:"since,omitzero"`
	Until  time.Time `json:"until"`
	By     string    `json:"by,omitempty"`
	Note   string    `json:"note,omitempty"`
	// Seconds, in a request, stands in for Until, so that the caller's clock does not matter.
	Seconds float64 `json:"seconds,omitempty"`
	// Lifted says who ended it early. Until is then that moment.
	Lifted *Acknowledgement `json:"lifted,omitempty"`
	// DeviceID and LinkIDs keep it in place through renamings. LinkIDs are both directions of Port's cable.
	// Once the port has been cabled anew, those of the cable that it replaced follow.
	DeviceID StableID   `json:"device_id,omitempty"`
	LinkIDs  []StableID `json:"link_ids,omitempty"`
}

// Target returns DEVICE or DEVICE:PORT.
func (m Mute) Target() string {
	if m.Port == "" {
		return m.Device
	}
	return m.Device + ":" + m.Port
}

// SilencedBy reports whether maintenance on the muted devices and ports explains the finding. The silences must be in force.
// A shortlist is silenced only if every link on it is, and a finding of dark racks only if every rack is.
func (f *Finding) SilencedBy(mutes []Mute) bool {
	muted := func(e linkEnd) bool {
		return slices.ContainsFunc(mutes, func(m Mute) bool { return m.covers(e) })
	}
	links := f.Links()
	audible := func(l Link) bool {
		var ids LinkIDs
		if len(f.IDs.Links) == len(links) {
			ids = f.IDs.Links[slices.Index(links, l)]
		}
		return !muted(linkEnd{l.FromDevice, l.FromPort, ids.From, ids.Link}) &&
			!muted(linkEnd{l.ToDevice, l.ToPort, ids.To, ids.Link})
	}
	switch {
	case len(f.DarkRacks) > 0:
		return !slices.ContainsFunc(f.DarkRacks, func(r DarkRack) bool { return !r.silencedBy(mutes) })
	case f.Link != nil:
		return !audible(*f.Link)
	case f.Device != "":
		return muted(linkEnd{device: f.Device, deviceID: f.IDs.Device})
	case f.Host != "" && muted(linkEnd{device: f.Host, deviceID: f.IDs.Host}):
		return true
	}
	return len(f.Suspects) > 0 && !slices.ContainsFunc(f.Suspects, audible)
}

// linkEnd is one end of a link, or a whole device if it has no port.
type linkEnd struct {
	device, port     string
	deviceID, linkID StableID
}

// covers goes by names only where an id is missing.
func (m Mute) covers(e linkEnd) bool {
	sameDevice := m.DeviceID == e.deviceID
	if m.DeviceID == "" || e.deviceID == "" {
		sameDevice = strings.EqualFold(m.Device, e.device)
	}
	if len(m.LinkIDs) > 0 && e.linkID != "" {
		return slices.Contains(m.LinkIDs, e.linkID)
	}
	return sameDevice && (m.Port == "" || strings.EqualFold(m.Port, e.port))
}
