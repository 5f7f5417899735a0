package store

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// search is what someone looks for, in any letter case. A finding must fit each word, or else the text as one.
//
// A word is part of a name or of an id, a port in full, DEVICE:PORT, or an address. "DEVICE PORT" is DEVICE:PORT.
// There, DEVICE may be just the end of a name, unless it is a device's whole name.
type search struct {
	text     string
	words    []string
	devices  map[string]bool // the whole names that come before a port
	needles  [][]byte        // a stored finding that fits holds all of these
	topology *topology.Topology
	tuples   bool                  // a word is an address
	hosts    map[string]*victim    // by the words that are their whole names
	renamed  map[api.StableID]bool // what has been given a name that a word may fit
	cabled   bool                  // the text is a port of the topology, so it stands for that cable
}

func newSearch(tx *kv.Tx, text string, t *topology.Topology) *search {
	s := &search{text: strings.ToLower(strings.TrimSpace(text)), devices: map[string]bool{}, topology: t}
	s.hosts, s.renamed = map[string]*victim{}, map[api.StableID]bool{}
	s.words = strings.Fields(strings.NewReplacer("<->", " ", "->", " ", "→", " ", "↔", " ").Replace(s.text))
	for _, word := range s.words {
		if _, ok := parseAddress(word); ok {
			s.tuples = true
			continue
		}
		if t != nil && t.LastNamed(word) != "" {
			if host := newVictim(word, t); host != nil {
				s.hosts[word] = host
			}
		}
		for part := range strings.SplitSeq(word, ":") {
			s.needles = append(s.needles, bytes.Trim(quote(part), `"`))
		}
		for i, c := range word + ":" {
			if c == ':' && isDevice(tx, t, word[:i]) {
				s.devices[word[:i]] = true
			}
		}
	}
	if t == nil || s.text == "" {
		return s
	}
	for id, name := range t.Relabelled {
		folded := bytes.ToLower(quote(name))
		if s.tuples || slices.ContainsFunc(s.needles, func(needle []byte) bool { return bytes.Contains(folded, needle) }) {
			s.renamed[id] = true
		}
	}
	name, port, _ := strings.Cut(s.text, ":")
	if d, listed := t.Named(name); listed {
		s.cabled = slices.ContainsFunc(t.Devices[d].Out, func(l topology.LinkID) bool { return strings.EqualFold(t.Links[l].FromPort, port) })
	}
	return s
}

// quote returns text as a stored finding has it.
func quote(text string) []byte {
	quoted, _ := json.Marshal(text) // a string always encodes
	return quoted
}

// parseAddress reads an address, alone or with its UDP port.
func parseAddress(word string) (netip.Addr, bool) {
	if end, err := netip.ParseAddrPort(word); err == nil {
		return end.Addr(), true
	}
	a, err := netip.ParseAddr(word)
	return a, err == nil
}

// isDevice reports whether a topology, which may be nil, or the place of any finding has a name.
func isDevice(tx *kv.Tx, t *topology.Topology, name string) bool {
	if t != nil {
		if _, ok := t.Named(name); ok {
			return true
		}
	}
	prefix := kv.Key(indexTable, deviceTerm(name))
	for range tx.Ascend(prefix, prefix) {
		return true
	}
	return false
}

// device returns one under which the index lists all that fit, or "".
func (s *search) device() string {
	if name, _, isPort := strings.Cut(s.text, ":"); isPort && s.devices[name] && newDevice(name, s.topology).plain() {
		return name
	}
	return ""
}

// decodeBefore decodes a stored finding up to the first of some fields that it has, which is far quicker than all of it.
func decodeBefore(stored []byte, fields ...string) (f api.Finding) {
	_ = json.Unmarshal(append(slices.Clip(before(stored, fields...)), '}'), &f) // the store encoded it
	return f
}

func before(stored []byte, fields ...string) []byte {
	for _, field := range fields {
		if head, _, ok := bytes.Cut(stored, []byte(`,"`+field+`":`)); ok {
			return head
		}
	}
	return bytes.TrimSuffix(stored, []byte("}"))
}

// finds reports whether a stored finding fits. The name of a host that it harmed does.
func (s *search) finds(stored []byte) bool {
	if s.findsByPlace(stored) {
		return true
	} else if len(s.hosts) == 0 {
		return false
	}
	rest := *s
	rest.needles, rest.words = nil, slices.DeleteFunc(slices.Clone(s.words), func(word string) bool {
		return s.hosts[word] != nil && s.hosts[word].listedBy(stored)
	})
	// In "HOST PORT", the port must be the host's own.
	isPort := func(word string) bool { return s.hasPort(new(decodeBefore(stored, "loss_rate")), ":"+word) }
	return len(rest.words) == 0 || len(rest.words) < len(s.words) && !slices.ContainsFunc(rest.words, isPort) && rest.findsByPlace(stored)
}

