package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Offer is the topology and options that a node was started with.
//
// Each takes effect if the group has none, or if it differs from what the same node offered before:
// someone has edited it. An edit that a later change has overtaken does not count, so a restart undoes nothing.
type Offer struct {
	Node     string  `json:"node"`
	Topology []byte  `json:"topology"`
	Options  Options `json:"options"`
	// Age is how long ago the topology file last changed.
	Age time.Duration `json:"age,omitempty"`
	// Last is what the node's own disk says that it offered before, and empty if that says nothing. Older programs leave it out.
	Last *Digests `json:"last,omitempty"`
	// Blank says that the node began with an empty directory, and has made no offer since.
	Blank bool `json:"blank,omitempty"`
	// Formerly are the digests that older programs may have recorded for the same file.
	Formerly []string `json:"formerly,omitempty"`
	// Commented stands in for Topology if an older leader would wrongly take it for an edit, as when it reads the file otherwise.
	Commented []byte `json:"commented,omitempty"`
	// Corrects marks one that only puts the node's Record right. It has no Topology, but may give the Digest of its File.
	Corrects bool   `json:"corrects,omitempty"`
	File     string `json:"file,omitempty"`

	parsed *topology.Topology
}

// Digests identify the two parts of an Offer.
type Digests struct {
	Topology string `json:"topology"`
	Options  string `json:"options"`
}

// Digests returns the offer's own, for the Last of the node's next.
func (o *Offer) Digests() Digests {
	d := Digests{Options: o.Options.digest()}
	if o.parsed != nil {
		d.Topology = Digest(o.parsed)
	}
	return d
}

// offered is the group's record of a node's last offer.
type offered struct {
	Digests
	Meaning string      `json:"meaning,omitempty"` // see Options.meaning
	At      api.Instant `json:"at,omitempty"`
	// Loaded is when an operator last loaded a topology. It is here because older leaders keep it, and go by it.
	Loaded api.Instant `json:"loaded,omitempty"`
	// Restore is where the backup ended from which the group had last been restored, in Unix seconds.
	Restore int64 `json:"restore,omitempty"`
	// Rebuilt says that the node came back with an empty directory, and has offered the same ever since.
	Rebuilt bool `json:"rebuilt,omitempty"`
	// Replaced is what older leaders kept in place of the notes below.
	Replaced []string `json:"replaced,omitempty"`
}

// replacedNote and the digest of a topology or a set of options give the moment at which that last went out of use.
const replacedNote = "collector/replaced/"

func (s *settings) retire(digest string, at api.Instant) {
	s.note(replacedNote+digest, kv.Key("", uint64(at)))
}

func (s *settings) lastLoad() (at api.Instant) {
	for _, o := range s.Offers {
		at = max(at, o.Loaded)
	}
	return at
}

// undatedLoad reports whether the topology in use is from a load whose time is not on record, as version 0.1.0 leaves one.
// No edit can then be shown to be later.
func (s *settings) undatedLoad() bool {
	for _, o := range s.Offers {
		if o.Topology == s.Topology || o.Loaded != 0 || o.At != 0 {
			return false
		}
	}
	return len(s.Offers) > 0 && s.Topology != "" && !s.Flat
}

// NewOffer fails on what the planner would refuse.
func NewOffer(node string, t *topology.Topology, options Options) (o Offer, err error) {
	o = Offer{Node: node, Options: options, parsed: t}
	if t != nil {
		o.Topology = t.CSV()
	} else {
		t = anyTopology()
	}
	if err = t.CheckSize(); err == nil {
		_, err = plan.New(t, o.Options.plan())
	}
	return o, err
}

// NoteFile looks at how older programs read the offer's file. They take a comment for part of a name, and the oldest drop VRFs.
func (o *Offer) NoteFile(file []byte) {
	t, err := topology.ParseVerbatim(file)
	if err != nil || o.parsed == nil {
		return
	}
	if o.Formerly = []string{Digest(t), digest(t.CSVWithoutVRFs())}; o.Formerly[0] != Digest(o.parsed) {
		o.Withhold()
	}
}

// Withhold keeps the topology from older leaders.
func (o *Offer) Withhold() {
	if o.Topology != nil {
		o.Commented, o.Topology = o.Topology, nil
	}
}

func anyTopology() *topology.Topology {
	t, _ := flatTopology(nil, map[netip.Addr]string{netip.MustParseAddr("192.0.2.1"): "", netip.MustParseAddr("192.0.2.2"): ""}) // these are valid
	return t
}

// meaning is a digest that is the same whether defaults are spelt out or left out.
func (o Options) meaning() string {
	p, err := plan.New(anyTopology(), o.plan())
	if err != nil {
		return o.digest()
	}
	return digest(fmt.Append(nil, p.Options))
}

func (o *Offer) parse() (err error) {
	if o.Commented != nil {
		o.Topology = o.Commented
	}
	if o.Topology != nil {
		if o.parsed, err = topology.Parse(o.Topology); err != nil {
			return fmt.Errorf("topology: %w", err)
		}
	}
	return nil
}

