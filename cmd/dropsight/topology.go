package main

import "github.com/urfave/cli/v3"

func topologyCommand() *cli.Command {
	return &cli.Command{
		Name:  "topology",
		Usage: "make a topology file, or give it to running collectors",
		Commands: []*cli.Command{
			topologyImportCommand(), topologyLoadCommand(), topologyShowCommand(), topologyDiffCommand(),
		},
	}
}
