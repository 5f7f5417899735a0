package batch

import (
	"context"
	"fmt"
	"iter"

	"github.com/urfave/cli/v3"

	"dropsight/internal/flags"
	"dropsight/internal/lab/random"
)

// Command is `lab random`. A small lab gets so many cores by default, and run returns the arguments with which this binary plays one scenario.
func Command(cores int, run func(*cli.Command) []string) *cli.Command {
	return &cli.Command{
		Name:  "random",
		Usage: "draw, run and score random scenarios side by side, and keep each one that fails",
		Flags: append([]cli.Flag{
			&cli.IntFlag{Name: "runs", Value: 10, Usage: "how many to run", Validator: atLeast(1), Sources: flags.Env("runs")},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "decides the scenarios, together with each one's number", Sources: flags.Env("seed")},
			&cli.IntFlag{Name: "first", Usage: "the number of the first run", Validator: atLeast(0), Sources: flags.Env("first")},
			&cli.BoolFlag{Name: "floors", Usage: "draw only faults of 0.03% for 2 s, two or three at a time", Sources: flags.Env("floors")},
			&cli.FloatFlag{
				Name: "wrong-rows", Sources: flags.Env("wrong-rows"),
				Usage: "give the collectors a topology file with this `SHARE` of its rows wrong, such as 0.03",
			},
		}, Flags(cores, "dropsight-random")...),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			draw, kind := random.Draw, "random"
			if cmd.Bool("floors") {
				draw, kind = random.DrawFloors, "floors"
			}
			return Action(ctx, cmd, func(yield func(Play, error) bool) {
				for i := cmd.Int("first"); i < cmd.Int("first")+cmd.Int("runs"); i++ {
					s, err := draw(cmd.Uint64("seed"), i)
					if share := cmd.Float("wrong-rows"); share != 0 && err == nil {
						s, err = random.WithWrongRows(s, share)
					}
					if !yield(Play{fmt.Sprintf("%s-%d-%d", kind, cmd.Uint64("seed"), i), s, run(cmd)}, err) {
						return
					}
				}
			})
		},
	}
}

// Flags are those that Action reads, with these defaults.
func Flags(cores int, out string) []cli.Flag {
	return []cli.Flag{
		&cli.IntFlag{Name: "cores", Value: cores, Usage: "cores for a small lab; a middling real one gets twice as many", Validator: atLeast(1), Sources: flags.Env("cores")},
		&cli.StringFlag{Name: "out", Value: out, Usage: "keep the failed runs in `DIR`", Sources: flags.Env("out")},
		&cli.BoolFlag{Name: "keep-all", Usage: "keep the runs that pass too", Sources: flags.Env("keep-all")},
		&cli.IntFlag{Name: "misses", Usage: "exit 0 although `N` reported faults fell short; never after a false blame", Validator: atLeast(0), Sources: flags.Env("misses")},
		&cli.FloatFlag{Name: "placed", Usage: "judge the batch as a whole: exit 0 if no run has a grave failure, and `PERCENT` of all due faults are placed in time", Sources: flags.Env("placed")},
	}
}

// Action plays a batch for a command that has Flags.
func Action(ctx context.Context, cmd *cli.Command, plays iter.Seq2[Play, error]) error {
	totals, err := Batch{Cores: cmd.Int("cores"), Out: cmd.String("out"), KeepAll: cmd.Bool("keep-all")}.Run(ctx, plays, cmd.Root().Writer)
	switch {
	case err != nil:
		return err
	case cmd.IsSet("placed") && totals.Reached(cmd.Float("placed")), !cmd.IsSet("placed") && totals.Passed(cmd.Int("misses")):
		return nil
	}
	return cli.Exit("", 1)
}

func atLeast(least int) func(int) error {
	return func(n int) error {
		if n < least {
			return fmt.Errorf("it must be %d or more", least)
		}
		return nil
	}
}
