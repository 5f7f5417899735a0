package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/urfave/cli/v3"

	"dropsight/internal/creds"
)

const (
	initDone = `Wrote to %s:
  collector.pem  for every collector
  agent.pem      for every agent, unless "dropsight issue" gives each host its own
  viewer.pem     to read findings
  operator.pem   to also acknowledge, silence and administer
  ca.crt         public, for browsers
  authority.key  needed only to issue and rotate: keep it off the fleet
`
	rotateDone = "Wrote new credentials to %s. They work with the old ones.\nReplace every copy, then run this again with --retire.\n"
	retireDone = "Wrote credentials to %s that refuse those from before the rotation.\nReplace every copy once more.\n"
)

func initCommand() *cli.Command {
	return &cli.Command{
		Name:      "init",
		Usage:     "write a fleet's credentials, one file per role",
		ArgsUsage: "DIR",
		// These two never come from the environment, where one left over would replace credentials unasked.
		Flags: []cli.Flag{
			&cli.BoolFlag{Name: "rotate", Usage: "replace the files with a new authority's, which work with the old ones"},
			&cli.BoolFlag{Name: "retire", Usage: "end a rotation: replace the files with ones that refuse the old authority"},
		},
		Action: func(_ context.Context, cmd *cli.Command) error {
			write, done := creds.Init, initDone
			switch {
			case cmd.NArg() != 1:
				return errors.New("init takes one directory")
			case cmd.Bool("rotate") && cmd.Bool("retire"):
				return errors.New("use --rotate, hand out the files, and only then use --retire")
			case cmd.Bool("rotate"):
				write, done = creds.Rotate, rotateDone
			case cmd.Bool("retire"):
				write, done = creds.Retire, retireDone
			}
			if err := write(cmd.Args().First()); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.Writer, done, cmd.Args().First())
			return err
		},
	}
}
