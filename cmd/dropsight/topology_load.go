package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/plan"
	"dropsight/internal/render"
	"dropsight/internal/topology"
)

func topologyLoadCommand() *cli.Command {
	return &cli.Command{
		Name:      "load",
		Usage:     "make running collectors use a topology file",
		ArgsUsage: "FILE",
		Flags: append(connectFlags(),
			&cli.BoolFlag{Name: "dry-run", Usage: "list all that would change, and change nothing"},
			&cli.BoolFlag{Name: "force", Usage: "load a file even if it removes much of the fleet"}),
		Action: loadTopology,
	}
}

func loadTopology(ctx context.Context, cmd *cli.Command) error {
	if cmd.NArg() != 1 {
		return errors.New("topology load takes one FILE")
	}
	file, err := topology.ReadFile(cmd.Args().First())
	if err != nil {
		return err
	}
	t, err := topology.Parse(file)
	if err != nil {
		return fmt.Errorf("%s: %w", cmd.Args().First(), err)
	}
	c, err := connect(cmd, creds.Operator)
	if err != nil {
		return err
	}
	inUse, err := topologyInUse(ctx, c)
	if err != nil {
		return err
	}
	effect, err := plan.EffectOf(inUse, t)
	if err != nil {
		return err
	}
	if renamed := topology.Renamed(inUse, t.After(inUse)); len(renamed) > 0 {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		effect.Stopped = slices.Compact(slices.Sorted(slices.Values(append(effect.Stopped, lockedOut(status.Agents, renamed)...))))
	}
	if err := render.TopologyChange(cmd.Writer, effect, cmd.Bool("dry-run")); err != nil {
		return err
	}
	drastic := effect.Drastic()
	if err := topology.CheckWhole(inUse, t, file); err != nil && drastic == "" {
		drastic = err.Error()
	}
	csv := t.CSV()
	if drastic != "" || topology.CheckWhole(inUse, t, csv) != nil { // the collectors would doubt it
		csv = topology.MarkWhole(csv)
	}
	if cmd.Bool("dry-run") {
		return dryRun(ctx, cmd.Writer, c, csv, drastic)
	}
	if drastic != "" && !cmd.Bool("force") {
		return fmt.Errorf("nothing was loaded: %s; if that is meant, give --force", drastic)
	}
	var loaded api.TopologyLoaded
	if err := c.Do(ctx, http.MethodPut, api.PathTopology, csv, &loaded); err != nil {
		return err
	}
	when := "already"
	if loaded.Changed {
		when = "now"
	}
	fmt.Fprintf(cmd.Writer, "The collectors %s use this topology: %d hosts and %d switches.\n", when, loaded.Hosts, loaded.Switches)
	for _, host := range loaded.Revoked {
		fmt.Fprintf(cmd.Writer, "The new host %q is revoked, since it may be a revoked machine. `dropsight revoke --lift` lets it in.\n", host)
	}
	if err := loadLabels(ctx, c, file); err != nil {
		fmt.Fprintln(cmd.ErrWriter, "dropsight: its extra columns were not kept as labels:", render.Inert(err.Error()))
	}
	return nil
}

// loadLabels leaves the collectors' labels as they are if the file has none.
func loadLabels(ctx context.Context, c *client.Client, file []byte) error {
	labels, err := topology.ParseLabels(file)
	if err != nil || len(labels) == 0 {
		return err
	}
	return c.Do(ctx, http.MethodPut, api.PathLabels, labels, nil)
}

// dryRun tells what only the collectors know of a load: whether they would refuse it, and whom it would revoke.
func dryRun(ctx context.Context, w io.Writer, c *client.Client, csv []byte, drastic string) error {
	var loaded api.TopologyLoaded
	err := c.Do(ctx, http.MethodPut, api.PathTopologyDryRun, csv, &loaded)
	if status := client.StatusOf(err); status == http.StatusNotFound || status == http.StatusMethodNotAllowed {
		fmt.Fprintln(w, "A collector of an older release answered. It cannot tell whether the load would be refused, or revoke a host.")
	} else if err != nil {
		return fmt.Errorf("the load would fail: %w", err)
	}
	for _, host := range loaded.Revoked {
		fmt.Fprintf(w, "The new host %q would be revoked, since it may be a revoked machine.\n", host)
	}
	if drastic != "" {
		fmt.Fprintf(w, "Nothing was loaded. This file needs --force: %s.\n", drastic)
	} else {
		fmt.Fprintln(w, "Nothing was loaded.")
	}
	return nil
}

// lockedOut returns the hosts whose own credentials will not fit their new names. A change of domain does no harm.
func lockedOut(agents []api.AgentStatus, renamed map[string]string) (hosts []string) {
	for _, a := range agents {
		was, _, _ := strings.Cut(a.Name, ".")
		if is, _, _ := strings.Cut(renamed[a.Name], "."); a.OwnCredentials && is != "" && !strings.EqualFold(is, was) {
			hosts = append(hosts, a.Name)
		}
	}
	return hosts
}

// topologyInUse returns one with no devices if the collectors have none.
func topologyInUse(ctx context.Context, c *client.Client) (*topology.Topology, error) {
	var csv bytes.Buffer
	err := c.Do(ctx, http.MethodGet, api.PathTopology, nil, &csv)
	if client.StatusOf(err) == http.StatusNotFound {
		return new(topology.Topology), nil
	} else if err != nil {
		return nil, err
	}
	return topology.Parse(csv.Bytes())
}
