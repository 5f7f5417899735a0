package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"dropsight/internal/collector/web"
	"dropsight/internal/creds"
)

func uiCommand() *cli.Command {
	return &cli.Command{
		Name:  "ui",
		Usage: "open the on-call page from this machine",
		Description: "Holds the credentials, serves the page on loopback and prints its address. " +
			"With operator.pem, the page can also acknowledge, silence and verify.",
		Flags: connectFlags(
			// Not --listen: DROPSIGHT_LISTEN is the collector's address on a collector's host.
			&cli.StringFlag{Name: "address", Usage: "loopback `HOST:PORT` to serve on", DefaultText: web.DefaultAddress, Sources: env("address")},
		),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			own, err := credentials(cmd, creds.Viewer)
			if err != nil {
				return err
			}
			collectors, err := connect(cmd, creds.Viewer)
			if err != nil {
				return err
			}
			listener, err := web.Listen(cmd.String("address"))
			if err != nil {
				return err
			}
			gateway, err := web.NewGateway(listener, collectors, own.Role())
			if err != nil {
				return err
			}
			if cmd.String("address") == "" && listener.Addr().String() != web.DefaultAddress {
				fmt.Fprintf(cmd.ErrWriter, "%s is taken, so links in alerts will not lead to this page.\n", web.DefaultAddress)
			}
			fmt.Fprintln(cmd.Writer, gateway.URL())
			return gateway.Serve(ctx)
		},
	}
}