// findsByPlace tries the names that a finding has, those that it had, and those that its place has now.
func (s *search) findsByPlace(stored []byte) bool {
	if s.cabled || len(s.renamed) > 0 && hasID(stored, s.renamed) || bytes.Contains(stored, []byte(`,"formerly":`)) {
		return slices.ContainsFunc(s.labellings(stored), func(f api.Finding) bool { return s.fits(&f, s.text) || s.fitsAll(&f) })
	}
	end := "loss_rate" // the fields before it say where most findings are
	if s.tuples || bytes.Contains(stored, []byte(`"unreachable":`)) {
		end = "started"
	}
	head := bytes.ToLower(before(stored, end))
	if slices.ContainsFunc(s.needles, func(needle []byte) bool { return !bytes.Contains(head, needle) }) {
		return false
	}
	f := decodeBefore(stored, end)
	return s.fits(&f, s.text) || s.fitsAll(&f)
}

// labellings returns a stored finding under each of its sets of names.
func (s *search) labellings(stored []byte) []api.Finding {
	end := "loss_rate"
	if !s.cabled {
		end = "first_revision"
	}
	f := decodeBefore(stored, end)
	present := f
	if s.topology != nil {
		s.topology.Relabel(&present)
	}
	if s.cabled {
		return []api.Finding{present}
	}
	all := []api.Finding{f, present}
	for _, former := range f.Formerly {
		f.Link, f.Suspects, f.Device, f.Host = former.Link, former.Suspects, former.Device, former.Host
		all = append(all, f)
	}
	return all
}

func (s *search) fitsAll(f *api.Finding) bool {
	for i := 0; i < len(s.words); i++ {
		switch word := s.words[i]; {
		case i+1 < len(s.words) && s.hasPort(f, word+":"+s.words[i+1]):
			i++
		case i > 0 && !s.hasName(f, word) && !strings.Contains(word, ":") && s.hasPort(f, ":"+word):
			if !slices.ContainsFunc(s.words[:i], func(device string) bool { return s.owns(f, device, word) }) {
				return false // the port is another device's
			}
		case !s.fits(f, word):
			return false
		}
	}
	return len(s.words) > 0
}

// owns reports whether a word may stand for a device that has one of the finding's ports of that name.
func (s *search) owns(f *api.Finding, device, port string) bool {
	if _, isAddress := parseAddress(device); isAddress {
		return true
	}
	fits := func(d, p string) bool {
		return strings.EqualFold(p, port) && strings.Contains(strings.ToLower(d), device)
	}
	return slices.ContainsFunc(f.Links(), func(l api.Link) bool { return fits(l.FromDevice, l.FromPort) || fits(l.ToDevice, l.ToPort) })
}

func (s *search) fits(f *api.Finding, word string) bool {
	if a, ok := parseAddress(word); ok {
		return s.hasAddress(f, a)
	}
	return s.hasName(f, word) || s.hasPort(f, word) || s.hasPort(f, ":"+word)
}

// names returns those that a finding's row can show.
func names(f *api.Finding) []string {
	all := []string{f.ID, f.Device, f.Host}
	for _, l := range f.Links() {
		all = append(all, l.FromDevice, l.ToDevice)
	}
	for _, r := range f.Unreachable {
		all = append(all, r.From, r.To)
	}
	return all
}

func (s *search) hasName(f *api.Finding, part string) bool {
	return slices.ContainsFunc(names(f), func(name string) bool { return strings.Contains(strings.ToLower(name), part) })
}

// hasPort takes DEVICE:PORT. Either name may itself hold a colon.
func (s *search) hasPort(f *api.Finding, text string) bool {
	fits := func(device, port string) bool {
		name, ok := strings.CutSuffix(text, ":"+strings.ToLower(port))
		device = strings.ToLower(device)
		return ok && (device == name || !s.devices[name] && strings.HasSuffix(device, name))
	}
	return slices.ContainsFunc(f.Links(), func(l api.Link) bool { return fits(l.FromDevice, l.FromPort) || fits(l.ToDevice, l.ToPort) })
}

// hasAddress looks among the harmed hosts, and for the device that has the address or goes by it.
func (s *search) hasAddress(f *api.Finding, a netip.Addr) bool {
	name := a.String()
	if s.topology != nil {
		if d, ok := s.topology.Owner(a); ok {
			name = s.topology.Devices[d].Name
		}
	}
	return slices.ContainsFunc(f.Tuples, func(t api.Tuple) bool { return t.Src == a || t.Dst == a }) ||
		f.HarmedHosts.HasAny(a) || slices.Contains(names(f), name)
}
