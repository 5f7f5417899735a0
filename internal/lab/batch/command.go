package batch

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"dropsight/internal/flags"
)

// Command is `lab random`. A small lab gets so many cores by default, and run returns the arguments with which this binary plays one scenario.
func Command(cores int, run func(*cli.Command) []string) *cli.Command {
	return &cli.Command{
		Name:  "random",
		Usage: "draw, run and score random scenarios side by side, and keep each one that fails",
		Flags: []cli.Flag{
			&cli.IntFlag{Name: "runs", Value: 10, Usage: "how many to run", Validator: atLeast(1), Sources: flags.Env("runs")},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "decides the scenarios, together with each one's number", Sources: flags.Env("seed")},
			&cli.IntFlag{Name: "first", Usage: "the number of the first run", Validator: atLeast(0), Sources: flags.Env("first")},
			&cli.IntFlag{Name: "cores", Value: cores, Usage: "cores for a small lab; a middling real one gets twice as many", Validator: atLeast(1), Sources: flags.Env("cores")},
			&cli.StringFlag{Name: "out", Value: "dropsight-random", Usage: "keep the failed runs in `DIR`", Sources: flags.Env("out")},
			&cli.BoolFlag{Name: "keep-all", Usage: "keep the runs that pass too", Sources: flags.Env("keep-all")},
			&cli.IntFlag{Name: "misses", Usage: "exit 0 although `N` reported faults fell short; never after a false blame", Validator: atLeast(0), Sources: flags.Env("misses")},
		},
		Action: func(ctx context.Context, cmd *cli.Command) error {
			totals, err := Random{
				Seed: cmd.Uint64("seed"), First: cmd.Int("first"), Runs: cmd.Int("runs"), Player: run(cmd),
				Cores: cmd.Int("cores"), Out: cmd.String("out"), KeepAll: cmd.Bool("keep-all"),
			}.Run(ctx, cmd.Root().Writer)
			if err == nil && !totals.Passed(cmd.Int("misses")) {
				return cli.Exit("", 1)
			}
			return err
		},
	}
}

func atLeast(least int) func(int) error {
	return func(n int) error {
		if n < least {
			return fmt.Errorf("it must be %d or more", least)
		}
		return nil
	}
}
