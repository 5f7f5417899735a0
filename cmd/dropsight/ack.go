package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func ackCommand() *cli.Command {
	return &cli.Command{
		Name:      "ack",
		Usage:     "record that you have taken findings on",
		ArgsUsage: "ID...",
		Flags:     connectFlags(authorFlags()...),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() == 0 {
				return errors.New("ack takes the ID of a finding")
			}
			c, err := connect(cmd, creds.Operator)
			if err != nil {
				return err
			}
			for _, id := range cmd.Args().Slice() {
				if err := c.Acknowledge(ctx, id, api.Acknowledgement{By: author(cmd), Note: cmd.String("note"), At: clock.Wall()}); err != nil {
					return fmt.Errorf("ack %s: %w", render.Inert(id), err)
				}
				fmt.Fprintf(cmd.Writer, "Acknowledged %s.\n", render.Inert(id))
			}
			return nil
		},
	}
}

func authorFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{Name: "by", Usage: "your `NAME`", DefaultText: "your login", Sources: env("by")},
		&cli.StringFlag{Name: "note", Usage: "`TEXT` for the others on call", Sources: env("note")},
	}
}

func author(cmd *cli.Command) string {
	return cmp.Or(cmd.String("by"), os.Getenv("SUDO_USER"), os.Getenv("USER"), "operator")
}
