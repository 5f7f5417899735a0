// Command pathmap compares tracing on demand with a standing path map, in the simulation. It prints one line.
// The runs behind the journal's figures are: xargs -L1 go run ./bench/pathmap < bench/pathmap/runs.txt
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/sim"
	"dropsight/internal/topology"
)

func main() {
	var c sim.Campaign
	racks := flag.Int("racks", 0, "racks in each of three pods; 0 is the reference fleet of 4,000 hosts")
	hosts := flag.Int("hosts", 19, "in each of those racks")
	uplinks := flag.Int("uplinks", 4, "of each aggregation switch")
	coverage := flag.Bool("coverage", false, "count the paths that a minute misses")
	flag.StringVar((*string)(&c.Tracing.Mode), "mode", "", "map, map-first or demand-first; otherwise on demand")
	flag.IntVar(&c.Tracing.Tuples, "k", 0, "five-tuples for each pair of hosts")
	flag.Float64Var(&c.Tracing.Budget, "budget", 1, "times the plan's budget")
	flag.BoolVar(&c.Tracing.Wary, "wary", false, "drop entries near one that has changed")
	flag.DurationVar(&c.Tracing.Preheat, "preheat", 24*time.Hour, "how long the maps have been running")
	flag.Uint64Var(&c.Seed, "seed", 1, "")
	flag.Float64Var(&c.Background, "background", 0, "")
	flag.IntVar(&c.Fleets, "fleets", 1, "")
	flag.IntVar(&c.Faults, "faults", 400, "")
	flag.Float64Var(&c.Rate, "loss", 0.0003, "")
	flag.Float64Var(&c.TupleShare, "share", 0, "of five-tuples that a fault harms")
	flag.DurationVar(&c.For, "for", 2*time.Second, "")
	flag.DurationVar(&c.Every, "every", 200*time.Millisecond, "")
	flag.DurationVar(&c.Quiet, "quiet", 0, "")
	flag.IntVar(&c.Reroute.Cables, "cables", 0, "that go down, or come back")
	flag.IntVar(&c.Reroute.Tier, "tier", 1, "whose uplinks they are")
	flag.BoolVar(&c.Reroute.Resilient, "resilient", false, "")
	flag.BoolVar(&c.Reroute.Back, "back", false, "")
	flag.DurationVar(&c.Reroute.Lead, "lead", 0, "")
	flag.Parse()
	if c.Tracing.Mode != sim.OnDemand && c.Tracing.Tuples == 0 {
		log.Fatal("a map needs -k")
	}

	spec := clos.Tessaloop()
	if spec.AggUplinks = *uplinks; *racks > 0 {
		pod := slices.Repeat([]int{*hosts}, *racks)
		spec.Hosts = [][][]int{{pod, pod, pod}}
	}
	c.Topology = must(topology.Parse(must(clos.New(spec)).CSV()))
	args := strings.Join(os.Args[1:], " ")
	if *coverage {
		fmt.Printf("%s: %+v\n", args, must(sim.New(c.Config)).Cover(0, time.Minute))
		return
	}
	r := must(c.Run(context.Background()))
	t := r.Tracing
	fmt.Printf("%s: named %d/%d touched %d listed %d p50 %.2f p99 %.2f | false links %d switches %d findings %d | asked/s %.0f held %.1f%% stale %.2f%% %d kB\n",
		args, r.Named, r.Faults, t.Touched, r.Shortlisted, r.Seconds.Quantile(0.5), r.Seconds.Quantile(0.99), r.FalseBlames, t.Switches, r.FalseFindings,
		t.Busiest, 100*float64(t.Held)/float64(t.Wanted), 100*float64(t.Stale)/float64(t.Held), t.Bytes/1000)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
