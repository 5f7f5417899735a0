package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

// betweenWait is how long between waits for the end of its span to be judged.
const betweenWait = 25 * time.Second

func betweenCommand() *cli.Command {
	return judging(runBetween, &cli.Command{
		Name:  "between",
		Usage: "say whether the network harmed traffic between two hosts",
		Description: "It exits with 0 only if every link of every path between them was watched throughout and harmed nothing,\n" +
			"with 1 if packets were harmed, and with 2 if it cannot say.",
		ArgsUsage: "HOST HOST",
		Flags: connectFlags(
			jsonFlag(),
			&cli.StringFlag{Name: "since", Usage: "from `WHEN`: an age (1h, 7d) or a time", DefaultText: "5 minutes before the end", Sources: env("since")},
			&cli.StringFlag{Name: "until", Usage: "up to `WHEN`", DefaultText: "the latest that can be judged", Sources: env("until")},
		),
	})
}

func runBetween(ctx context.Context, cmd *cli.Command) (api.Outcome, error) {
	if cmd.NArg() != 2 {
		return "", errors.New("between takes two hosts, by name or address")
	}
	since, until, err := parseRange(cmd.String("since"), cmd.String("until"), clock.Wall())
	if err != nil {
		return "", err
	}
	c, err := connect(cmd, creds.Viewer)
	if err != nil {
		return "", err
	}
	ask := func(since, until time.Time) (answer api.Between, err error) {
		q := url.Values{"a": {cmd.Args().Get(0)}, "b": {cmd.Args().Get(1)}}
		for name, t := range map[string]time.Time{"since": since, "until": until} {
			if !t.IsZero() {
				q.Set(name, t.Format(time.RFC3339Nano))
			}
		}
		err = c.Do(ctx, http.MethodGet, api.PathBetween+"?"+q.Encode(), nil, &answer)
		return answer, err
	}
	answer, err := ask(since, until)
	unsettled := func() bool { return err == nil && answer.Pending && answer.Outcome != api.Harmed }
	if unsettled() {
		fmt.Fprintln(cmd.ErrWriter, "dropsight: waiting for any findings of the span's last seconds")
	}
	for deadline := clock.Mono() + betweenWait; unsettled() && clock.Mono() < deadline && clock.Sleep(ctx, time.Second/2); {
		answer, err = ask(since, cmp.Or(until, answer.Until)) // an answer ends at the present, though the span may not
	}
	return answer.Outcome, show(cmd, &answer, err, render.Between)
}
