package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/urfave/cli/v3"

	"dropsight/internal/plan"
	"dropsight/internal/render"
	"dropsight/internal/topology"
)

// traceRateFlag is zero unless it is given, so that a collector's saved options stay as they were without it.
func traceRateFlag() cli.Flag {
	return &cli.FloatFlag{
		Name: "trace-rate", Usage: "a switch can give `N` replies a second to traces", DefaultText: strconv.Itoa(plan.DefaultTraceRate), Sources: env("trace-rate"),
		Validator: func(rate float64) error {
			if rate == 0 {
				return errors.New("it must be above zero: no port can be named without traces")
			}
			return nil
		},
	}
}

func planCommand() *cli.Command {
	return &cli.Command{
		Name:      "plan",
		Usage:     "show what probing a topology would cost, and what it would miss",
		ArgsUsage: "FILE",
		Flags: []cli.Flag{
			jsonFlag(),
			&cli.StringFlag{Name: "profile", Value: plan.Standard, Usage: "standard or precise", Sources: env("profile")},
			&cli.FloatFlag{Name: "background", Usage: "loss per path on the healthy fabric, as a `FRACTION` such as 1e-5", Sources: env("background")},
			&cli.IntFlag{Name: "mtu", Value: 1500, Usage: "IP length of full-size probes", Sources: env("mtu")},
			&cli.FloatFlag{Name: "max-mbit", Usage: "the most `MBIT`/s that any host sends, tests included", DefaultText: "what the profile needs", Sources: env("max-mbit")},
			traceRateFlag(),
			classesFlag(),
		},
		Action: func(_ context.Context, cmd *cli.Command) error {
			if cmd.NArg() != 1 {
				return errors.New("plan takes one topology file")
			}
			signal.Reset(os.Interrupt, syscall.SIGTERM) // planning cannot be cancelled, and leaves nothing to tidy
			t, err := topology.Load(cmd.Args().First())
			if err != nil {
				return err
			}
			classes, ect, err := parseClasses(cmd.StringSlice("classes"))
			if err != nil {
				return err
			}
			p, err := plan.New(t, plan.Options{
				Profile: cmd.String("profile"), Background: cmd.Float("background"), MTU: cmd.Int("mtu"), MaxMbit: cmd.Float("max-mbit"),
				TraceRate: cmd.Float("trace-rate"), Classes: classes, ECT: ect,
			})
			if err != nil {
				return err
			}
			summary := p.Summary()
			if summary.Hosts == 0 {
				return errors.New("nothing to probe: the topology needs two hosts with addresses of one family, and a path between them")
			}
			if err := show(cmd, summary, nil, render.Plan); err != nil || len(summary.Unprobed) == 0 {
				return err
			}
			return fmt.Errorf("the plan leaves out %d of %d hosts, such as %s: %s",
				len(summary.Unprobed), len(summary.Unprobed)+summary.Hosts, summary.Unprobed[0], summary.WhyUnprobed[summary.Unprobed[0]])
		},
	}
}
