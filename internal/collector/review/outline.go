package review

import (
	"encoding/json"
	"iter"
	"maps"
	"math"
	"sync"
	"time"

	"dropsight/internal/api"
)

// An Outline is what a review needs of a finding, in about a twentieth of its memory.
type Outline struct {
	id       string
	site     *site
	spells   []spell
	lossRate float64

	open, critical, harmsPackets, severalDays bool
}

// A site is a finding's place. Those of one place share theirs.
type site struct {
	finding api.Finding // has nothing but the place, or else the harmed hosts and dark racks
	key     string      // is the same under any names; empty unless it is a link, a switch or a shortlist
}

// spell is a time of harm, in microseconds since 1970.
type spell struct{ from, until int64 }

// harmsPackets reports whether a finding is of loss or flips in the fabric, at any severity.
func harmsPackets(f *api.Finding) bool {
	return f.State != api.Withdrawn && (f.Kind == api.Loss || f.Kind == api.Corruption)
}

// spellsOf returns the times of a finding's harm.
func spellsOf(f *api.Finding) []spell {
	spells := []spell{{f.Started.UnixMicro(), f.LastSeen.UnixMicro()}}
	if len(f.Spells) > 0 {
		spells = nil
	}
	for _, s := range f.Spells {
		from, until := f.Started.Add(s.From.Sub(f.From)), f.Started.Add(s.Until.Sub(f.From))
		spells = append(spells, spell{from.UnixMicro(), until.UnixMicro()})
	}
	switch last := &spells[len(spells)-1]; {
	case f.State != api.Open:
	case f.Host != "" && !f.LinkFault(): // a dark rack gives no evidence until it returns
		last.until = math.MaxInt64
	default: // its latest harm is saved late
		last.until = f.LastSeen.Add(api.CloseAfter + min(f.LastSeen.Sub(f.Started)/8, time.Minute)).UnixMicro()
	}
	return spells
}

// A Version is a saved finding that has yet to be decoded. Its function returns nil for one that is of no interest.
type Version = func() (*api.Finding, error)

// Outlines remembers those of the findings by their revisions, since decoding a year of them takes seconds.
// It is safe for concurrent use, and the zero value is ready.
type Outlines struct {
	mu         sync.Mutex
	byRevision map[uint64]*Outline // nil for a finding that no review needs
	sites      map[string]*site    // by their JSON
}

// Of yields the outlines of some findings.
func (o *Outlines) Of(findings iter.Seq2[uint64, Version]) iter.Seq2[*Outline, error] {
	return func(yield func(*Outline, error) bool) {
		for revision, version := range findings {
			if outline, err := o.of(revision, version); (outline != nil || err != nil) && !yield(outline, err) {
				return
			}
		}
	}
}

// Keep learns the outlines of all the findings that there are, and forgets the others.
func (o *Outlines) Keep(all iter.Seq2[uint64, Version]) error {
	kept, used := map[uint64]*Outline{}, map[*site]bool{}
	for revision, version := range all {
		outline, err := o.of(revision, version)
		if err != nil {
			return err
		}
		if kept[revision] = outline; outline != nil {
			used[outline.site] = true
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.byRevision = kept
	maps.DeleteFunc(o.sites, func(_ string, s *site) bool { return !used[s] })
	return nil
}

func (o *Outlines) of(revision uint64, version Version) (*Outline, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if outline, known := o.byRevision[revision]; known {
		return outline, nil
	}
	f, err := version()
	if err != nil {
		return nil, err
	}
	if o.byRevision == nil {
		o.byRevision = map[uint64]*Outline{}
	}
	var outline *Outline
	if f != nil && f.State != api.Withdrawn {
		outline = &Outline{
			id: f.ID, site: o.siteOf(f), spells: spellsOf(f), lossRate: f.LossRate, open: f.State == api.Open,
			critical: f.Graded() == api.Critical, harmsPackets: harmsPackets(f), severalDays: dayOf(f.Started) != dayOf(f.LastSeen),
		}
	}
	o.byRevision[revision] = outline
	return outline, nil
}

func (o *Outlines) siteOf(f *api.Finding) *site {
	s := &site{finding: api.Finding{Link: f.Link, Suspects: f.Suspects, Device: f.Device, Host: f.Host, IDs: f.PlaceIDs()}}
	if f.Device != "" || len(f.Links()) > 0 {
		s.key = placeKey(f)
	} else if f.Host == "" || len(f.DarkRacks) > 0 {
		s.finding.HarmedHosts, s.finding.DarkRacks, s.finding.From = f.HarmedHosts, f.DarkRacks, f.From
		return s
	}
	text, _ := json.Marshal([]any{f.Link, f.Suspects, f.Device, f.Host, s.finding.IDs}) // those are all strings
	if o.sites == nil {
		o.sites = map[string]*site{}
	}
	if o.sites[string(text)] == nil {
		o.sites[string(text)] = s
	}
	return o.sites[string(text)]
}
