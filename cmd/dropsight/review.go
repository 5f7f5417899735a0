package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func reviewCommand() *cli.Command {
	return &cli.Command{
		Name:  "review",
		Usage: "say what keeps failing: the worst links, repeats, trends and bad minutes",
		Flags: connectFlags(
			jsonFlag(),
			&cli.BoolFlag{Name: "csv", Usage: "print CSV", Sources: env("csv")},
			&cli.StringFlag{Name: "html", Usage: "write one `FILE` with plots", TakesFile: true, Sources: env("html")},
			&cli.StringFlag{Name: "since", Usage: "from `WHEN`: an age (30d) or a time", DefaultText: "30d", Sources: env("since")},
			&cli.StringFlag{Name: "until", Usage: "up to `WHEN`", DefaultText: "now", Sources: env("until")},
			&cli.StringFlag{
				Name: "by", Usage: "group the hosts by an extra `COLUMN` of the topology file",
				DefaultText: "cluster, if there is one", Sources: env("review-by"),
			},
		),
		Action: runReview,
	}
}

func runReview(ctx context.Context, cmd *cli.Command) error {
	if cmd.NArg() > 0 {
		return fmt.Errorf("review takes only flags, not %q", cmd.Args().First())
	}
	if cmd.Bool("csv") && cmd.Bool("json") {
		return errors.New("--csv does not go with --json")
	}
	since, until, err := parseRange(cmd.String("since"), cmd.String("until"), clock.Wall())
	if err != nil {
		return err
	}
	c, err := connect(cmd, creds.Viewer)
	if err != nil {
		return err
	}
	query := url.Values{"by": {cmd.String("by")}}
	for name, t := range map[string]time.Time{"since": since, "until": until} {
		if !t.IsZero() {
			query.Set(name, t.Format(time.RFC3339Nano))
		}
	}
	var answer api.Review
	if err := c.Do(ctx, http.MethodGet, api.PathReview+"?"+query.Encode(), nil, &answer); err != nil {
		return err
	}
	if path := cmd.String("html"); path != "" {
		var page bytes.Buffer
		if err := render.ReviewHTML(&page, &answer); err != nil {
			return err
		}
		if err := os.WriteFile(path, page.Bytes(), 0o644); err != nil {
			return err
		}
	}
	if cmd.Bool("csv") {
		return render.ReviewCSV(cmd.Writer, &answer)
	}
	return show(cmd, &answer, nil, render.Review)
}
