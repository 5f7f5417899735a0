package timeline

import (
	"testing"

	"dropsight/internal/api"
)

func TestAGuessNeedsAnotherToBearItOut(t *testing.T) {
	const right, off, years = 1000e6, 30e6, 6e13
	for name, guesses := range map[string][]api.Instant{
		"one ahead":           {right, right + off, right},
		"one behind":          {right, right - off, right},
		"two ahead, unalike":  {right + years, right + off, right},
		"two of five behind":  {right - off, right - years, right, right, right},
		"three of five ahead": {right + off, right + 2*off, right + years, right, right},
		"one of two ahead":    {right + off, right},
		"alone":               {right},
	} {
		if got := corroborated(guesses); got != right {
			t.Errorf("%s: off by %v", name, got.Sub(right))
		}
	}
}
