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
}

// Target returns DEVICE or DEVICE:PORT.
func (m Mute) Target() string {
	if m.Port == "" {
		return m.Device
	}
	return m.Device + ":" + m.Port
}

// SilencedBy reports whether maintenance on the muted devices and ports explains the finding. The silences must be in force.
// A shortlist is silenced only if every link on it is.
func (f *Finding) SilencedBy(mutes []Mute) bool {
	muted := func(device, port string) bool {
		return slices.ContainsFunc(mutes, func(m Mute) bool {
			return strings.EqualFold(m.Device, device) && (m.Port == "" || strings.EqualFold(m.Port, port))
		})
	}
	audible := func(l Link) bool { return !muted(l.FromDevice, l.FromPort) && !muted(l.ToDevice, l.ToPort) }
	switch {
	case f.Link != nil:
		return !audible(*f.Link)
	case f.Device != "":
		return muted(f.Device, "")
	case f.Host != "" && muted(f.Host, ""):
		return true
	}
	return len(f.Suspects) > 0 && !slices.ContainsFunc(f.Suspects, audible)
}
