package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/urfave/cli/v3"

	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

func issueCommand() *cli.Command {
	return &cli.Command{
		Name:        "issue",
		Usage:       "write credentials with which an agent can speak only for its own host",
		Description: "DIR is from `dropsight init`. Each HOST, as the topology names it, gets a new DIR/hosts/HOST.pem.",
		ArgsUsage:   "DIR [HOST...]",
		Flags:       []cli.Flag{&cli.StringFlag{Name: "topology", Usage: "instead, every host in `FILE` that has no file yet", TakesFile: true}},
		Action:      runIssue,
	}
}

func runIssue(_ context.Context, cmd *cli.Command) error {
	dir, hosts := cmd.Args().First(), cmd.Args().Tail()
	named := len(hosts) > 0
	if dir == "" || named == cmd.IsSet("topology") {
		return errors.New("issue takes the directory from `dropsight init`, and either hosts or --topology")
	}
	if !named {
		t, err := topology.Load(cmd.String("topology"))
		if err != nil {
			return err
		}
		for _, d := range t.Devices {
			if d.Host {
				hosts = append(hosts, d.Name)
			}
		}
	}
	written, err := creds.Issue(dir, hosts, named)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.Writer, "Wrote %d of %d hosts' files to %s. Give each host only its own, in place of agent.pem.\n",
		written, len(hosts), filepath.Join(dir, creds.HostsDir))
	return err
}
