package history

import "testing"

func TestAnAnswerMustFollowTheOrderInForce(t *testing.T) {
	pause, resume := Order{call(0, 20, 21), "a", true, true}, Order{call(1, 23, 24), "a", false, true}
	for name, c := range map[string]struct {
		answer Treatment
		change func(*History)
		wrong  bool
	}{
		"paused":                 {Treatment{call(1, 22, 22.1), "a", true}, nil, false},
		"not paused":             {Treatment{call(1, 22, 22.1), "a", false}, nil, true},
		"not resumed":            {Treatment{call(0, 25, 25.1), "a", true}, nil, true},
		"another host":           {Treatment{call(1, 22, 22.1), "b", false}, nil, false},
		"asked before the pause": {Treatment{call(1, 20.9, 22), "a", false}, nil, false},
		"during the next order":  {Treatment{call(1, 22, 23.5), "a", false}, nil, false},
		"a lost order may have come late": {Treatment{call(1, 22, 22.1), "a", false},
			func(h *History) { h.Orders = append(h.Orders, Order{call(0, 9, 10), "a", false, false}) }, false},
		"a lost order is long past": {Treatment{call(1, 22, 22.1), "a", false},
			func(h *History) { h.Orders = append(h.Orders, Order{call(0, 1, 2), "a", false, false}) }, true},
		"a restore undid it": {Treatment{call(1, 22, 22.1), "a", false},
			func(h *History) { h.Restores = []Span{{seconds(19), seconds(21.5)}} }, false},
	} {
		h := good()
		if h.Orders, h.Treatments = []Order{pause, resume}, []Treatment{c.answer}; c.change != nil {
			c.change(h)
		}
		if v := Check(h); v.OK == c.wrong || c.wrong && v.Violations[Disobeyed] != 1 {
			t.Errorf("%s: %v", name, v.Violations)
		}
	}
}
