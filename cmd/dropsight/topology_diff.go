package main

import (
	"context"
	"errors"
	"net/http"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func topologyDiffCommand() *cli.Command {
	return judging(diffTopology, &cli.Command{
		Name:  "diff",
		Usage: "say how the observed cabling differs from the loaded topology file",
		Description: "It exits with 0 if there is no difference or --apply has loaded the correction,\n" +
			"and with 1 otherwise. Any failure exits with 2.",
		Flags: connectFlags(jsonFlag(), &cli.BoolFlag{Name: "apply", Usage: "load the corrected topology"}),
	})
}

func diffTopology(ctx context.Context, cmd *cli.Command) (api.Outcome, error) {
	if cmd.NArg() > 0 {
		return "", errors.New("topology diff takes no file; `topology load --dry-run FILE` compares one")
	}
	role, method := creds.Viewer, http.MethodGet
	if cmd.Bool("apply") {
		role, method = creds.Operator, http.MethodPost
	}
	c, err := connect(cmd, role)
	if err != nil {
		return "", err
	}
	var diff api.TopologyDiff
	err = c.Do(ctx, method, api.PathTopologyDiff, nil, &diff)
	if err = show(cmd, &diff, err, render.TopologyDiff); err != nil {
		return "", err
	}
	if len(diff.Differences) > 0 && !diff.Applied {
		return api.Harmed, nil
	}
	return api.Clean, nil
}
