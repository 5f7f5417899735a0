package main

import (
	"context"
	"errors"
	"io"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func statusCommand() *cli.Command {
	return &cli.Command{
		Name:  "status",
		Usage: "show the health of collectors and agents",
		Flags: connectFlags(jsonFlag(), &cli.BoolFlag{Name: "all", Usage: "list healthy agents too", Sources: env("all")}),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() > 0 {
				return errors.New("status takes no arguments")
			}
			c, err := connect(cmd, creds.Viewer)
			if err != nil {
				return err
			}
			status, err := c.Status(ctx)
			return show(cmd, status, err, func(w io.Writer, s *api.Status) error { return render.Status(w, s, cmd.Bool("all")) })
		},
	}
}
