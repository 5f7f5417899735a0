package locate

import (
	"testing"

	"dropsight/internal/api"
)

func TestResemblance(t *testing.T) {
	train := func(size int, offsets ...int) *hit {
		h := &hit{Hit: api.Hit{Size: size, Trains: 1}}
		for _, offset := range offsets {
			h.Flips = append(h.Flips, api.Flip{Layer: "payload", Offset: offset, Count: 1})
		}
		return h
	}
	var allOver []*hit
	for offset := range 12 {
		allOver = append(allOver, train(140, offset))
	}
	for name, test := range map[string]struct {
		seen         []*hit
		like, unlike *hit
	}{
		"one bit":                      {[]*hit{train(140, 70)}, train(1500, 70), train(140, 71)},
		"from the end":                 {[]*hit{train(140, 100), train(140, 100)}, train(1500, 1460), train(1500, 1461)},
		"a train that crossed another": {[]*hit{train(140, 70), train(140, 70, 71), train(140, 70)}, train(140, 70, 72), train(140, 71)},
		"two bits in turn":             {[]*hit{train(140, 70), train(140, 71), train(140, 70), train(140, 71)}, train(140, 71), train(140, 72)},
		"all over":                     {allOver, train(140, 99), nil},
	} {
		var counts tally
		for _, h := range test.seen {
			counts.count(h, 1)
		}
		if !counts.resembles(test.like) || test.unlike != nil && counts.resembles(test.unlike) {
			t.Errorf("%s: it should resemble %v, and not %v", name, test.like, test.unlike)
		}
	}
}
