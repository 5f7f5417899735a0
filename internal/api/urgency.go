package api

import (
	"cmp"
	"slices"
	"time"
)

// NewFor is how long a finding counts as new after it opened.
const NewFor = 10 * time.Minute

// corruptionWeight is how many lost packets one corrupt packet is worth. A lost one is sent again, while a flipped
// bit may pass the checksum and be stored.
const corruptionWeight = 100

// Mark draws the eye to a finding that nobody has taken.
type Mark string

// The marks.
const (
	MarkNew   Mark = "new"   // it opened within NewFor
	MarkWorse Mark = "worse" // it has grown enough to page again, or has outlived an acknowledgement
)

// Urgency is a finding's entry in a ranking.
type Urgency struct {
	ID    string `json:"id"`
	Taken bool   `json:"taken,omitempty"` // it is acknowledged or silenced
	Mark  Mark   `json:"mark,omitempty"`
}

// Ranked is a finding with its entry.
type Ranked struct {
	Finding
	Taken bool `json:"taken,omitempty"`
	Mark  Mark `json:"mark,omitempty"`
}

// Rank orders findings as on-call should take them: those that nobody has taken, then the critical ones, then the
// open ones, and within each of those by harm. The silences must be in force.
func Rank(findings []Finding, mutes []Mute, now time.Time) []Ranked {
	ranked := make([]Ranked, len(findings))
	for i, f := range findings {
		ranked[i] = Ranked{Finding: f, Taken: f.Acknowledged != nil || f.SilencedBy(mutes)}
		switch {
		case ranked[i].Taken:
		case f.Worsened > 0, len(f.Acknowledgements) > 0:
			ranked[i].Mark = MarkWorse
		case now.Sub(f.Opened) < NewFor:
			ranked[i].Mark = MarkNew
		}
	}
	slices.SortFunc(ranked, func(a, b Ranked) int {
		return cmp.Or(
			trueFirst(!a.Taken, !b.Taken),
			trueFirst(a.Graded() == Critical, b.Graded() == Critical),
			trueFirst(a.State == Open, b.State == Open),
			cmp.Compare(b.harm(), a.harm()),
			cmp.Compare(b.From, a.From),
			cmp.Compare(a.ID, b.ID))
	})
	return ranked
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// harm is how much traffic a finding costs, where 1 is all that one link carries.
func (f *Finding) harm() float64 {
	share := f.LossRate
	cutOff := len(f.Unreachable) > 0 || !f.LinkFault()
	if share == 0 && cutOff && f.Graded() == Critical {
		share = 1 // a black hole or a dark rack may have no rate
	}
	if f.Kind == Corruption {
		share = min(1, share*corruptionWeight)
	}
	if f.Device != "" {
		share *= float64(max(1, len(f.Suspects)))
	}
	return share
}
