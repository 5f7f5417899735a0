package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func labSimulateCommand() *cli.Command {
	return &cli.Command{
		Name:      "simulate",
		Usage:     "inject thousands of faults into the real planner, ledger and locator, in virtual time",
		ArgsUsage: "[TOPOLOGY]",
		Description: "Without a topology file, the fleet is 4,000 hosts under 320 switches. " +
			"Each combination of background, loss and duration gives one row.",
		Flags: []cli.Flag{
			&cli.IntFlag{Name: "faults", Value: 1000, Usage: "faults for each row", Sources: env("faults")},
			&cli.FloatSliceFlag{Name: "background", Value: []float64{0}, Usage: "loss on the longest healthy paths", Sources: env("background")},
			&cli.FloatSliceFlag{Name: "loss", Value: []float64{plan.PromisedLoss}, Usage: "share of packets that a fault drops", Sources: env("loss")},
			&cli.FloatSliceFlag{Name: "seconds", Value: []float64{2}, Usage: "how long a fault lasts", Sources: env("seconds")},
			&cli.DurationFlag{Name: "every", Value: 500 * time.Millisecond, Usage: "time between faults in a fleet", Sources: env("every")},
			&cli.DurationFlag{Name: "quiet", Usage: "time without faults to add to each fleet, to count false findings", Sources: env("quiet")},
			&cli.IntFlag{Name: "fleets", Value: 8, Usage: "independent fleets to run in parallel", Sources: env("fleets")},
			&cli.StringFlag{Name: "profile", Value: plan.Standard, Usage: "standard or precise", Sources: env("profile")},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "the same seed gives the same figures", Sources: env("seed")},
			&cli.BoolFlag{Name: "coverage", Usage: "instead, count the paths and pairs of hosts that a minute of the rotation misses", Sources: env("coverage")},
		},
		Action: labSimulate,
	}
}

func labSimulate(ctx context.Context, cmd *cli.Command) error {
	t, err := simulatedTopology(cmd.Args().First())
	if err != nil {
		return err
	}
	cfg := sim.Config{Topology: t, Profile: cmd.String("profile"), Seed: cmd.Uint64("seed")}
	if cmd.Bool("coverage") {
		fleet, err := sim.New(cfg)
		if err != nil {
			return err
		}
		c := fleet.Cover(time.Minute, time.Minute)
		fmt.Printf("One minute's %d trains missed %d of %d paths between racks, and %d of %d pairs of hosts.\n",
			c.Trains, c.PathsMissed, c.Paths, c.PairsMissed, c.Pairs)
		return nil
	}
	var rows []sim.Row
	for _, cfg.Background = range cmd.FloatSlice("background") {
		for _, loss := range cmd.FloatSlice("loss") {
			for _, seconds := range cmd.FloatSlice("seconds") {
				c := sim.Campaign{
					Config: cfg, Fleets: cmd.Int("fleets"), Faults: cmd.Int("faults"), Rate: loss,
					For: time.Duration(seconds * float64(time.Second)), Every: cmd.Duration("every"), Quiet: cmd.Duration("quiet"),
				}
				result, err := c.Run(ctx)
				if err != nil {
					return errors.Join(err, sim.Print(os.Stdout, rows))
				}
				rows = append(rows, sim.Row{Campaign: c, Result: result})
			}
		}
	}
	return sim.Print(os.Stdout, rows)
}

func simulatedTopology(path string) (*topology.Topology, error) {
	if path != "" {
		return topology.Load(path)
	}
	c, err := clos.New(clos.Tessaloop())
	if err != nil {
		return nil, err
	}
	return topology.Parse(c.CSV())
}
