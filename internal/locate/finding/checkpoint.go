package finding

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

const (
	// A checkpoint lists up to maxListed hits, at about 4 bytes each. Those of a larger storm are known by their paths.
	maxListed = 50_000
	// hashBits tell apart the hits of one report.
	hashBits = 22
)

// A checkpoint is what a new leader needs, besides a published version, to carry a finding on as its predecessor would have.
// It is stored, so a field whose meaning changes needs a new name.
type checkpoint struct {
	// Numbering is that of the fabric by which Sites and Links go.
	Numbering uint64
	Form      form
	Sites     []route.Site      `cbor:",omitempty"`
	Links     []topology.LinkID `cbor:",omitempty"`
	Why       string            `cbor:",omitempty"`

	Sustained, PerTrain, PerSecond, Usual, N, Probes float64
	During                                           interval.Interval
	At, Surge, FirstEnd, Upheld                      api.Instant
	Whole, Recalled                                  int
	// Counts are behind the published rates.
	Counts savedCounts `cbor:",omitzero"`
	// Worst is set if the published rates are those of some traffic. Mean has the verdict's, of all probes.
	Worst *worstHit   `cbor:",omitempty"`
	Mean  *[3]float64 `cbor:",omitempty"`
	// Tested is what a test has shown, if one has named the place.
	Tested     string  `cbor:",omitempty"`
	TestedRate float64 `cbor:",omitempty"`
	// Rivals are the doubts that hold until a test names the place.
	Rivals *testedRivals `cbor:",omitempty"`
	// Passed is since when the veto has had nothing against a place that has yet to be published.
	Passed api.Instant `cbor:",omitempty"`
	// FirstDead and Succeeded are the finding's.
	FirstDead *topology.LinkID `cbor:",omitempty"`
	Succeeded api.Instant      `cbor:",omitempty"`
	Lasts     bool             `cbor:",omitempty"`

	// Hits are those of the counts that a new leader may read again, if they are Listed.
	Listed bool
	Hits   []byte `cbor:",omitempty"`
}

// A hitKey names a reported hit to every leader. It sorts by report.
type hitKey uint64

func keyOf(h *pool.Hit) hitKey {
	src := h.Tuple.Src.As16()
	hash := rotation.Mix(binary.BigEndian.Uint64(src[8:]) ^ uint64(h.Tuple.SrcPort)<<32 ^ uint64(h.Tuple.DstPort)<<48)
	hash = rotation.Mix(hash ^ uint64(h.Wall.UnixNano()) ^ uint64(h.Kind[0])<<56)
	return hitKey(h.Seq<<hashBits | hash>>(64-hashBits))
}

// seq returns the Seq of the key's report, given one near it. A key has only its low bits.
func (k hitKey) seq(near uint64) uint64 {
	return near + uint64(int64(uint64(k)-near<<hashBits)>>hashBits)
}

// A mention is a hit that a finding counts.
type mention struct {
	key     hitKey
	arrived int64 // in seconds of the timeline
}

func mentionOf(h *pool.Hit) mention { return mention{keyOf(h), int64(h.Arrived.Sub(0) / time.Second)} }

// old reports whether no leader reads the hit again, once a report has been saved at the given time.
func (m mention) old(saved api.Instant) bool {
	const margin = 10 * time.Second // reports are stored in chunks
	return saved.Sub(0)-time.Duration(m.arrived)*time.Second > seam.Replay+margin
}

// pack sorts mentions, and encodes the differences between them.
func pack(mentions []mention) (data []byte) {
	slices.SortFunc(mentions, func(a, b mention) int { return cmp.Compare(a.key, b.key) })
	var last mention
	for _, m := range mentions {
		data, last = binary.AppendVarint(binary.AppendUvarint(data, uint64(m.key-last.key)), m.arrived-last.arrived), m
	}
	return data
}

func unpack(data []byte) (mentions []mention) {
	for last := (mention{}); ; mentions = append(mentions, last) {
		key, n := binary.Uvarint(data)
		arrived, k := binary.Varint(data[max(n, 0):])
		if n <= 0 || k <= 0 {
			return mentions
		}
		data, last = data[n+k:], mention{last.key + hitKey(key), last.arrived + arrived}
	}
}

// checkpoint goes with the version of a finding that is being published.
func (t *Tracker) checkpoint(f *finding) []byte {
	c := checkpoint{
		Numbering: t.Numbering, Form: f.form, Sites: f.sites, Links: f.links, Why: f.why,
		Sustained: f.sustained, PerTrain: f.perTrain, PerSecond: f.perSecond, Usual: f.usual, N: f.n, Probes: f.probes,
		During: f.during, At: f.at, Surge: f.surge, FirstEnd: f.firstEnd, Upheld: f.upheld, Whole: f.recount().whole, Recalled: f.recalled,
		Tested: f.vetting.tested, TestedRate: f.testedRate, Passed: f.vetting.passed, FirstDead: f.firstDead, Succeeded: f.succeeded,
		Rivals: f.savedRivals(), Lasts: f.lasts,
	}
	c.Counts, c.Mean = f.counts.saved(), &[3]float64{f.perProbe, f.low, f.high}
	if f.worst.known() {
		c.Worst = &f.worst
	}
	if c.Listed = !f.unlisted && len(f.hits)+len(f.departed) <= maxListed; c.Listed {
		mentions := slices.Clone(f.departed)
		for _, h := range f.hits {
			if !h.Pending() && !h.Counted {
				mentions = append(mentions, mentionOf(h))
			} else if h.Whole() && !h.Counted {
				c.Whole -= h.Count()
			}
		}
		c.Hits = pack(mentions)
	}
	data, _ := api.Marshal(c) // it holds only numbers and text
	return data
}

// resume takes in a restored finding's checkpoint. Version 0.1 wrote none.
func (t *Tracker) resume(f *finding, data []byte) {
	var c checkpoint
	if f.unlisted = true; api.Unmarshal(data, &c) != nil {
		return
	}
	if c.Numbering == t.Numbering {
		f.place, f.rivals = place{form: c.Form, sites: c.Sites, links: c.Links, why: c.Why}, c.Rivals
		f.vetting.tested, f.vetting.passed, f.testedRate, f.firstDead = c.Tested, c.Passed, c.TestedRate, c.FirstDead
	} else {
		f.sealed, f.reloaded = f.Published == api.Closed, true
	}
	if c.Worst != nil {
		f.worst = *c.Worst
	}
	if c.Mean != nil {
		f.perProbe, f.low, f.high = c.Mean[0], c.Mean[1], c.Mean[2]
	}
	f.counts, f.lasts, f.inherited = c.Counts.restored(), c.Lasts, f.past.during.Until
	f.sustained, f.perTrain, f.perSecond, f.usual, f.n, f.probes = c.Sustained, c.PerTrain, c.PerSecond, c.Usual, c.N, c.Probes
	f.during, f.at, f.surge, f.firstEnd, f.past.whole, f.recalled = c.During, c.At, c.Surge, c.FirstEnd, c.Whole, c.Recalled
	f.upheld, f.unlisted, f.departed, f.succeeded = c.Upheld, !c.Listed, unpack(c.Hits), c.Succeeded
}
