package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
	"dropsight/internal/render"
)

func revokeCommand() *cli.Command {
	return &cli.Command{
		Name:  "revoke",
		Usage: "shut out agents' credentials",
		Description: "For a HOST, it revokes all that were issued to it until now, and its use of agent.pem; new ones work. Without arguments, it lists the revocations.\n" +
			"It also starts to replace the probe key. If that waits for silent agents, run `dropsight rotate-key --force`.",
		ArgsUsage: "[HOST...]",
		// These never come from the environment, where one left over would revoke unasked.
		Flags: connectFlags(append(authorFlags(),
			&cli.StringSliceFlag{Name: "file", Usage: "only the certificate in `FILE`", TakesFile: true},
			&cli.BoolFlag{Name: "shared", Usage: "every agent.pem, once all hosts have their own credentials"},
			&cli.BoolFlag{Name: "lift", Usage: "take these revocations back"},
			jsonFlag(),
		)...),
		Action: runRevoke,
	}
}

func runRevoke(ctx context.Context, cmd *cli.Command) error {
	request := api.RevokeRequest{Lift: cmd.Bool("lift")}
	add := func(r api.Revocation) {
		r.By, r.Note, r.At = author(cmd), cmd.String("note"), clock.Wall().UTC()
		request.Revocations = append(request.Revocations, r)
	}
	for _, host := range cmd.Args().Slice() {
		add(api.Revocation{Host: host})
	}
	for _, path := range cmd.StringSlice("file") {
		fingerprint, err := creds.Fingerprint(path)
		if err != nil {
			return err
		}
		add(api.Revocation{Certificate: fingerprint})
	}
	if cmd.Bool("shared") {
		add(api.Revocation{Shared: true})
	}
	if request.Lift && len(request.Revocations) == 0 {
		return errors.New("--lift needs a host, --file or --shared")
	}
	c, err := connect(cmd, creds.Operator)
	if err != nil {
		return err
	}
	var list []api.Revocation
	if len(request.Revocations) == 0 {
		err = c.Do(ctx, http.MethodGet, api.PathRevocations, nil, &list)
	} else {
		err = c.Do(ctx, http.MethodPost, api.PathRevocations, request, &list)
	}
	if err == nil && cmd.NArg() > 0 && !request.Lift && !slices.ContainsFunc(list, func(r api.Revocation) bool { return r.Shared }) {
		fmt.Fprintln(cmd.ErrWriter, "If such a host has the shared agent.pem, that no longer works under its name, but still does under others'. Only --shared ends that.")
	}
	return show(cmd, list, err, render.Revocations)
}