// recordOf returns a node's record. After a restore at other addresses most members have none, and the lost nodes' stand in:
// what any of them offered is no edit.
func (s *settings) recordOf(node string, is Digests, members []string) (record offered, known bool) {
	record, known = s.Offers[node]
	lostNodes := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Offers)), func(name string) bool { return slices.Contains(members, name) })
	if recorded := len(s.Offers) - len(lostNodes); known || recorded > 0 && 2*recorded >= len(members) {
		return record, known
	}
	for _, name := range lostNodes {
		lost := s.Offers[name]
		if record.Topology == "" || lost.Topology == is.Topology {
			record.Topology = lost.Topology
		}
		if record.Options == "" || lost.Options == is.Options {
			record.Options = lost.Options
		}
		record.Replaced = append(record.Replaced, lost.Replaced...)
	}
	return record, len(lostNodes) > 0
}

// lastRestore is for offered.Restore, and 0 if there has been none.
func (m *Manager) lastRestore() int64 {
	gaps, err := term.View(m.Term, store.Gaps)
	if err != nil || len(gaps) == 0 {
		return 0
	}
	return gaps[len(gaps)-1].From.Unix()
}

// mostMembers reports whether a node and the others whose records agree with it are a majority.
func (m *Manager) mostMembers(s *settings, node string, agrees func(offered) bool) bool {
	members, count := m.Peers.Node.Members(), 1
	for _, member := range members {
		if member != node && agrees(s.Offers[member]) {
			count++
		}
	}
	return 2*count > len(members)
}

// takeOffer lets the parts of an offer that are edits take effect, and records it.
func (m *Manager) takeOffer(s *settings, o *Offer) {
	at, is := m.Timeline.Now(), o.Digests()
	before, known := s.recordOf(o.Node, is, m.Peers.Node.Members())
	last := *cmp.Or(o.Last, &before.Digests)
	// A node whose disk does not bear out the record may have been put back, with its files, to any earlier day.
	overtaken := func(recorded, last, is string) bool {
		note := m.savedNote(replacedNote + is)
		return slices.Contains(before.Replaced, is) || note != nil && (last != recorded || api.Instant(kv.Number(note)) > before.At)
	}
	// Older versions kept no such notes. So a rebuilt node's files count only once most members have been rebuilt with them.
	restore := m.lastRestore()
	rebuilt := known && o.Blank && restore == before.Restore
	edited := func(part func(Digests) string) bool {
		if rebuilt && !m.mostMembers(s, o.Node, func(other offered) bool { return other.Rebuilt && part(other.Digests) == part(is) }) {
			return false
		}
		recorded, last, is := part(before.Digests), part(last), part(is)
		return known && is != recorded && is != last && !overtaken(recorded, last, is)
	}
	// After a restore no disk bears it out. Flags that have changed since the backup then count if most members have them.
	// A topology does not: it can be loaded again, and machines that are rebuilt for a restore often have their first.
	restored := known && restore != 0 && restore != before.Restore && is.Options != before.Options &&
		m.mostMembers(s, o.Node, func(other offered) bool { return other.Options == is.Options })

	now := offered{Digests: Digests{cmp.Or(is.Topology, before.Topology), is.Options}, Meaning: o.Options.meaning(), At: at, Loaded: s.lastLoad(), Restore: restore}
	now.Rebuilt = rebuilt || before.Rebuilt && now.Digests == before.Digests
	if s.undatedLoad() {
		now.Loaded = at // at the latest
	}
	if o.Corrects {
		now.At, now.Replaced, now.Restore = before.At, before.Replaced, before.Restore
		if o.File != "" && o.File == s.Topology {
			now.Topology = o.File
		}
	}
	if o.parsed != nil {
		edit := edited(func(d Digests) string { return d.Topology })
		if last.Topology != before.Topology && is.Topology != before.Topology && slices.Contains(o.Formerly, before.Topology) {
			edit = s.Topology == before.Topology && !overtaken(before.Topology, last.Topology, is.Topology)
		}
		if s.topology == nil || s.Flat || edit && at.Add(-o.Age) >= now.Loaded {
			_ = m.replaceTopology(s, o.parsed)
		}
	}
	if len(s.Offers) == 0 || edited(func(d Digests) string { return d.Options }) || restored {
		if len(s.Offers) > 0 && s.Options.digest() != is.Options {
			s.retire(s.Options.digest(), at)
		}
		s.Options = o.Options
	}
	if s.Offers == nil {
		s.Offers = map[string]offered{}
	}
	s.Offers[o.Node] = now
}

// disagreements names the members whose flags are not what the group goes by.
func (s *settings) disagreements(members []string) (notices []string) {
	for _, node := range members {
		o, ok := s.Offers[node]
		if ok && o.Topology != "" && o.Topology != s.Topology {
			notices = append(notices, fmt.Sprintf("the --topology file of %s is not the topology in use", node))
		}
		if ok && o.Options != s.Options.digest() && o.Meaning != s.Options.meaning() {
			notices = append(notices, fmt.Sprintf("the planning flags of %s are not the ones in use", node))
		}
	}
	return notices
}

// Consider lets a node's Offer take effect, as far as it should.
func (m *Manager) Consider(o Offer) error {
	return m.amend(func(s *settings) { m.takeOffer(s, &o) })
}

// ServeOffer takes another node's Offer.
func (m *Manager) ServeOffer(w http.ResponseWriter, r *http.Request) error {
	var o Offer
	if err := httpapi.ReadMessage(w, r, topology.MaxSize+api.MaxUpload, &o); err != nil {
		return err
	}
	if err := o.parse(); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	return httpapi.Done(w, m.Consider(o))
}
