package main

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

// The exit statuses of verify and between, besides 0. Any failure is exitUntested, so that a script never takes it for harm.
const (
	exitHarmed   = 1
	exitUntested = 2
)

func verifyCommand() *cli.Command {
	return judging(runVerify, &cli.Command{
		Name:  "verify",
		Usage: "have the fleet test a link now, each way",
		Description: "It exits with 0 only if probes were traced across the link and came through clean,\n" +
			"with 1 if they were harmed, and with 2 if the link could not be tested.",
		ArgsUsage: "DEVICE:PORT | FINDING",
		Flags:     connectFlags(authorFlags()[0], jsonFlag()),
	})
}

// judging has a command exit by the outcome that run returns.
func judging(run func(context.Context, *cli.Command) (api.Outcome, error), command *cli.Command) *cli.Command {
	command.OnUsageError = func(_ context.Context, _ *cli.Command, err error, _ bool) error { return untested(err) }
	command.Action = func(ctx context.Context, cmd *cli.Command) error {
		switch outcome, err := run(ctx, cmd); {
		case err != nil:
			return untested(err)
		case outcome == api.Clean:
			return nil
		case outcome == api.Harmed:
			return cli.Exit("", exitHarmed)
		}
		return cli.Exit("", exitUntested)
	}
	return command
}

func untested(err error) error {
	return cli.Exit("dropsight: "+render.Inert(err.Error()), exitUntested)
}

func runVerify(ctx context.Context, cmd *cli.Command) (api.Outcome, error) {
	if cmd.NArg() != 1 {
		return "", errors.New("verify takes DEVICE:PORT, or the ID of a finding")
	}
	request := api.VerifyRequest{Finding: cmd.Args().First(), By: author(cmd)}
	if device, port, ok := strings.Cut(request.Finding, ":"); ok {
		request.Device, request.Port, request.Finding = device, port, ""
	}
	c, err := connect(cmd, creds.Operator)
	if err != nil {
		return "", err
	}
	var results []api.Verification
	err = c.Do(ctx, http.MethodPost, api.PathVerify, request, &results)
	// A test is safe to repeat, should its collector fail in the middle of it.
	if _, unreachable := errors.AsType[client.Unreachable](err); err != nil && !unreachable && client.StatusOf(err)/100 != 4 {
		err = c.Do(ctx, http.MethodPost, api.PathVerify, request, &results)
	}
	if err := show(cmd, results, err, render.Verifications); err != nil || len(results) == 0 {
		return api.Untested, err
	}
	outcome := api.Clean
	for _, v := range results {
		outcome = api.Worst(outcome, v.Outcome)
	}
	return outcome, nil
}
