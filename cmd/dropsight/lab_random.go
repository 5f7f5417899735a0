package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/urfave/cli/v3"

	"dropsight/internal/lab/batch"
)

func labRandomCommand() *cli.Command {
	return &cli.Command{
		Name:  "random",
		Usage: "draw, run and score random scenarios side by side, and keep each one that fails",
		Flags: []cli.Flag{
			&cli.IntFlag{Name: "runs", Value: 10, Usage: "how many to run", Validator: atLeast(1), Sources: env("runs")},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "decides the scenarios, together with each one's number", Sources: env("seed")},
			&cli.IntFlag{Name: "first", Usage: "the number of the first run", Validator: atLeast(0), Sources: env("first")},
			&cli.IntFlag{Name: "cores", Value: 4, Usage: "cores for a small lab; a middling one gets twice as many", Validator: atLeast(1), Sources: env("cores")},
			&cli.StringFlag{Name: "out", Value: "dropsight-random", Usage: "keep the failed runs in `DIR`", Sources: env("out")},
			&cli.BoolFlag{Name: "keep-all", Usage: "keep the runs that pass too", Sources: env("keep-all")},
			missesFlag(),
		},
		Action: func(ctx context.Context, cmd *cli.Command) error {
			totals, err := batch.Random{
				Seed: cmd.Uint64("seed"), First: cmd.Int("first"), Runs: cmd.Int("runs"),
				Cores: cmd.Int("cores"), Out: cmd.String("out"), KeepAll: cmd.Bool("keep-all"),
			}.Run(ctx, cmd.Writer)
			return batchExit(cmd, totals, err)
		},
	}
}

func labReplayCommand() *cli.Command {
	return &cli.Command{
		Name:      "replay",
		Usage:     "play the recordings of earlier runs through this binary's locator, and score them again",
		ArgsUsage: "DIR...",
		Flags: []cli.Flag{
			&cli.BoolFlag{Name: "verbose", Aliases: []string{"v"}, Usage: "print the true times and ports beside every version of each finding"},
			&cli.BoolFlag{Name: "as-run", Usage: "score the findings that the runs had, and play nothing"},
			missesFlag(),
		},
		Action: func(_ context.Context, cmd *cli.Command) error {
			if cmd.NArg() == 0 {
				return errors.New("give the --out folder of lab run or lab random")
			}
			totals, err := batch.Replay{Verbose: cmd.Bool("verbose"), AsRun: cmd.Bool("as-run")}.Run(cmd.Args().Slice(), cmd.Writer)
			return batchExit(cmd, totals, err)
		},
	}
}

func missesFlag() cli.Flag {
	return &cli.IntFlag{Name: "misses", Usage: "exit 0 although `N` reported faults fell short; never after a false blame", Validator: atLeast(0), Sources: env("misses")}
}

func atLeast(least int) func(int) error {
	return func(n int) error {
		if n < least {
			return fmt.Errorf("it must be %d or more", least)
		}
		return nil
	}
}

func batchExit(cmd *cli.Command, totals *batch.Totals, err error) error {
	if err == nil && !totals.Passed(cmd.Int("misses")) {
		return cli.Exit("", 1)
	}
	return err
}
