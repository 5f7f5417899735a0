package fleet

import (
	"slices"
	"testing"
)

func TestAgentsLearnWhichHostsAreSilent(t *testing.T) {
	s := settings{topology: parse(t, threeHosts), Keys: newKeyring()}
	for state, listed := range map[presence]bool{present: false, silent: true, stopped: false} {
		s.Hosts = map[string]presence{"a": present, "b": present, "c": state}
		o, err := newOrders(s, &orders{})
		must(t, err)
		c, _ := o.named("c")
		a := o.assignment(0, true)
		if slices.Equal(a.Silent, s.topology.Probed(c)) != listed || parseHolding(a.Version) != o.version(0, true) {
			t.Errorf("with c %s: %v are silent in version %s", state, a.Silent, a.Version)
		}
	}
}
