package main

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func pathCommand() *cli.Command {
	return judging(runPath, &cli.Command{
		Name:  "path",
		Usage: "trace one connection's links both ways, and say whether the network harms it",
		Description: "It exits with 0 only if all its links are known, watched and in no open finding,\n" +
			"with 1 if it crosses an open finding's place, and with 2 if it cannot say.",
		ArgsUsage: "tcp|udp HOST:PORT HOST:PORT",
		Flags:     connectFlags(jsonFlag()),
	})
}

func runPath(ctx context.Context, cmd *cli.Command) (api.Outcome, error) {
	if cmd.NArg() != 3 {
		return "", errors.New("path takes tcp or udp, and the connection's two ends as HOST:PORT")
	}
	c, err := connect(cmd, creds.Viewer)
	if err != nil {
		return "", err
	}
	args := cmd.Args()
	query := url.Values{"proto": {strings.ToLower(args.Get(0))}, "from": {args.Get(1)}, "to": {args.Get(2)}}
	var answer api.FlowPath
	err = c.Do(ctx, http.MethodGet, api.PathFlow+"?"+query.Encode(), nil, &answer)
	return answer.Outcome, show(cmd, &answer, err, render.FlowPath)
}
