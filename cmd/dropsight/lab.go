package main

import "github.com/urfave/cli/v3"

func labCommand() *cli.Command {
	return &cli.Command{
		Name:     "lab",
		Usage:    "run agents and collectors on a simulated fabric, inject faults and score the findings",
		Commands: []*cli.Command{labRunCommand(), labRandomCommand(), labReplayCommand(), labUpCommand(), labInjectCommand(), labLoadCommand(), labHistoryCommand(), labSimulateCommand()},
	}
}
