package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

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
		Usage: "have the fleet test a link, or all of a switch's, each way",
		Description: "It exits with 0 only if probes were traced across every cable and came through clean,\n" +
			"with 1 if any is harmed, and else with 2 if any could not be tested.",
		ArgsUsage: "DEVICE | DEVICE:PORT | FINDING ...",
		Flags: connectFlags(authorFlags()[0], jsonFlag(),
			&cli.StringFlag{Name: "for", Usage: "test again and again for `DURATION`, such as 30m", Sources: env("verify-for")},
			&cli.IntFlag{Name: "size", Usage: "also test with probes of this IP length, in `BYTES`", HideDefault: true, Sources: env("verify-size")},
		),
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

func runVerify(ctx context.Context, cmd *cli.Command) (_ api.Outcome, err error) {
	if cmd.NArg() == 0 {
		return "", errors.New("verify takes devices, ports as DEVICE:PORT, or the IDs of findings")
	}
	var length time.Duration
	if cmd.IsSet("for") {
		if length, err = parseSpan(cmd.String("for")); err != nil {
			return "", fmt.Errorf("--for: %w", err)
		}
	}
	if cmd.IsSet("size") && cmd.Int("size") < api.LeastTestSize {
		return "", fmt.Errorf("--size must be at least %d", api.LeastTestSize)
	}
	c, err := connect(cmd, creds.Operator)
	if err != nil {
		return "", err
	}
	progress := &progress{to: cmd.ErrWriter}
	defer progress.remind(ctx)()
	if cmd.NArg() == 1 && length == 0 && !cmd.IsSet("size") {
		results, err := verifyOne(ctx, c, cmd.Args().First(), author(cmd))
		if mayBeADevice := client.StatusOf(err) == http.StatusNotFound && !strings.Contains(cmd.Args().First(), ":"); !mayBeADevice {
			return showTests(cmd, results, err)
		}
	}
	request := api.BatchRequest{Targets: cmd.Args().Slice(), Size: cmd.Int("size"), By: author(cmd)}
	all := campaign{client: c, request: request, progress: progress}
	err = all.run(ctx, length)
	results := all.results()
	if err == nil || len(results) == 0 {
		return showTests(cmd, results, err)
	}
	fmt.Fprintln(progress, "dropsight: the test was cut short:", render.Inert(err.Error()))
	outcome, err := showTests(cmd, results, nil)
	return api.Worst(outcome, api.Untested), err
}

// verifyOne tests a port or a finding by the route that every release has.
func verifyOne(ctx context.Context, c *client.Client, target, by string) (results []api.Verification, err error) {
	request := api.VerifyRequest{Finding: target, By: by}
	if device, port, ok := strings.Cut(target, ":"); ok {
		request.Device, request.Port, request.Finding = device, port, ""
	}
	err = postTest(ctx, c, api.PathVerify, request, &results)
	return results, err
}

func showTests(cmd *cli.Command, results []api.Verification, err error) (api.Outcome, error) {
	if err := show(cmd, results, err, render.Verifications); err != nil || len(results) == 0 {
		return api.Untested, err
	}
	outcome := api.Clean
	for _, v := range results {
		outcome = api.Worst(outcome, v.Outcome)
	}
	return outcome, nil
}
