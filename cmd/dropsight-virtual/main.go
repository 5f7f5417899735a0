// Command dropsight-virtual is `dropsight lab run` and `dropsight lab random` in virtual time.
// Build it with internal/lab/virtual/build.sh.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/urfave/cli/v3"

	"dropsight/internal/lab"
	"dropsight/internal/lab/batch"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/lab/score"
	"dropsight/internal/lab/virtual"
)

func main() {
	if !testing.Testing() {
		exit(nil, errors.New("build it with internal/lab/virtual/build.sh, or `make virtual`"))
	}
	random := batch.Command(1, func(cmd *cli.Command) []string { return player(cmd, cmd.Uint64("variant")) })
	root := &cli.Command{
		Name: "dropsight-virtual", Usage: "run real agents and collectors on the lab's fabric, in virtual time",
		Flags: []cli.Flag{
			&cli.Uint64Flag{Name: "variant", Usage: "play the same scenario with other timing"},
			&cli.FloatFlag{Name: "stalls", Value: 2, Usage: "hold each agent up so many times a second, for up to 20 ms"},
			&cli.IntFlag{Name: "pairs", Usage: "at the end, ask about `N` random pairs of hosts and spans, and judge the answers"},
			&cli.BoolFlag{Name: "debug", Usage: "log more, and write a CPU profile"},
		},
		Commands: []*cli.Command{runCommand(), random, filesCommand()},
	}
	if err := root.Run(context.Background(), os.Args); err != nil {
		exit(nil, err)
	}
}

// player returns the arguments that play one scenario of a batch.
func player(cmd *cli.Command, variant uint64) []string {
	return []string{"run", "--variant", fmt.Sprint(variant), "--stalls", fmt.Sprint(cmd.Float("stalls")), "--pairs", fmt.Sprint(cmd.Int("pairs")), "--debug=" + strconv.FormatBool(cmd.Bool("debug"))}
}

func filesCommand() *cli.Command {
	return &cli.Command{
		Name: "files", Usage: "run scenarios side by side, each in several timings, and keep each run that fails", ArgsUsage: "SCENARIO...",
		Flags: append(batch.Flags(1, "dropsight-files"), &cli.Uint64Flag{Name: "variants", Value: 1, Usage: "how many timings, from --variant on"}),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() == 0 {
				return errors.New("give scenario files")
			}
			return batch.Action(ctx, cmd, func(yield func(batch.Play, error) bool) {
				for _, path := range cmd.Args().Slice() {
					s, err := scenario.Load(path)
					for i := range cmd.Uint64("variants") {
						variant := cmd.Uint64("variant") + i
						name := fmt.Sprintf("%s@%d", strings.TrimSuffix(filepath.Base(path), ".yaml"), variant)
						if !yield(batch.Play{Name: name, Scenario: s, Player: player(cmd, variant)}, err) {
							return
						}
					}
				}
			})
		},
	}
}

func runCommand() *cli.Command {
	return &cli.Command{
		Name: "run", Usage: "run a scenario and score it; exits 0 only if every promise held", ArgsUsage: "SCENARIO",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "out", Required: true, Usage: "keep the truth log, findings, score and logs in `DIR`"},
			&cli.BoolFlag{Name: "no-truth-log", Usage: "leave truth.jsonl out"},
		},
		Action: func(_ context.Context, cmd *cli.Command) error {
			if cmd.NArg() != 1 {
				return errors.New("give one scenario file")
			}
			s, err := scenario.Load(cmd.Args().First())
			if err != nil {
				return err
			}
			virtual.Run(s, virtual.Options{
				Options: lab.Options{Out: cmd.String("out"), NoTruthLog: cmd.Bool("no-truth-log"), Pairs: cmd.Int("pairs"), Stdout: cmd.Root().Writer, Stderr: cmd.Root().ErrWriter},
				Variant: cmd.Uint64("variant"), Stalls: cmd.Float("stalls"), Debug: cmd.Bool("debug"),
			}, exit)
			return nil
		},
	}
}

// exit gives 1 for a broken promise, and 2 if there is no score.
func exit(result *score.Score, err error) {
	switch {
	case err != nil:
		fmt.Fprintln(os.Stderr, "dropsight-virtual:", err)
		os.Exit(2)
	case !result.OK:
		os.Exit(1)
	}
	syscall.Exit(0) // os.Exit(0) is an error in a test
}
