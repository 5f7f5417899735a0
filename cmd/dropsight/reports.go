package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func reportsCommand() *cli.Command {
	return &cli.Command{
		Name:      "reports",
		Usage:     "list the saved reports, or those behind one finding",
		ArgsUsage: "[FINDING]",
		Flags: connectFlags(
			jsonFlag(),
			&cli.StringFlag{Name: "agent", Usage: "only those from the host with this `NAME` or address", Sources: env("agent")},
			&cli.Uint64Flag{Name: "after", Usage: "only those after the one numbered `SEQ`", HideDefault: true, Sources: env("after")},
		),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() > 1 {
				return errors.New("reports takes one finding's ID at most")
			}
			c, err := connect(cmd, creds.Viewer)
			if err != nil {
				return err
			}
			filter := client.ReportFilter{After: cmd.Uint64("after"), Agent: cmd.String("agent"), Finding: cmd.Args().First()}
			list := render.ReportList{W: cmd.Writer, AsJSON: cmd.Bool("json")}
			var writeErr error
			none := true
			err = c.EachReport(ctx, filter, func(r *api.SavedReport) bool {
				writeErr, none = list.Add(r), false
				return writeErr == nil
			})
			if err == nil && none && filter.Agent != "" {
				_, err = c.Latest(ctx, client.Filter{Device: filter.Agent}, 1) // it fails for a misspelt name
			}
			if err := cmp.Or(err, writeErr); err != nil {
				return err
			}
			return list.End()
		},
	}
}
