package main

import (
	"github.com/urfave/cli/v3"

	"dropsight/internal/lab/batch"
)

func labCommand() *cli.Command {
	return &cli.Command{
		Name:  "lab",
		Usage: "run agents and collectors on a simulated fabric, inject faults and score the findings",
		Commands: []*cli.Command{
			labRunCommand(), batch.Command(4, func(*cli.Command) []string { return []string{"lab", "run"} }),
			labReplayCommand(), labUpCommand(), labInjectCommand(), labLoadCommand(), labFrontCommand(), labHistoryCommand(),
			labSimulateCommand(),
		},
	}
}
