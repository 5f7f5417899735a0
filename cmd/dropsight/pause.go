package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

// pauseWait is how long pause and resume wait for the agents: a heartbeat of the largest fleet, and some more.
const pauseWait = 15 * time.Second

func pauseCommand() *cli.Command {
	return pauseOrResume("pause", "stop probing: the whole fleet, hosts, or the hosts under a ToR")
}

func resumeCommand() *cli.Command {
	return pauseOrResume("resume", "end every pause, or let hosts or the hosts under a ToR probe again")
}

func pauseOrResume(name, usage string) *cli.Command {
	return &cli.Command{
		Name:        name,
		Usage:       usage,
		Description: "It returns once the running agents have followed. `dropsight status` lists the pauses.",
		ArgsUsage:   "[DEVICE...]",
		Flags:       connectFlags(append(authorFlags(), jsonFlag())...),
		Action:      runPause,
	}
}

func runPause(ctx context.Context, cmd *cli.Command) error {
	c, err := connect(cmd, creds.Operator)
	if err != nil {
		return err
	}
	request := api.PauseRequest{Devices: cmd.Args().Slice(), Resume: cmd.Name == "resume", By: author(cmd), Note: cmd.String("note")}
	var status api.PauseStatus
	err = c.Do(ctx, http.MethodPost, api.PathPause, request, &status)
	for deadline := clock.Mono() + pauseWait; err == nil && status.Waiting.Count > 0 && clock.Mono() < deadline; {
		time.Sleep(100*time.Millisecond + time.Duration(status.Hosts)*5*time.Microsecond)
		status = api.PauseStatus{}
		err = c.Do(ctx, http.MethodGet, api.PathPause, nil, &status)
	}
	if err := show(cmd, &status, err, render.Pauses); err != nil || status.Waiting.Count == 0 {
		return err
	}
	return errors.New("the order is saved, but some agents have yet to follow it")
}
