package analysis

import (
	"testing"

	"dropsight/internal/api"
)

func TestOnlyLightLossFromBeforeTheCablingWasFoundIsLeftOut(t *testing.T) {
	s := &Scope{Mapped: 100}
	for name, c := range map[string]struct {
		hit  api.Hit
		want bool
	}{
		"light loss":       {api.Hit{Kind: api.Loss, At: 99, Sent: 64, Harmed: 1}, true},
		"later light loss": {api.Hit{Kind: api.Loss, At: 100, Sent: 64, Harmed: 1}, false},
		"heavy loss":       {api.Hit{Kind: api.Loss, At: 99, Sent: 64, Harmed: 32}, false},
		"a flip":           {api.Hit{Kind: api.Corruption, At: 99, Sent: 64, Harmed: 1}, false},
	} {
		if s.unrated(c.hit) != c.want || new(Scope).unrated(c.hit) {
			t.Errorf("%s: %v", name, s.unrated(c.hit))
		}
	}
}
