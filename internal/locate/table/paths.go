package table

import (
	"slices"

	"dropsight/internal/locate/row"
)

func empty(p *row.Path) bool { return len(p.Certain)+len(p.Possible) == 0 }

func exact(p *row.Path) bool { return len(p.Certain) > 0 && len(p.Possible) == 0 }

func same(a, b *row.Path) bool {
	return a == b || a.Sprayed == b.Sprayed && slices.Equal(a.Certain, b.Certain) && slices.Equal(a.Possible, b.Possible)
}

// either returns the path of a five-tuple that is as likely to have taken one as the other. a should be the shorter.
func either(a, b *row.Path) *row.Path {
	if same(a, b) || empty(a) {
		return a
	}
	if empty(b) {
		return b
	}
	both := &row.Path{}
	for l, chance := range b.Links {
		if mean := (chance + a.Chance(l)) / 2; mean == 1 {
			both.Certain = append(both.Certain, l)
		} else {
			both.Possible = append(both.Possible, row.Possible{Link: l, Chance: float32(mean)})
		}
	}
	for l, chance := range a.Links {
		if b.Chance(l) == 0 {
			both.Possible = append(both.Possible, row.Possible{Link: l, Chance: float32(chance / 2)})
		}
	}
	return both
}
