// Package importer makes a topology from the files of other tools:
// PTM DOT, containerlab YAML, LLDP from lldpd and switches, SONiC's config_db.json and NetBox's cable export.
package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Formats lists the values of Options.Format.
const Formats = "dot, containerlab, lldp, sonic, netbox or csv"

// Options settle what the files leave open. All may be zero.
type Options struct {
	Format  string         // one of Formats; by default each file's extension and contents say
	Hosts   *regexp.Regexp // matches the names of hosts, and makes all other devices switches
	Exclude *regexp.Regexp // matches the devices, or the DEVICE:PORT, to leave out
	Labels  api.Labels     // if not nil, it is given the extra columns of the CSV files
}

// Import merges files into one topology. The notes tell the user what it guessed, left out and still lacks.
func Import(files []string, readFile func(string) ([]byte, error), o Options) (t *topology.Topology, notes []string, err error) {
	d := newDraft()
	var unread []error
	for _, d.file = range files {
		before := d.size()
		if data, err := readFile(d.file); err != nil {
			unread = append(unread, err)
		} else if err := d.read(data, o); err != nil {
			unread = append(unread, fmt.Errorf("%s: %w", d.file, err))
		} else if d.size() == before {
			d.note("no cables or addresses in %s", d.file)
		}
	}
	if unread != nil {
		return nil, nil, errors.Join(unread...)
	}
	if err := d.addNetBox(o.Hosts); err != nil {
		return nil, nil, err
	}
	d.dropSharedDescriptions()
	d.settleNames()
	d.exclude(o.Exclude)
	if err := d.passPanels(); err != nil {
		return nil, nil, err
	}
	d.matchSightings()
	d.leaveOutLoops()
	d.leaveOutManagement()
	if len(d.rows) == 0 {
		return nil, d.notes(), errors.New("the files list no cable between two devices")
	}
	if err := d.setRoles(o.Hosts); err != nil {
		return nil, d.notes(), err
	}
	d.settleAddresses()
	if t, err = topology.New(d.rows); err != nil {
		return nil, d.notes(), err
	}
	d.noteGaps(t)
	return t, d.notes(), nil
}

func (d *draft) read(data []byte, o Options) error {
	text, err := topology.Text(data)
	if err != nil {
		return err
	}
	switch strings.ToLower(cmp.Or(o.Format, strings.TrimPrefix(filepath.Ext(d.file), "."))) {
	case "dot", "gv":
		return d.readDOT(text)
	case "containerlab", "yml", "yaml":
		return d.readContainerlab(text)
	case "json":
		if bytes.Contains(text, []byte(`"DEVICE_METADATA"`)) {
			return d.readSONiC(text)
		}
		return d.readLLDP(text)
	case "lldp", "json0":
		return d.readLLDP(text)
	case "sonic":
		return d.readSONiC(text)
	case "netbox":
		return d.readNetBox(text)
	case "csv", "tsv":
		return d.readCSV(text, o.Labels)
	}
	return errors.New("unknown format; give --format " + Formats)
}

func (d *draft) readCSV(text []byte, labels api.Labels) error {
	if err := d.readNetBox(text); !errors.Is(err, errNotNetBox) {
		return err
	}
	rows, err := topology.ParsePartialRows(text)
	for _, r := range rows {
		r.File = d.file
		if r.Role != "" {
			d.addClue(r.Device, strings.ToLower(r.Role), listed)
		}
		if d.rows = append(d.rows, r); r.PeerDevice != "" {
			d.rows = append(d.rows, reverse(r))
		}
	}
	if d.verbatim[d.file] = true; err != nil || labels == nil {
		return err
	}
	more, err := topology.ParseLabels(text)
	for column, values := range more {
		maps.Copy(values, labels[column]) // the first file's value stays
		labels[column] = values
	}
	return err
}

func (d *draft) noteGaps(t *topology.Topology) {
	for _, device := range t.Devices {
		switch {
		case len(device.Out) == 0:
			d.note("no cable for %s", device.Name)
		case len(device.Addrs) > 0:
		case device.Host:
			d.note("no address for %s: a host needs one to probe; add them to the output, or import a CSV of device,port,address too", device.Name)
		default:
			d.note("no address for %s: that is right for a layer-2 switch, but one that routes needs its addresses to show in traces", device.Name)
		}
	}
	if !slices.ContainsFunc(t.Devices, func(d topology.Device) bool { return d.Host }) {
		d.note("no device is a host, so nothing would probe; %s says which are", "--hosts")
	}
}
