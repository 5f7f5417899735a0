package main

import (
	"context"
	"encoding/json"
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
	list := func(name string, value float64, usage string) cli.Flag {
		return &cli.FloatSliceFlag{Name: name, Value: []float64{value}, Usage: usage, Sources: env(name)}
	}
	trouble := func(name, usage string) cli.Flag {
		return &cli.FloatFlag{Name: name, Category: "trouble, per second in a fleet", Usage: usage, Sources: env(name)}
	}
	return &cli.Command{
		Name:      "simulate",
		Usage:     "inject thousands of faults into the real planner, tracer and locator, in virtual time",
		ArgsUsage: "[TOPOLOGY]",
		Description: "Without a topology file, the fleet is 4,000 hosts under 320 switches. " +
			"Each combination of the flags that take lists gives one column.",
		Flags: []cli.Flag{
			jsonFlag(),
			&cli.IntFlag{Name: "faults", Value: 1000, Usage: "faults for each column", Sources: env("faults")},
			list("background", 0, "mean loss on the longest healthy paths"),
			list("uneven", 0, "standard deviation of the logarithm of a healthy link's loss, such as 1.15"),
			list("loss", plan.PromisedLoss, "share of packets that a fault drops"),
			list("seconds", 2, "how long a fault lasts"),
			list("target", 0, "probes/s per port before follow-ups; 0 is the planner's"),
			list("follow-up", 0, "probes in a follow-up; 0 is the planner's, and -1 none"),
			list("threshold", 0, "score that a finding needs; 0 is the locator's"),
			&cli.BoolFlag{Name: "tests", Value: true, Usage: "let the agents take part in the leader's tests", Sources: env("tests")},
			&cli.BoolFlag{Name: "charge", Usage: "let the locator's calls take as long as they really do; no run then repeats", Sources: env("charge")},
			&cli.BoolFlag{Name: "lived-in", Usage: "add an uneven background, standing faults and all kinds of trouble", Sources: env("lived-in")},
			realisticFlag(),
			&cli.BoolFlag{Name: "switches", Usage: "put each fault on every link of a switch", Sources: env("switches")},
			&cli.FloatFlag{Name: "imbalance", Usage: "most by which a link's ECMP weight is off 1, such as 0.3", Sources: env("imbalance")},
			&cli.FloatFlag{Name: "step-up", Usage: "`FACTOR` by which the background grows halfway through", Sources: env("step-up")},
			trouble("pauses", "of an agent, for 0.1 to 10 s"),
			trouble("kills", "of an agent, which is back in 1 to 20 s"),
			trouble("cut-offs", "of an agent from the collectors, for 2 to 60 s"),
			trouble("overloads", "of a receiver, for 0.1 to 5 s"),
			trouble("drains", "of a cable between switches, for 10 to 60 s"),
			trouble("cable-downs", "like drains, but routes take up to 1 s to move"),
			trouble("bursts", "of congestion on a link, for 1 to 50 ms"),
			&cli.DurationFlag{Name: "warm-up", Value: 30 * time.Second, Usage: "time before a fleet's first fault", Sources: env("warm-up")},
			&cli.DurationFlag{Name: "failover", Usage: "`TIME` at which each fleet's leader is replaced", Sources: env("failover")},
			&cli.DurationFlag{Name: "every", Value: 500 * time.Millisecond, Usage: "time between faults in a fleet", Sources: env("every")},
			&cli.DurationFlag{Name: "quiet", Usage: "time without faults to add to each fleet, to count false findings", Sources: env("quiet")},
			&cli.IntFlag{Name: "fleets", Value: 8, Usage: "independent fleets to run in parallel", Sources: env("fleets")},
			&cli.IntFlag{Name: "only", Usage: "run just the fleet of this `NUMBER`, to see a miss again", Sources: env("only")},
			&cli.DurationFlag{Name: "watch", Usage: "with --only, print that fleet's debug log for 5 s from this `TIME` on, and stop", Sources: env("watch")},
			&cli.StringFlag{Name: "profile", Value: plan.Standard, Usage: "standard or precise", Sources: env("profile")},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "the same seed gives the same figures", Sources: env("seed")},
			&cli.BoolFlag{Name: "coverage", Usage: "instead, count the paths and pairs of hosts that a minute of the rotation misses", Sources: env("coverage")},
			&cli.BoolFlag{Name: "sum", Usage: "instead, add up the files given, which --json wrote in runs with different seeds", Sources: env("sum")},
		},
		Action: labSimulate,
	}
}

