package sim

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"
)

// Row is a campaign with its result.
type Row struct {
	Campaign
	*Result
}

// Print writes rows as a table.
func Print(w io.Writer, rows []Row) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "BACKGROUND\tMEASURED\tPORT RATE\tLOSS\tFOR\tFAULTS\tNAMED\tSHORTLISTED\tP50\tP99\tFALSE BLAMES\tFALSE FINDINGS\tREPEATS\tFLEET-DAYS\tFIRST LOSS <50ms\tP99\tONSET <50ms\tBOUNDED")
	for _, r := range rows {
		fmt.Fprintf(t, "%g\t%.2g\t%.0f\t%g%%\t%s\t%d\t%s\t%d\t%s\t%s\t%d\t%d\t%d\t%.3f\t%s\t%s\t%s\t%s\n",
			r.Background, r.Measured, r.Target, 100*r.Rate, r.For, r.Result.Faults,
			percent(float64(r.Named)/float64(r.Result.Faults)), r.Shortlisted,
			figure("%.2fs", r.Seconds.Quantile(0.5)), figure("%.2fs", r.Seconds.Quantile(0.99)),
			r.FalseBlames, r.FalseFindings, r.Repeats, r.FleetDays,
			percent(r.FirstLossError.Within(50)), figure("%.0fms", r.FirstLossError.Quantile(0.99)),
			percent(r.OnsetError.Within(50)), percent(float64(r.OnsetsBounded)/float64(r.Named)))
	}
	return t.Flush()
}

func percent(share float64) string { return figure("%.2f%%", 100*share) }

func figure(format string, v float64) string {
	switch {
	case math.IsNaN(v):
		return "-"
	case math.IsInf(v, 1):
		return "never"
	}
	return fmt.Sprintf(format, v)
}
