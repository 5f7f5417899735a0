package main

import (
	"context"

	"github.com/urfave/cli/v3"

	"dropsight/internal/lab"
)

func demoCommand() *cli.Command {
	return &cli.Command{
		Name:                      "demo",
		Usage:                     "inject loss, a flip and a host pause into a small lab, and show the findings beside the truth",
		Flags:                     labFlags(&cli.BoolFlag{Name: "stay", Usage: "keep the lab and its page up afterwards", Sources: env("stay")}),
		DisableSliceFlagSeparator: true,
		Action: sandboxed(func(ctx context.Context, cmd *cli.Command) error {
			return lab.Demo(ctx, cmd.Bool("stay"), labOptions(cmd))
		}),
	}
}
