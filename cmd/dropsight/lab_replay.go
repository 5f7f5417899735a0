package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/urfave/cli/v3"

	"dropsight/internal/locate"
	"dropsight/internal/locate/tape"
)

func labReplayCommand() *cli.Command {
	return &cli.Command{
		Name:      "replay",
		Usage:     "give the locator a failed run's inputs again; exits 0 only if the findings are the same",
		ArgsUsage: "TAPE",
		Action:    labReplay,
	}
}

func labReplay(_ context.Context, cmd *cli.Command) error {
	if cmd.NArg() != 1 {
		return errors.New("give one tape, such as out/tapes/001.tape")
	}
	file, err := os.Open(cmd.Args().First())
	if err != nil {
		return err
	}
	defer file.Close()
	var differs, unwritten error
	out := json.NewEncoder(cmd.Root().Writer)
	err = tape.Replay(file, locate.Open, func(o tape.Outcome) {
		for _, f := range o.Replayed {
			unwritten = out.Encode(f)
		}
		if differs == nil && !o.Same() {
			differs = fmt.Errorf("the findings first differ from the run's at %s", o.Wall.Format("15:04:05.000"))
		}
	})
	return errors.Join(err, differs, unwritten)
}