func labSimulate(ctx context.Context, cmd *cli.Command) error {
	if cmd.Bool("sum") {
		rows, err := readSimulated(cmd.Args().Slice())
		return show(cmd, sim.Sum(rows), err, sim.Print)
	}
	t, err := simulatedTopology(cmd.Args().First())
	if err != nil {
		return err
	}
	campaigns := simulatedCampaigns(cmd, t)
	if cmd.Bool("coverage") {
		fleet, err := sim.New(campaigns[0].Config)
		if err != nil {
			return err
		}
		return show(cmd, fleet.Cover(time.Minute, time.Minute), nil, sim.PrintCoverage)
	}
	var rows []sim.Row
	for _, c := range campaigns {
		var result *sim.Result
		if result, err = c.Run(ctx); err != nil {
			break
		}
		rows = append(rows, sim.Row{Campaign: c, Result: result})
	}
	if len(rows) == 0 {
		return err
	}
	return errors.Join(err, show(cmd, rows, nil, sim.Print))
}

// simulatedCampaigns returns one for each combination of the lists.
func simulatedCampaigns(cmd *cli.Command, t *topology.Topology) []sim.Campaign {
	all := []sim.Campaign{{
		Config: sim.Config{
			Topology: t, Profile: cmd.String("profile"), Seed: cmd.Uint64("seed"), Imbalance: cmd.Float("imbalance"), Tests: cmd.Bool("tests"), Charge: cmd.Bool("charge"),
			Trouble: sim.Trouble{
				Pauses: cmd.Float("pauses"), Kills: cmd.Float("kills"), CutOffs: cmd.Float("cut-offs"), Overloads: cmd.Float("overloads"),
				Drains: cmd.Float("drains"), CableDowns: cmd.Float("cable-downs"), Bursts: cmd.Float("bursts"),
			},
		},
		Fleets: cmd.Int("fleets"), Only: cmd.Int("only"), Faults: cmd.Int("faults"), Switches: cmd.Bool("switches"), StepUp: cmd.Float("step-up"),
		WarmUp: cmd.Duration("warm-up"), Every: cmd.Duration("every"), Quiet: cmd.Duration("quiet"), Watch: cmd.Duration("watch"), Log: cmd.Root().ErrWriter,
	}}
	all[0].Failover = cmd.Duration("failover")
	vary := func(flag string, set func(*sim.Campaign, float64)) {
		var varied []sim.Campaign
		for _, c := range all {
			for _, v := range cmd.FloatSlice(flag) {
				set(&c, v)
				varied = append(varied, c)
			}
		}
		all = varied
	}
	vary("background", func(c *sim.Campaign, v float64) { c.Background = v })
	vary("uneven", func(c *sim.Campaign, v float64) { c.Uneven = v })
	vary("loss", func(c *sim.Campaign, v float64) { c.Rate = v })
	vary("seconds", func(c *sim.Campaign, v float64) { c.For = time.Duration(v * float64(time.Second)) })
	vary("follow-up", func(c *sim.Campaign, v float64) { c.FollowUp = int(v) })
	vary("target", func(c *sim.Campaign, v float64) { c.Target = v })
	vary("threshold", func(c *sim.Campaign, v float64) { c.Threshold = v })
	for i := range all {
		if cmd.Bool("realistic") {
			all[i].MakeRealistic(sim.UsualStart)
		}
		if cmd.Bool("realistic") || cmd.Bool("lived-in") {
			all[i].LiveIn()
		}
	}
	return all
}

func readSimulated(paths []string) (all []sim.Row, err error) {
	if len(paths) == 0 {
		return nil, errors.New("--sum takes the files that --json wrote")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var rows []sim.Row
		if err := json.Unmarshal(text, &rows); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, rows...)
	}
	return all, nil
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
