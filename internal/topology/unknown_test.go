package topology

import (
	"strings"
	"testing"
)

func TestAnUnknownPortIsValidWhateverItsPeerIsCalled(t *testing.T) {
	for _, peer := range []string{"leaf1", "x" + strings.Repeat("é", 127)} {
		row := Row{Device: "spine", Role: RoleSwitch, Port: UnknownPort(peer)}
		if err := row.check(); err != nil || !PortIsUnknown(row.Port) {
			t.Errorf("%q: %v", row.Port, err)
		}
	}
}
