package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// panels is what NetBox says of patch panels. A rear port with several positions carries that many front ports over one trunk.
type panels struct {
	rears  map[end]position   // by front port
	fronts map[end][]position // by rear port
	kinds  map[plug]string    // of the ports that cables end on, where a file says
}

type position struct {
	port   end
	number string
}

// A plug is one end of a cable. A panel's front and rear ports may have the same name.
type plug struct {
	end
	file string
	line int
}

func nearPlug(r topology.Row) plug { return plug{near(r).key(), r.File, r.Line} }

// sideWords are what tells "Front 01" from "Rear 1", or F1 from R1.
var sideWords = regexp.MustCompile(`(?i)front|rear|port|^[fr]p?|[fr]$|[^\pL\d]+`)

func (p *panels) join(front, rear end, number string) {
	if _, known := p.rears[front]; !known {
		p.rears[front], p.fronts[rear] = position{rear, number}, append(p.fronts[rear], position{front, number})
	}
}

func (p *panels) listed(e end) bool {
	_, front := p.rears[e.key()]
	return front || p.fronts[e.key()] != nil
}

// patching follows cables through panels.
type patching struct {
	*panels
	devices map[string]bool        // the panels, by their names or their ports'
	cables  map[end][]topology.Row // by the slot of their near end
}

func (p *patching) passes(e end) bool { return p.listed(e) || p.devices[key(e.device)] }

// slot is a listed port itself. Unlisted ports that differ only in their side share one.
func (p *patching) slot(e end) end {
	if e = e.key(); !p.listed(e) {
		e.port = strings.TrimLeft(sideWords.ReplaceAllString(e.port, ""), "0")
	}
	return e
}

// atFront reports whether a cable starts at a listed front port. Where the name leaves it open, trunks between panels are at the rear.
func (p *patching) atFront(r topology.Row) bool {
	_, front := p.rears[near(r).key()]
	if kind := p.kinds[nearPlug(r)]; kind != "" {
		return front && strings.Contains(kind, "front")
	}
	return front && (p.fronts[near(r).key()] == nil || !p.passes(far(r)))
}

// onward returns the cables that go on from where one arrives. It keeps the positions taken on the trunks that are still open.
func (p *patching) onward(cable topology.Row, taken *[]string) []topology.Row {
	in := reverse(cable)
	out, front := p.slot(near(in)), p.atFront(in)
	if fronts := p.fronts[out]; front {
		rear := p.rears[out]
		if out = rear.port; len(p.fronts[out]) > 1 {
			*taken = append(*taken, rear.number)
		}
	} else if len(fronts) == 1 {
		out = fronts[0].port
	} else if len(fronts) > 1 {
		i := slices.IndexFunc(fronts, func(f position) bool { return len(*taken) > 0 && f.number == (*taken)[len(*taken)-1] })
		if i < 0 {
			return nil
		}
		out, *taken = fronts[i].port, (*taken)[:len(*taken)-1]
	}
	cables := slices.DeleteFunc(slices.Clone(p.cables[out]), func(r topology.Row) bool { return nearPlug(r) == nearPlug(in) })
	if p.listed(out) && (len(cables) > 1 || out != near(in).key()) {
		cables = slices.DeleteFunc(cables, func(r topology.Row) bool {
			return p.atFront(r) == front && p.fronts[out] != nil && p.rears[out].number != ""
		})
	}
	return cables
}

// passPanels replaces each run of cables through patch panels by one cable.
func (d *draft) passPanels() error {
	const mostPanels = 32 // on one way; more is a loop
	p := patching{&d.panels, d.devicesWith(panel), map[end][]topology.Row{}}
	for _, r := range d.rows {
		if r.PeerDevice != "" && p.passes(near(r)) {
			p.cables[p.slot(near(r))] = append(p.cables[p.slot(near(r))], r)
		}
	}
	var rows []topology.Row
	var unclear []string
	for _, r := range d.rows {
		if p.passes(near(r)) {
			continue
		}
		last, taken := r, []string(nil)
		for n := 0; n < mostPanels && p.passes(far(last)); n++ {
			next, guessed := p.onward(last, &taken), !p.listed(far(last))
			// Beyond the first panel, a port without a cable is just not patched yet.
			if guessed && (len(next) > 1 || len(next) == 0 && n == 0) {
				unclear = append(unclear, far(last).String())
			}
			if len(next) != 1 {
				break
			}
			if last = next[0]; guessed {
				d.note("joined the front and rear ports of %s by their numbers; import NetBox's list of front ports too if that is wrong", last.Device)
			}
		}
		if r.PeerDevice, r.PeerPort = last.PeerDevice, last.PeerPort; p.passes(far(r)) {
			d.note("left out the cables that end at a patch panel, from %s", near(r).String())
		} else {
			rows = append(rows, r)
		}
	}
	if d.rows = rows; unclear != nil {
		return fmt.Errorf("cables lead to the patch panel ports %s, and no name says which ports those are joined to; "+
			"import NetBox's list of front ports too, or --exclude the panels if the fabric does not use them", someNames(unclear))
	}
	return nil
}
