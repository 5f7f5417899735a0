package api

import "time"

// Acknowledgement records that someone has taken a finding on.
type Acknowledgement struct {
	By   string    `json:"by"`
	Note string    `json:"note,omitempty"`
	At   time.Time `json:"at"`
}

// Mute holds back alerts about a device during maintenance. Findings are still saved.
type Mute struct {
	Device string    `json:"device"`
	Until  time.Time `json:"until"`
	By     string    `json:"by,omitempty"`
	Note   string    `json:"note,omitempty"`
}
