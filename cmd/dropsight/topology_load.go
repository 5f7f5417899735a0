package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

func topologyLoadCommand() *cli.Command {
	return &cli.Command{
		Name:      "load",
		Usage:     "make running collectors use a topology file",
		ArgsUsage: "FILE",
		Flags:     connectFlags(),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			if cmd.NArg() != 1 {
				return errors.New("topology load takes one FILE")
			}
			t, err := topology.Load(cmd.Args().First())
			if err != nil {
				return err
			}
			c, err := connect(cmd, creds.Operator)
			if err != nil {
				return err
			}
			var loaded api.TopologyLoaded
			if err := c.Do(ctx, http.MethodPut, api.PathTopology, t.CSV(), &loaded); err != nil {
				return err
			}
			when := "already"
			if loaded.Changed {
				when = "now"
			}
			fmt.Fprintf(cmd.Writer, "The collectors %s use this topology: %d hosts and %d switches.\n", when, loaded.Hosts, loaded.Switches)
			return nil
		},
	}
}

func topologyShowCommand() *cli.Command {
	return &cli.Command{
		Name:  "show",
		Usage: "print the topology that running collectors use",
		Flags: connectFlags(),
		Action: func(ctx context.Context, cmd *cli.Command) error {
			c, err := connect(cmd, creds.Viewer)
			if err != nil {
				return err
			}
			return c.Do(ctx, http.MethodGet, api.PathTopology, nil, cmd.Writer)
		},
	}
}
