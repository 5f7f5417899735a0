package api

import "time"

// Stored says how far back the saved reports reach, on the leader's wall clock. Those behind a finding last as long as it does.
type Stored struct {
	AllSince time.Time `json:"all_since,omitzero"`
	// RareSince is for reports of flips, hosts' events and silences, which background loss does not push out.
	RareSince time.Time `json:"rare_since,omitzero"`
	// Gaps come oldest first. The moments above are never before their ends.
	Gaps []Gap `json:"gaps,omitempty"`
}

// Gap is the span from a backup until the group that was restored from it had a leader. What was saved in it is lost.
type Gap struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to,omitzero"`
}

// RestoreAdvice tells an operator what a restore has undone, given the moment up to which its backup reaches.
func RestoreAdvice(reach time.Time) string {
	return "What was saved after " + reach.UTC().Format("2006-01-02 15:04:05 UTC") + " is lost: " +
		"repeat any rotate-key, pause, silence and topology load from after then, " +
		"and check which hosts are revoked once the agents are back"
}
