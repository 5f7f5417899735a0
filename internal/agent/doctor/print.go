package doctor

import (
	"fmt"
	"io"
	"strings"

	"dropsight/internal/render"
)

// Print writes results for a terminal.
func Print(w io.Writer, results []Result) error {
	const row = "%-8s %-16s %s\n"
	var out strings.Builder
	for _, r := range results {
		fmt.Fprintf(&out, row, r.Verdict, r.Check, render.Inert(r.Detail))
		if r.Fix != "" {
			fmt.Fprintf(&out, row, "", "", "fix: "+render.Inert(r.Fix))
		}
	}
	_, err := io.WriteString(w, out.String())
	return err
}
