package recorder

import (
	"bytes"
	"context"
	"encoding/csv"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/lab/history"
	"dropsight/internal/topology"
)

// movedSuffix ends the name of the port to which a cable is moved.
const movedSuffix = "-moved"

// RemoveMember asks one node after another until a node is no member. It reports whether that came about before ctx ended.
func (r *Recorder) RemoveMember(ctx context.Context, node int) bool {
	return await(ctx, func() bool {
		err := r.askForMember(ctx, http.MethodDelete, node)
		return err == nil || strings.Contains(err.Error(), "is not a member")
	})
}

// AddMember is the like for making it one.
func (r *Recorder) AddMember(ctx context.Context, node int) bool {
	return await(ctx, func() bool { return r.askForMember(ctx, http.MethodPut, node) == nil })
}

func (r *Recorder) askForMember(ctx context.Context, method string, node int) error {
	return r.operator.do(ctx, rand.IntN(len(r.cfg.Nodes)), method, api.PathMembers+"/"+r.cfg.Nodes[node], contentJSON, nil, nil).err
}

// MoveCable loads a topology in which the latest cable that a finding has named starts at another port. The cable then has no more troubles.
// It reports whether that was confirmed in time, or there was no such cable.
func (r *Recorder) MoveCable(ctx context.Context) bool {
	r.moving.Lock()
	link, found := r.lastNamed()
	if found {
		r.moved[link], r.moved[r.fabric.Links[link].Reverse] = true, true
	}
	r.moving.Unlock()
	if !found {
		return true
	}
	old := r.fabric.API(link)
	rows, _ := csv.NewReader(bytes.NewReader(r.cabling)).ReadAll() // the collectors wrote it
	for _, row := range rows {
		for _, end := range [][2]int{{0, 2}, {4, 5}} { // columns of a device and its port
			if row[end[0]] == old.FromDevice && row[end[1]] == old.FromPort {
				row[end[1]] += movedSuffix
			}
		}
	}
	var file bytes.Buffer
	_ = csv.NewWriter(&file).WriteAll(rows) // a buffer takes all
	r.cabling = file.Bytes()
	return await(ctx, func() bool {
		o := r.operator.do(ctx, rand.IntN(len(r.cfg.Nodes)), http.MethodPut, api.PathTopology, "text/csv", r.cabling, nil)
		if o.err == nil {
			r.record(func(h *history.History) { h.Loads = append(h.Loads, o.Call) })
		}
		return o.err == nil
	})
}

// lastNamed returns the link of the latest trouble that has ended and that viewers have seen named, on a cable that has not moved.
// The caller holds moving.
func (r *Recorder) lastNamed() (topology.LinkID, bool) {
	named := map[string]bool{}
	r.record(func(h *history.History) {
		for _, p := range h.FindingPages {
			for _, f := range p.Rows {
				named[f.Link] = named[f.Link] || !h.Undone(p.Call)
			}
		}
	})
	for _, link := range slices.Backward(r.troubled) {
		if !r.moved[link] && named[r.fabric.API(link).String()] {
			return link, true
		}
	}
	return 0, false
}

// act runs a trouble on a link, unless its cable has moved. No cable moves meanwhile.
func (r *Recorder) act(link topology.LinkID, trouble func()) {
	r.moving.Lock()
	defer r.moving.Unlock()
	if !r.moved[link] {
		trouble()
		r.troubled = append(r.troubled, link)
	}
}

// countMoved returns how many cables a node's topology has at their new ports.
func (r *Recorder) countMoved(ctx context.Context, node int) (moved int, err error) {
	var file []byte
	if err := r.viewer.get(ctx, node, api.PathTopology, &file).err; err != nil {
		return 0, err
	}
	t, err := topology.Parse(file)
	if err != nil {
		return 0, err
	}
	for link := range t.Links {
		if strings.HasSuffix(t.API(topology.LinkID(link)).FromPort, movedSuffix) {
			moved++
		}
	}
	return moved, nil
}
