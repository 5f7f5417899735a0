package api

import "time"

// Stored says how far back the saved reports reach, on the leader's wall clock. Those behind a finding last as long as it does.
type Stored struct {
	AllSince time.Time `json:"all_since,omitzero"`
	// RareSince is for reports of flips, hosts' events and silences, which background loss does not push out.
	RareSince time.Time `json:"rare_since,omitzero"`
}
