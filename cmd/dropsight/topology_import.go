package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/urfave/cli/v3"

	"dropsight/internal/api"
	"dropsight/internal/render"
	"dropsight/internal/topology"
	"dropsight/internal/topology/importer"
)

func topologyImportCommand() *cli.Command {
	return &cli.Command{
		Name:      "import",
		Usage:     "merge PTM DOT, containerlab YAML, lldpd json0, SONiC config_db.json, NetBox cable or CSV files, and print a topology file",
		ArgsUsage: "FILE...",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "format", Usage: importer.Formats + "; by default each file's extension says", Sources: env("format")},
			&cli.StringFlag{Name: "hosts", Usage: "a `REGEXP` that matches the names of hosts, and no switch", Sources: env("hosts")},
			&cli.StringFlag{Name: "exclude", Usage: "a `REGEXP` for each DEVICE or DEVICE:PORT to leave out, such as the management network", Sources: env("exclude")},
		},
		Action: func(_ context.Context, cmd *cli.Command) (err error) {
			if cmd.NArg() == 0 {
				return errors.New("give the files to import")
			}
			o := importer.Options{Format: cmd.String("format"), Labels: api.Labels{}}
			if o.Hosts, err = regexpFlag(cmd, "hosts"); err != nil {
				return err
			}
			if o.Exclude, err = regexpFlag(cmd, "exclude"); err != nil {
				return err
			}
			t, notes, err := importer.Import(cmd.Args().Slice(), topology.ReadFile, o)
			for _, note := range notes {
				fmt.Fprintln(cmd.Root().ErrWriter, "note:", render.Inert(note))
			}
			if err != nil {
				return err
			}
			return writeWithLabels(cmd.Root().Writer, t.CSV(), o.Labels)
		},
	}
}

func writeWithLabels(w io.Writer, file []byte, labels api.Labels) error {
	inert := api.Labels{} // a topology's own names can have no controls, but labels can
	for column, values := range labels {
		shown := map[string]string{}
		for device, value := range values {
			shown[device] = render.Inert(value)
		}
		inert[render.Inert(column)] = shown
	}
	file, err := topology.WithLabels(file, inert)
	if err == nil {
		_, err = w.Write(file)
	}
	return err
}

// regexpFlag returns nil if the flag is empty.
func regexpFlag(cmd *cli.Command, name string) (pattern *regexp.Regexp, err error) {
	if cmd.String(name) != "" {
		if pattern, err = regexp.Compile(cmd.String(name)); err != nil {
			err = fmt.Errorf("--%s: %w", name, err)
		}
	}
	return pattern, err
}
