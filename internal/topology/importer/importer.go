// Package importer makes a topology from the files of other tools: PTM DOT, containerlab YAML and lldpd json0.
package importer

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"dropsight/internal/topology"
)

// Options settle what the files leave open. All may be zero.
type Options struct {
	Format  string         // dot, containerlab, lldp or csv; by default each file's extension says
	Hosts   *regexp.Regexp // matches the names of hosts, and makes all other devices switches
	Exclude *regexp.Regexp // matches the devices, or the DEVICE:PORT, to leave out
}

// Import merges files into one topology. The notes tell the user what it guessed and what is still missing.
func Import(files []string, readFile func(string) ([]byte, error), o Options) (t *topology.Topology, notes []string, err error) {
	d := &draft{roles: map[string]string{}, skipped: map[string]bool{}}
	for _, d.file = range files {
		data, err := readFile(d.file)
		if err != nil {
			return nil, nil, err
		}
		before := len(d.rows)
		if err := d.read(data, o.Format); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", d.file, err)
		}
		if len(d.rows) == before {
			d.notef("%s lists no cables", d.file)
		}
	}
	d.joinShortNames()
	d.exclude(o.Exclude)
	d.setRoles(o.Hosts)
	d.settleAddresses()
	if t, err = topology.New(d.rows); err != nil {
		return nil, nil, err
	}
	var bare []string
	for _, device := range t.Devices {
		if len(device.Addrs) == 0 {
			bare = append(bare, device.Name)
		}
	}
	d.noteNames(bare, "no address for %s: hosts need one to probe, and switches to show in traces; add them to the output, or import a CSV of addresses too")
	return t, d.notes, nil
}

func (d *draft) read(data []byte, format string) error {
	text, err := topology.Text(data)
	if err != nil {
		return err
	}
	switch strings.ToLower(cmp.Or(format, strings.TrimPrefix(filepath.Ext(d.file), "."))) {
	case "dot", "gv":
		return d.readDOT(text)
	case "containerlab", "yml", "yaml":
		return d.readContainerlab(text)
	case "lldp", "json", "json0":
		return d.readLLDP(text)
	case "csv", "tsv":
		rows, err := topology.ParseRows(text)
		for _, r := range rows {
			r.File = d.file
			d.roles[key(r.Device)] = strings.ToLower(r.Role)
			d.rows = append(d.rows, r)
		}
		return err
	}
	return errors.New("unknown format; give --format dot, containerlab, lldp or csv")
}
