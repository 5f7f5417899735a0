package importer

import (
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
	netboxOptional = []string{"side_a_type", "side_b_type", "status", "type"}

	errNotNetBox = errors.New("not NetBox's list of cables: want the columns Device A, Termination A, Device B and Termination B")

	// An export does not say what kind of port a cable ends on, so these go by names too.
	notNetwork = regexp.MustCompile(`(?i)power|console|circuit|outlet|^(psu?|con|serial)[ _-]?\d*$`)
	panelPort  = regexp.MustCompile(`(?i)front|rear`)
	panelName  = word(`patch|panel|patchpanel|pp|odf`)
)

func (d *draft) readNetBox(text []byte) error {
	if t, err := table.Find(text, frontPortColumns, frontPortColumns[3:]...); err == nil {
		return t.Each(d.addFrontPort)
	}
	problem := errNotNetBox
	for _, layout := range slices.Backward(netboxLayouts) {
		if t, err := table.Find(text, slices.Concat(layout, netboxOptional), netboxOptional...); err == nil {
			return t.Each(d.addNetBoxCable)
		}
		if _, err := table.Find(text, layout); errors.Is(err, table.ErrLacks) {
			problem = fmt.Errorf("%w; in NetBox choose Export > All Data", err)
		}
	}
	return problem
}

func (d *draft) addNetBoxCable(r table.Record) error {
	if r.Hashed && r.Cells[3] == "" {
		return nil
	} else if r.Excess != nil {
		return r.Excess
	}
	ends, kinds := []end{{r.Cells[0], r.Cells[1]}, {r.Cells[2], r.Cells[3]}}, r.Cells[4:6]
	status, medium := strings.ToLower(r.Cells[6]), r.Cells[7]
	for i, e := range ends {
		switch {
		case notNetwork.MatchString(medium), notNetwork.MatchString(kinds[i]), kinds[i] == "" && notNetwork.MatchString(e.port):
			return nil
		case strings.Trim(e.device, "—-") == "" || strings.Trim(e.port, "—-") == "":
			d.note("left out the cables with an end on no device's port, in %s", fmt.Sprint("line ", r.Line))
			return nil
		case status == "planned", status == "decommissioning":
			d.note("left out the cables that are not marked connected, on %s", e.String())
			return nil
		case status != "" && status != "connected":
			return fmt.Errorf("line %d: the status %.40q is not connected, planned or decommissioning; export only the cables in use, without that column", r.Line, status)
		case strings.Contains(e.device+e.port, ","):
			d.note("left out the cables with several terminations at one end, on %s; list each lane in a CSV", e.String())
			return nil
		}
	}
	for i, e := range ends {
		if panelPort.MatchString(kinds[i]) || kinds[i] == "" && (panelPort.MatchString(e.port) || panelName.MatchString(e.device)) {
			d.addClue(e.device, panel, stated)
			d.panels.kinds[plug{e.key(), d.file, r.Line}] = key(kinds[i])
		}
	}
	d.addCable(d.cable(ends[0], ends[1], r.Line))
	return nil
}
