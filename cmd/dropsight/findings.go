package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func findingsCommand() *cli.Command {
	return &cli.Command{
		Name:      "findings",
		Usage:     "list findings, or show one in full",
		ArgsUsage: "[ID]",
		Flags: connectFlags(
			jsonFlag(),
			&cli.BoolFlag{Name: "csv", Usage: "print CSV, with one row for each finding", Sources: env("csv")},
			&cli.StringFlag{Name: "since", Usage: "only those seen after `WHEN`: an age (1h, 7d) or a time", Sources: env("since")},
			&cli.StringFlag{Name: "until", Usage: "only those that started before `WHEN`", Sources: env("until")},
			&cli.StringFlag{Name: "device", Usage: "only those that involve the switch or host `NAME`, or list that host's traffic as harmed", Sources: env("device")},
			&cli.StringFlag{Name: "search", Usage: "only those that fit `TEXT`: DEVICE:PORT, a port, an address, or part of a name or an id", Sources: env("search")},
			&cli.StringFlag{Name: "kind", Usage: "only one `KIND`: " + strings.Join(findingChoices()["kind"], ", "), Sources: env("kind")},
			&cli.StringFlag{Name: "state", Usage: "only one `STATE`: open, closed or withdrawn", Sources: env("state")},
			&cli.IntFlag{Name: "limit", Usage: "only the `N` that changed last", DefaultText: "all", Sources: env("limit")},
			&cli.BoolFlag{
				Name: "worst-first", Usage: "list the open ones in the order in which to take them", Sources: env("worst-first"),
			},
			&cli.BoolFlag{Name: "follow", Aliases: []string{"f"}, Usage: "keep printing changes; with --json, one finding a line", Sources: env("follow")},
		),
		ShellComplete: completeChoices(findingChoices()),
		Action:        runFindings,
	}
}

func runFindings(ctx context.Context, cmd *cli.Command) error {
	filter, err := findingsFilter(cmd)
	if err != nil {
		return err
	}
	if cmd.NArg() > 1 || cmd.NArg() == 1 && cmd.Bool("follow") {
		return errors.New("findings takes one ID at most, and none with --follow")
	}
	limit := cmd.Int("limit")
	if cmd.IsSet("limit") && (limit < 1 || limit > client.MaxLatest || cmd.Bool("follow")) {
		return fmt.Errorf("--limit takes a number from 1 to %d, and does not go with --follow", client.MaxLatest)
	}
	if cmd.Bool("worst-first") && (cmd.NArg() > 0 || cmd.Bool("follow") || cmd.Bool("csv")) {
		return errors.New("--worst-first goes with neither an ID, --follow nor --csv")
	}
	one, list := render.Finding, render.Findings
	if cmd.Bool("csv") {
		if cmd.Bool("json") || cmd.Bool("follow") {
			return errors.New("--csv goes with neither --json nor --follow")
		}
		list = render.FindingsCSV
		one = func(w io.Writer, f *api.Finding) error { return list(w, []api.Finding{*f}) }
	}
	c, err := connect(cmd, creds.Viewer)
	if err != nil {
		return err
	}
	switch {
	case cmd.NArg() == 1:
		finding, err := c.Finding(ctx, cmd.Args().First())
		return show(cmd, finding, err, one)
	case cmd.Bool("follow"):
		return followFindings(ctx, cmd, c, filter)
	case cmd.Bool("worst-first"):
		ranked, err := rankFindings(ctx, c, filter, limit)
		return show(cmd, ranked, err, render.Ranking)
	case limit > 0:
		findings, err := c.Latest(ctx, filter, limit)
		return show(cmd, findings, err, list)
	}
	findings, err := c.Findings(ctx, filter)
	return show(cmd, findings, err, list)
}

// rankFindings returns the open findings, unless the filter asks for others. A limit above 0 keeps the most urgent.
func rankFindings(ctx context.Context, c *client.Client, filter client.Filter, limit int) ([]api.Ranked, error) {
	filter.State = cmp.Or(filter.State, api.Open)
	findings, err := c.Findings(ctx, filter)
	if err != nil {
		return nil, err
	}
	var mutes []api.Mute
	if err := c.Do(ctx, http.MethodGet, api.PathMutes, nil, &mutes); err != nil {
		return nil, err
	}
	ranked := api.Rank(findings, mutes, clock.Wall())
	return ranked[:min(len(ranked), cmp.Or(limit, len(ranked)))], nil
}

func followFindings(ctx context.Context, cmd *cli.Command, c *client.Client, filter client.Filter) error {
	each := (&render.Feed{W: cmd.Writer}).Show
	if cmd.Bool("json") {
		each = func(f *api.Finding) error { return render.JSONLine(cmd.Writer, f) }
	}
	err := c.Follow(ctx, filter, each, func(outage error) {
		if outage == nil {
			fmt.Fprintln(cmd.ErrWriter, "dropsight: following again; no change was missed")
		} else {
			fmt.Fprintln(cmd.ErrWriter, "dropsight: still trying:", render.Inert(outage.Error()))
		}
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func findingsFilter(cmd *cli.Command) (f client.Filter, err error) {
	f.Device, f.Search = cmd.String("device"), cmd.String("search")
	if f.Since, f.Until, err = parseRange(cmd.String("since"), cmd.String("until"), clock.Wall()); err != nil {
		return f, err
	}
	for flag, choices := range findingChoices() {
		if value := cmd.String(flag); value != "" && !slices.Contains(choices, strings.ToLower(value)) {
			return f, fmt.Errorf("--%s: %q is not one of %s", flag, value, strings.Join(choices, ", "))
		}
	}
	f.Kind, f.State = api.Kind(strings.ToLower(cmd.String("kind"))), api.State(strings.ToLower(cmd.String("state")))
	return f, nil
}

func findingChoices() map[string][]string {
	choices := map[string][]string{"state": {string(api.Open), string(api.Closed), string(api.Withdrawn)}}
	for _, kind := range api.Kinds() {
		choices["kind"] = append(choices["kind"], string(kind))
	}
	return choices
}
