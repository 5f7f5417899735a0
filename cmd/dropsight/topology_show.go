package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/render"
	"dropsight/internal/topology"
)

func topologyShowCommand() *cli.Command {
	return &cli.Command{
		Name:  "show",
		Usage: "print the topology that running collectors use",
		Flags: connectFlags(jsonFlag(),
			&cli.BoolFlag{Name: "observed", Usage: "print the cabling that traces have shown"}),
		Action: showTopology,
	}
}

func showTopology(ctx context.Context, cmd *cli.Command) error {
	c, err := connect(cmd, creds.Viewer)
	if err != nil {
		return err
	}
	if !cmd.Bool("observed") && !cmd.Bool("json") {
		return showFile(ctx, c, cmd.Writer)
	}
	cabling, err := fetchCabling(ctx, c, cmd.Bool("observed"))
	switch {
	case err != nil:
		return err
	case cmd.Bool("json"):
		return render.JSON(cmd.Writer, cabling)
	case len(cabling.Rows) == 0:
		return errors.New("no trace has crossed a link yet")
	}
	t, err := topology.FromCabling(cabling)
	if err == nil {
		_, err = cmd.Writer.Write(t.CSV())
	}
	return err
}

// showFile writes the topology in use with its labels.
func showFile(ctx context.Context, c *client.Client, w io.Writer) error {
	var file bytes.Buffer
	if err := c.Do(ctx, http.MethodGet, api.PathTopology, nil, &file); err != nil {
		return err
	}
	var labels api.Labels
	err := c.Do(ctx, http.MethodGet, api.PathLabels, nil, &labels)
	if err != nil && client.StatusOf(err) != http.StatusNotFound { // older collectors keep none
		return err
	}
	return writeWithLabels(w, file.Bytes(), labels)
}

func fetchCabling(ctx context.Context, c *client.Client, observed bool) (*api.Cabling, error) {
	if observed {
		var cabling api.Cabling
		return &cabling, c.Do(ctx, http.MethodGet, api.PathObservedTopology, nil, &cabling)
	}
	t, err := topologyInUse(ctx, c)
	if err != nil {
		return nil, err
	}
	return topology.CablingOf(t.Rows()), nil
}
