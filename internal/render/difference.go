package render

import (
	"fmt"
	"io"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// TopologyDiff prints a line for each difference, and what became of them if they were applied.
func TopologyDiff(w io.Writer, diff *api.TopologyDiff) error {
	var text strings.Builder
	unknown := 0
	for _, d := range diff.Differences {
		fmt.Fprintln(&text, Inert(d.Text))
		for _, l := range d.Seen {
			if topology.PortIsUnknown(l.FromPort) || topology.PortIsUnknown(l.ToPort) {
				unknown++
			}
		}
	}
	switch {
	case len(diff.Differences) == 0:
		fmt.Fprintf(&text, "No difference is known. Recent traces that were compared: %d.\n", diff.Traces)
	case diff.Applied:
		fmt.Fprintln(&text, "The correction is loaded. `dropsight topology show` prints it.")
		if unknown > 0 {
			fmt.Fprintf(&text, "Ports that traces do not name are called %s.\n", topology.UnknownPort("PEER"))
		}
	}
	_, err := io.WriteString(w, text.String())
	return err
}
