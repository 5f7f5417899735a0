package watch

import (
	"slices"

	"dropsight/internal/api"
)

// maxRetraced bounds the five-tuples whose paths one question works out in former topologies. Any further one may share a link.
const maxRetraced = 256

// former is the last former topology that was read for a finding without a place.
type former struct {
	*layout
	id       subject
	retraced int
}

// mayShareALink is false only if each harmed five-tuple of a finding without a place is known to keep off the paths, in each topology of that time.
func (q *question) mayShareALink(f *api.Finding, during span) bool {
	var ids []subject
	for _, use := range q.uses {
		if use.meets(during) && !slices.Contains(ids, subject(use.value)) {
			ids = append(ids, subject(use.value))
		}
	}
	if ids == nil { // as for the pair, the present one stands in
		ids = []subject{subjectOf(q.Digest)}
	}
	shared := func(l api.Link) bool { return q.paths.links[linkSubject(l)].meets(during) }
	return len(f.Tuples) == 0 || slices.ContainsFunc(ids, func(id subject) bool {
		return slices.ContainsFunc(f.Tuples, func(t api.Tuple) bool {
			links := q.linksOf(t, id)
			return links == nil || slices.ContainsFunc(links, shared)
		})
	})
}

// linksOf returns the links that a five-tuple may take in a topology, or nil if they are not known.
func (q *question) linksOf(t api.Tuple, id subject) (links []api.Link) {
	if id == subjectOf(q.Digest) {
		for _, c := range slices.Concat(q.Topology.Stages(t.Src, t.Dst)...) {
			links = append(links, q.Topology.API(c.Link))
		}
		return links
	}
	was := &q.former
	if was.retraced++; was.retraced > maxRetraced {
		return nil
	}
	if was.id != id {
		l, err := decodeLayout(q.book.note(layoutNote(id)), q.Topology)
		if err != nil {
			return nil
		}
		was.layout, was.id = l, id
	}
	src, dst := slices.Index(was.DeviceIDs, was.owner(t.Src).id), slices.Index(was.DeviceIDs, was.owner(t.Dst).id)
	for _, l := range was.route([2][]end{was.ends(src), was.ends(dst)}) {
		links = append(links, l.Link)
	}
	return links
}
