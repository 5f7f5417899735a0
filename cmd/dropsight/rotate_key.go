package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func rotateKeyCommand() *cli.Command {
	return &cli.Command{
		Name:        "rotate-key",
		Usage:       "replace the key that signs probes",
		Description: "The collectors carry the rotation through even if this command is interrupted. Each run ends in a key that was made after it began.",
		Flags: connectFlags(&cli.BoolFlag{
			Name: "force", Usage: "do not wait for silent agents; any that still run cannot probe until they check in", Sources: env("force"),
		}),
		Action: rotateKey,
	}
}

func rotateKey(ctx context.Context, cmd *cli.Command) error {
	c, err := connect(cmd, creds.Operator)
	if err != nil {
		return err
	}
	if err := c.Do(ctx, http.MethodPost, fmt.Sprintf("%s?force=%t", api.PathKey, cmd.Bool("force")), nil, nil); err != nil {
		return err
	}
	for shown := ""; ; time.Sleep(500 * time.Millisecond) {
		var status api.KeyStatus
		if err := c.Do(ctx, http.MethodGet, api.PathKey, nil, &status); err != nil {
			return err
		}
		if status.Phase == api.KeySteady {
			fmt.Fprintln(cmd.Writer, "The new key is in use, and the old one is dropped.")
			return nil
		}
		if line := render.KeyRotation(status); line != shown && len(status.Waiting) > 0 {
			fmt.Fprintln(cmd.Writer, line)
			shown = line
		}
	}
}
