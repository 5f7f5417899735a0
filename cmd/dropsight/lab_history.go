package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/clock"
	"dropsight/internal/lab/history"
	"dropsight/internal/lab/history/nemesis"
	"dropsight/internal/lab/history/recorder"
	"dropsight/internal/render"
)

func labHistoryCommand() *cli.Command {
	return &cli.Command{
		Name:  "history",
		Usage: "load collectors while random faults hit them, and check what clients saw; exits 0 only if every promise held",
		Description: "With --collectors it loads new collectors that you run and harm yourself. They need a topology, and must all be up at the end.\n\n" +
			"The kinds of faults are " + strings.Join(nemesis.Kinds(), ", ") + ".",
		Flags: []cli.Flag{
			&cli.IntFlag{Name: "nodes", Value: 3, Usage: "how many collectors to run", Sources: env("nodes"), Validator: within(1, 7)},
			&cli.IntFlag{Name: "faults", Value: 200, Usage: "how many faults to draw", Sources: env("faults"), Validator: within(1, 10000)},
			&cli.StringSliceFlag{Name: "kinds", Usage: "draw only faults of these `KINDS` (default: all but operations)", Sources: env("kinds")},
			&cli.BoolFlag{Name: "operations", Usage: "also change members, restore twice and move cables amid the faults", Sources: env("operations")},
			&cli.StringFlag{Name: "from", Usage: "start the nodes on an older `BINARY`, and upgrade them one by one amid the faults", Sources: env("from")},
			&cli.Uint64Flag{Name: "seed", Value: 1, Usage: "for the faults and the load", Sources: env("seed")},
			&cli.IntFlag{Name: "rate", Value: 1000, Usage: "reports a second", Sources: env("rate"), Validator: within(10, 100000)},
			&cli.StringFlag{Name: "out", Usage: "keep the verdict, the history, the topology and the nodes' logs in `DIR`", Sources: env("out")},
			// These have no environment variables, which may well name collectors that are in use.
			&cli.StringSliceFlag{Name: "collectors", Usage: "load the collectors at `HOST:PORT,...`, and cause no faults"},
			&cli.StringFlag{Name: "credentials", Usage: "with --collectors: the `DIR` that dropsight init wrote"},
			&cli.DurationFlag{Name: "duration", Value: 5 * time.Minute, Usage: "with --collectors: how long to load them"},
		},
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.IsSet("collectors") {
				return checkHistory(recordGiven)(ctx, cmd)
			}
			return sandboxed(checkHistory(recordNemesis))(ctx, cmd)
		},
	}
}

func within(least, most int) func(int) error {
	return func(n int) error {
		if n < least || n > most {
			return fmt.Errorf("it must be %d to %d", least, most)
		}
		return nil
	}
}

func recordNemesis(ctx context.Context, cmd *cli.Command, out *os.Root) (*history.History, error) {
	return nemesis.Run(ctx, nemesis.Options{
		Nodes: cmd.Int("nodes"), Faults: cmd.Int("faults"), Kinds: cmd.StringSlice("kinds"), From: cmd.String("from"),
		Operations: cmd.Bool("operations"), Rate: float64(cmd.Int("rate")), Seed: cmd.Uint64("seed"), Out: out, Progress: cmd.ErrWriter,
	})
}

func recordGiven(ctx context.Context, cmd *cli.Command, _ *os.Root) (*history.History, error) {
	nodes, err := collectorAddresses(cmd)
	if err != nil {
		return nil, err
	}
	if !cmd.IsSet("credentials") {
		return nil, errors.New("give --credentials: the directory that `dropsight init` wrote")
	}
	r, err := recorder.Start(ctx, recorder.Config{Nodes: nodes, Credentials: cmd.String("credentials"), Rate: float64(cmd.Int("rate")), Seed: cmd.Uint64("seed")})
	if err != nil {
		return nil, err
	}
	clock.Sleep(ctx, cmd.Duration("duration"))
	return r.Stop(ctx), ctx.Err()
}

func checkHistory(record func(context.Context, *cli.Command, *os.Root) (*history.History, error)) cli.ActionFunc {
	return func(ctx context.Context, cmd *cli.Command) (err error) {
		var out *os.Root
		if dir := cmd.String("out"); dir != "" {
			if err := os.MkdirAll(dir, 0o755); err != nil {
				return err
			}
			if out, err = os.OpenRoot(dir); err != nil {
				return err
			}
		}
		h, err := record(ctx, cmd, out)
		if err != nil {
			return err
		}
		verdict := history.Check(h)
		if err = verdict.Print(cmd.Writer); out != nil {
			err = errors.Join(err, saveHistory(out, h, verdict))
		}
		if err == nil && !verdict.OK {
			return cli.Exit("", 1)
		}
		return err
	}
}

func saveHistory(out *os.Root, h *history.History, verdict *history.Verdict) error {
	var summary, record bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&record, gzip.BestSpeed) // fails only for a bad level
	return errors.Join(
		render.JSON(&summary, verdict), json.NewEncoder(zip).Encode(h), zip.Close(),
		out.WriteFile("verdict.json", summary.Bytes(), 0o644), out.WriteFile("history.json.gz", record.Bytes(), 0o644))
}
