package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

// impactRows is how many rows of a list are shown without --all.
const impactRows = 40

// drainWithin is how long a drain has to take effect once --check-drain has called it safe. Another check that needs
// the same cable waits that out, and still has half of its minute left for traces.
const drainWithin = api.TracedWithin / 2

func impactCommand() *cli.Command {
	return judging(runImpact, &cli.Command{
		Name:  "impact",
		Usage: "say whose traffic crosses a link, and what draining it would leave",
		Description: "With --check-drain it exits with 0 only if a drain is safe, with 1 if it is unsafe,\n" +
			"and with 2 if that is unknown. Any failure exits with 2.",
		ArgsUsage: "FINDING | DEVICE:PORT",
		Flags: connectFlags(
			jsonFlag(),
			&cli.BoolFlag{Name: "all", Usage: "list every host", Sources: env("all")},
			&cli.BoolFlag{
				Name: "check-drain", Sources: env("check-drain"),
				Usage: "wait for fresh traces, exit by the verdict, and reserve a safe drain for 30 s",
			},
		),
	})
}

func runImpact(ctx context.Context, cmd *cli.Command) (api.Outcome, error) {
	if cmd.NArg() != 1 {
		return "", errors.New("impact takes the ID of a finding, or DEVICE:PORT")
	}
	query := url.Values{"finding": {cmd.Args().First()}}
	if device, port, ok := strings.Cut(cmd.Args().First(), ":"); ok {
		query = url.Values{"device": {device}, "port": {port}}
	}
	c, err := connect(cmd, creds.Viewer)
	if err != nil {
		return "", err
	}
	ask, rows := askImpact, impactRows
	if cmd.Bool("check-drain") {
		ask = func(ctx context.Context, c *client.Client, query url.Values) (*api.Impact, error) {
			return awaitTraces(ctx, c, query, cmd.ErrWriter)
		}
	}
	if cmd.Bool("all") {
		rows = 0
	}
	answer, err := ask(ctx, c, query)
	err = show(cmd, answer, err, func(w io.Writer, answer *api.Impact) error { return render.Impact(w, answer, rows) })
	switch {
	case err != nil:
		return "", err
	case !cmd.Bool("check-drain"), answer.Drain.Safety == api.Safe:
		return api.Clean, nil
	case answer.Drain.Safety == api.Unsafe:
		return api.Harmed, nil
	}
	return api.CannotSay, nil
}

func askImpact(ctx context.Context, c *client.Client, query url.Values) (*api.Impact, error) {
	var answer api.Impact
	return &answer, c.Do(ctx, http.MethodGet, api.PathImpact+"?"+query.Encode(), nil, &answer)
}

// awaitTraces counts only on cables that traces cross from now on, since one may have died a moment ago.
func awaitTraces(ctx context.Context, c *client.Client, query url.Values, progress io.Writer) (*api.Impact, error) {
	const poll, quietFor = 250 * time.Millisecond, 3 * time.Second
	query.Set("reserve", drainWithin.String())
	for began, told := clock.Mono(), false; ; {
		waited := clock.Mono() - began
		query.Set("within", waited.String())
		answer, err := askImpact(ctx, c, query)
		if err != nil || !answer.Drain.Pending || waited > api.TracedWithin {
			return answer, err
		}
		if waited > quietFor && !told {
			told = true
			fmt.Fprintln(progress, "dropsight: waiting up to a minute, because", answer.Drain.Summary)
		}
		if !clock.Sleep(ctx, poll) {
			return nil, ctx.Err()
		}
	}
}
