package render

import (
	"fmt"
	"io"
	"strings"

	"dropsight/internal/plan"
)

// TopologyChange writes what a new topology adds and removes: all of it, or the first few of each kind.
func TopologyChange(w io.Writer, e plan.Effect, all bool) error {
	const few = 5
	var text strings.Builder
	for _, list := range []struct {
		what  string
		names []string
	}{
		{"Hosts added", e.Hosts.Added}, {"Hosts removed", e.Hosts.Removed}, {"Hosts that stop probing", e.Stopped},
		{"Switches added", e.Switches.Added}, {"Switches removed", e.Switches.Removed},
		{"Cables added", e.Cables.Added}, {"Cables removed", e.Cables.Removed},
		{"Addresses added", e.Addresses.Added}, {"Addresses removed", e.Addresses.Removed},
	} {
		if len(list.names) > 0 {
			fmt.Fprintf(&text, "%s: %d\n", list.what, len(list.names))
		}
		for i, name := range list.names {
			if i == few && !all {
				fmt.Fprintf(&text, "  and %d more; --dry-run lists all\n", len(list.names)-few)
				break
			}
			fmt.Fprintf(&text, "  %s\n", Inert(name))
		}
	}
	if all && text.Len() == 0 {
		text.WriteString("No device, cable or address differs from the topology in use.\n")
	}
	_, err := io.WriteString(w, text.String())
	return err
}
