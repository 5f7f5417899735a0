package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func silenceCommand() *cli.Command {
	return &cli.Command{
		Name:        "silence",
		Usage:       "hold back alerts about devices or ports during maintenance",
		Description: "Findings are still saved. A new silence never shortens another. Without a device, it lists the silences.",
		ArgsUsage:   "[DEVICE[:PORT]...]",
		Flags: connectFlags(append(authorFlags(),
			&cli.StringFlag{Name: "for", Value: "1h", Usage: "`DURATION` of the silence, such as 30m or 2d", Sources: env("for")},
			&cli.BoolFlag{Name: "lift", Usage: "end their silences now", Sources: env("lift")},
			&cli.BoolFlag{Name: "ended", Usage: "list the silences that have run out or were lifted", Sources: env("ended")},
			jsonFlag(),
		)...),
		Action: runSilence,
	}
}

func runSilence(ctx context.Context, cmd *cli.Command) error {
	length, err := parseSpan(cmd.String("for"))
	if err != nil {
		return fmt.Errorf("--for: %w", err)
	}
	need := creds.Operator
	if cmd.NArg() == 0 {
		if need = creds.Viewer; cmd.IsSet("lift") || cmd.IsSet("for") {
			return errors.New("name the switch or host to silence, or a port as DEVICE:PORT")
		}
	}
	if cmd.NArg() > 0 && cmd.Bool("ended") && !cmd.Bool("lift") {
		return errors.New("--ended lists the past silences of all devices, so name none")
	}
	c, err := connect(cmd, need)
	if err != nil {
		return err
	}
	m := api.Mute{Until: clock.Wall().Add(length), Seconds: length.Seconds()} // older collectors go by Until
	if cmd.Bool("lift") {
		m = api.Mute{Until: time.Unix(0, 0)} // past, whatever the collector's clock says
	}
	if err := mute(ctx, cmd, c, m); err != nil {
		return err
	}
	path := api.PathMutes
	if cmd.Bool("ended") {
		path += "?ended=true"
	}
	var mutes []api.Mute
	err = c.Do(ctx, http.MethodGet, path, nil, &mutes)
	return show(cmd, append([]api.Mute{}, mutes...), err, render.Silences)
}

func mute(ctx context.Context, cmd *cli.Command, c *client.Client, m api.Mute) error {
	for _, device := range cmd.Args().Slice() {
		m.Device, m.By, m.Note = device, author(cmd), cmd.String("note")
		if err := c.Do(ctx, http.MethodPost, api.PathMutes, m, nil); err != nil {
			return fmt.Errorf("silence %s: %w", render.Inert(device), err)
		}
	}
	return nil
}
