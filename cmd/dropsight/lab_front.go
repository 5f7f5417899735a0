package main

import (
	"context"
	"net"

	"github.com/urfave/cli/v3"

	"dropsight/internal/client"
	"dropsight/internal/lab/front"
)

func labFrontCommand() *cli.Command {
	return &cli.Command{
		Name:  "front",
		Usage: "hold some of the connections of `lab load --lived-in --fronts`",
		Description: "One process has open files for about 8,000 played hosts. A front takes over their connections, on this machine or another.\n" +
			"Anyone who reaches it can connect to the collectors through it, and still needs the fleet's credentials there.",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "listen", Usage: "the `HOST:PORT` on which the player reaches this front", Required: true},
			&cli.StringSliceFlag{Name: "collectors", Usage: "every collector's `HOST:PORT`, as the player is given them", Required: true},
		},
		Action: func(ctx context.Context, cmd *cli.Command) error {
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cmd.String("listen"))
			if err != nil {
				return err
			}
			return front.Serve(ctx, listener, cmd.StringSlice("collectors"), client.Dialer())
		},
	}
}
