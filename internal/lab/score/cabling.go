package score

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/topology"
)

// devices are the two ends of a link, without their ports.
type devices struct{ from, to string }

func devicesOf(l api.Link) devices { return devices{l.FromDevice, l.ToDevice} }

// cabling is the fabric's links beside those of the collectors' file.
type cabling struct {
	real, listed map[devices][]api.Link
	portsShown   bool // switches answer from the port by which a probe came in
}

func cablingOf(s *scenario.Scenario) *cabling {
	byDevices := func(file []byte) map[devices][]api.Link {
		links := map[devices][]api.Link{}
		if t, err := topology.Parse(file); err == nil { // no run starts with a file that fails
			for id := range topology.LinkID(len(t.Links)) {
				links[devicesOf(t.API(id))] = append(links[devicesOf(t.API(id))], t.API(id))
			}
		}
		return links
	}
	return &cabling{byDevices(s.Clos.CSV()), byDevices(s.TopologyFile), s.ReplyAddress == "ingress"}
}

func (c *cabling) isReal(l api.Link) bool   { return slices.Contains(c.real[devicesOf(l)], l) }
func (c *cabling) isListed(l api.Link) bool { return slices.Contains(c.listed[devicesOf(l)], l) }

// shows reports whether traces show that the file lacks a real link: it does not join those devices at all,
// or it has their one cable in a port that answers for another.
func (c *cabling) shows(l api.Link) bool {
	pair := devicesOf(l)
	return !c.isListed(l) && (c.listed[pair] == nil || c.portsShown && len(c.real[pair]) == 1)
}

// matching returns the real links that have the devices of one, and whichever ports it claims to know.
func (c *cabling) matching(l api.Link) []api.Link {
	fits := func(claimed, real string) bool { return claimed == real || topology.PortIsUnknown(claimed) }
	return slices.DeleteFunc(slices.Clone(c.real[devicesOf(l)]), func(real api.Link) bool {
		return !fits(l.FromPort, real.FromPort) || !fits(l.ToPort, real.ToPort)
	})
}

// meant returns the real links that a finding's link stands for, or else that link, which is then never faulty.
func (c *cabling) meant(l api.Link) []api.Link {
	real := c.real[devicesOf(l)]
	losesAKnownPort := func(real api.Link) bool { return real != l && c.isListed(real) }
	if matching := slices.DeleteFunc(c.matching(l), losesAKnownPort); len(matching) > 0 {
		return matching
	} else if c.isListed(l) && len(real) > 0 && !slices.ContainsFunc(real, c.shows) {
		return real // only its ports are wrong, which nothing shows
	}
	return []api.Link{l}
}

// translate returns a finding with the fabric's own names for its links.
func (c *cabling) translate(f api.Finding) api.Finding {
	var links []api.Link
	for _, l := range f.Links() {
		for _, real := range c.meant(l) {
			if !slices.Contains(links, real) {
				links = append(links, real)
			}
		}
	}
	if f.Link != nil && len(links) == 1 {
		f.Link = &links[0]
	} else if len(links) > 0 {
		f.Link, f.Suspects = nil, links
	}
	return f
}

// checkDifferences demands that `topology diff` gives every error of the file that traces show, once, and no other.
func (j *judge) checkDifferences() {
	if j.Differences == nil {
		return
	}
	c, told := cablingOf(j.Scenario), map[api.Link]int{}
	for _, d := range j.Differences {
		invented := func(l api.Link) bool { return len(c.matching(l)) == 0 }
		if slices.ContainsFunc(d.Listed, c.isReal) || slices.ContainsFunc(d.Seen, invented) {
			j.failGravely("topology diff is wrong: %s", d.Text)
		}
		for _, l := range d.Seen {
			for _, real := range c.matching(l) {
				told[real]++
				told[real.Reverse()]++
			}
		}
	}
	for id := 0; id < len(j.Scenario.Clos.Links); id += 2 {
		if l := j.Scenario.Clos.API(id); c.isReal(l) && c.shows(l) && told[l] != 1 {
			j.fail("the file lacks the cable %s, and topology diff says so %d times", l, told[l])
		}
	}
}
