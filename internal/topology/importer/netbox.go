package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology/table"
)

// netboxLayouts are the columns of NetBox's lists of cables. The first four give the two ends, and the others may be absent.
var netboxLayouts = [][]string{
	{"side_a_device", "side_a_name", "side_b_device", "side_b_name"}, // for bulk import
	{"device_a", "termination_a", "device_b", "termination_b"},       // as exported
	{"side_a", "termination_a", "side_b", "termination_b"},           // as exported before version 3.3
}

var (
	netboxOptional = []string{
		"side_a_type", "side_b_type", "status", "type", "site_a", "site_b", "side_a_site", "side_b_site",
		"tenant_a", "tenant_b", "rack_a", "rack_b", "tenant",
	}

	frontPortColumns = []string{"device", "name", "rear_port", "position", "rear_port_position"}
	mappingColumns   = []string{"device", "name", "mappings"}
	mapping          = regexp.MustCompile(`^(.+?):(\d+)(?:,\s*|$)`)

	errNotNetBox = errors.New("not NetBox's list of cables: want the columns Device A, Termination A, Device B and Termination B")

	// An export does not say what kind of port a cable ends on, so these go by names too.
	notNetwork = regexp.MustCompile(`(?i)power|console|circuit|outlet|^(psu?|con|serial)[ _-]?\d*$`)
	panelKind  = regexp.MustCompile(`(?i)front|rear`)
	panelPort  = word(`(front|rear)(port)?`)
	panelName  = word(`patch|panel|patchpanel|pp|odf`)
)

// netbox is NetBox's lists as they were read. What their names stand for depends on all the files.
type netbox struct {
	cables []netboxCable
	fronts []frontPort
}

type netboxCable struct {
	ends                  [2]end
	kinds                 [2]string
	sites, tenants, racks [2]string // of the devices; empty if the list does not say
	tenant                string    // of the cable itself
	file                  string
	line                  int
}

// frontPort is joined to some positions of a rear port. Only its own name is given without a label.
type frontPort struct {
	end
	rear, positions string
}

func (d *draft) readNetBox(text []byte) error {
	if t, err := table.Find(text, frontPortColumns, frontPortColumns[3:]...); err == nil {
		return t.Each(d.readFrontPort)
	}
	if t, err := table.Find(text, mappingColumns); err == nil {
		return t.Each(d.readMappings)
	}
	problem := errNotNetBox
	for _, layout := range slices.Backward(netboxLayouts) {
		if t, err := table.Find(text, slices.Concat(layout, netboxOptional), netboxOptional...); err == nil {
			return t.Each(d.readNetBoxCable)
		}
		if _, err := table.Find(text, layout); errors.Is(err, table.ErrLacks) {
			problem = fmt.Errorf("%w; in NetBox choose Export > All Data", err)
		}
	}
	return problem
}

func (d *draft) readFrontPort(r table.Record) error {
	if c := r.Cells; r.Excess == nil && c[2] != "" {
		d.netbox.fronts = append(d.netbox.fronts, frontPort{end{c[0], c[1]}, c[2], cmp.Or(c[3], c[4], "1")})
	}
	return r.Excess
}

// readMappings reads a front port as NetBox 4.5 lists it. A duplex port has two positions.
func (d *draft) readMappings(r table.Record) error {
	front := end{r.Cells[0], r.Cells[1]}
	if r.Excess != nil || blank(r.Cells[2]) {
		return r.Excess
	}
	var rears, positions []string
	for rest := r.Cells[2]; rest != ""; {
		m := mapping.FindStringSubmatch(rest)
		if m == nil {
			return fmt.Errorf("line %d: the mapping %.40q is not REAR:POSITION", r.Line, rest)
		}
		rears, positions, rest = append(rears, m[1]), append(positions, m[2]), rest[len(m[0]):]
	}
	if len(slices.Compact(rears)) > 1 {
		d.note("left out the front ports that lead to several rear ports: %s; list each lane in a CSV", front.String())
		return nil
	}
	slices.Sort(positions)
	d.netbox.fronts = append(d.netbox.fronts, frontPort{front, rears[0], strings.Join(positions, ",")})
	return nil
}

func blank(cell string) bool { return strings.Trim(cell, "—-") == "" }

func (d *draft) readNetBoxCable(r table.Record) error {
	if r.Hashed && r.Cells[3] == "" {
		return nil
	} else if r.Excess != nil {
		return r.Excess
	}
	ends, kinds := [2]end{{r.Cells[0], r.Cells[1]}, {r.Cells[2], r.Cells[3]}}, [2]string(r.Cells[4:6])
	status, medium := strings.ToLower(r.Cells[6]), r.Cells[7]
	for i, e := range ends {
		switch {
		case notNetwork.MatchString(medium), notNetwork.MatchString(kinds[i]), kinds[i] == "" && notNetwork.MatchString(unlabelled(e.port)):
			return nil
		case blank(e.device) || blank(e.port):
			d.note("left out the cables with an end on no device's port, in %s", fmt.Sprint("line ", r.Line))
			return nil
		case status == "planned", status == "decommissioning":
			d.note("left out the cables that are not marked connected, on %s", e.String())
			return nil
		case status != "" && status != "connected":
			return fmt.Errorf("line %d: the status %.40q is not connected, planned or decommissioning; export only the cables in use, without that column", r.Line, status)
		case strings.Contains(unlabelled(e.device)+unlabelled(e.port), ","):
			d.note("left out the cables with several terminations at one end, on %s; list each lane in a CSV", e.String())
			return nil
		}
	}
	sites := [2]string{cmp.Or(r.Cells[8], r.Cells[10]), cmp.Or(r.Cells[9], r.Cells[11])}
	d.netbox.cables = append(d.netbox.cables, netboxCable{
		ends: ends, kinds: kinds, sites: sites, tenants: [2]string(r.Cells[12:14]), racks: [2]string(r.Cells[14:16]),
		tenant: r.Cells[16], file: d.file, line: r.Line,
	})
	return nil
}

// addNetBox adds NetBox's cables and front ports under their plain names. What hosts matches is no panel by its names alone.
func (d *draft) addNetBox(hosts *regexp.Regexp) error {
	if err := d.tellNamesakesApart(); err != nil {
		return err
	}
	plain, err := d.plainNames()
	if err != nil {
		return err
	}
	for _, f := range d.netbox.fronts {
		d.panels.join(plain(f.end).key(), plain(end{f.device, f.rear}).key(), f.positions)
	}
	for _, c := range d.netbox.cables {
		for i, shown := range c.ends {
			c.ends[i] = plain(shown)
			device := c.ends[i].device
			byName := (hosts == nil || !hosts.MatchString(device)) && (panelPort.MatchString(unlabelled(shown.port)) || panelName.MatchString(device))
			if kind := c.kinds[i]; panelKind.MatchString(kind) || kind == "" && byName {
				d.addClue(device, panel, stated)
				d.panels.kinds[plug{c.ends[i].key(), c.file, c.line}] = key(kind)
			}
		}
		d.file = c.file
		d.addCable(d.cable(c.ends[0], c.ends[1], c.line))
	}
	return nil
}
