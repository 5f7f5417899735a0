package fleet

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/impact"
	"dropsight/internal/collector/term"
	"dropsight/internal/topology"
)

// ServeImpact says whose traffic crosses a place, and what draining it would leave.
func (m *Manager) ServeImpact(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	id, device, port := p.Text("finding"), p.Text("device"), p.Text("port")
	without, within := p.Text("without"), p.Duration("within", time.Hour)
	reserve := p.Duration("reserve", api.LongestReservation)
	if err := p.Err(); err != nil {
		return err
	}
	if (id == "") == (device == "") || (device == "") != (port == "") {
		return httpapi.BadRequest(`give either "device" and "port", or "finding"`)
	}
	if r.URL.Query().Get("within") == "" {
		within = api.TracedWithin
	}
	o, err := m.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.unmapped() || o.plan == nil {
		return httpapi.Refuse(http.StatusConflict, "the collectors have no topology, so they know no host's paths")
	}
	drained, err := o.cablesListed(without)
	if err != nil {
		return err
	}
	answer := api.Impact{Finding: id}
	var links, gone []topology.LinkID
	var judge func(impact.Fabric) api.Drain
	if id != "" {
		f, err := m.Finding(r.Context(), id)
		if err != nil {
			return err
		}
		if links = impact.LinksOf(o.topology, f); len(links) == 0 {
			return httpapi.Refuse(http.StatusConflict, "%s names no link of the topology: give DEVICE:PORT", f.ID)
		}
		gone, _ = impact.Drained(o.topology, f)
		judge = func(fabric impact.Fabric) api.Drain { return fabric.DrainOf(f) }
	} else {
		link, err := o.linkAt(device, port)
		if err != nil {
			return err
		}
		links = []topology.LinkID{link, o.topology.Links[link].Reverse}
		gone, judge = links, func(fabric impact.Fabric) api.Drain { return fabric.Drain(link) }
	}
	found := m.analysed(o)
	avoided := func(l topology.LinkID) bool { return useOf(o, &found, l).Bypassed }
	answer.Hosts, answer.Idle = impact.Shares(o.topology, links, avoided), true
	for _, l := range links {
		answer.Links, answer.Idle = append(answer.Links, o.topology.API(l)), answer.Idle && avoided(l)
	}
	err = m.reserving(o, gone, reserve, func() (safe bool, err error) {
		fabric, err := m.drainable(o, drained, within)
		if err == nil {
			answer.Drain = judge(fabric)
		}
		return answer.Drain.Safety == api.Safe, err
	})
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, answer)
}

// reserving calls judge, and reserves the links for so long if their drain is safe. Callers who reserve are judged one
// at a time, so that no two count on each other's cables.
func (m *Manager) reserving(o *orders, links []topology.LinkID, hold time.Duration, judge func() (bool, error)) error {
	if hold > 0 {
		m.reservation.Lock()
		defer m.reservation.Unlock()
	}
	if safe, err := judge(); err != nil || !safe || hold == 0 {
		return err
	}
	reserved, err := term.View(m.Term, impact.ReadReservations)
	if err != nil {
		return err
	}
	now := m.Timeline.Now()
	reserved.Reserve(o.topology, links, now, now.Add(hold))
	note, err := json.Marshal(reserved)
	if err != nil {
		return err
	}
	return m.SetNote(impact.ReservationsNote, note)
}

// ServeFinding gives one finding, with what a drain would leave.
func (m *Manager) ServeFinding(w http.ResponseWriter, r *http.Request) error {
	f, err := m.Finding(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, m.WithDrains(*f)[0])
}

// WithDrains tells each finding that may call for a drain what that would leave. It waits for nothing, and so adds
// nothing before a new leader has planned.
func (m *Manager) WithDrains(findings ...api.Finding) []api.Finding {
	o := m.orders.Load()
	if o == nil || o.unmapped() || o.plan == nil || !slices.ContainsFunc(findings, mayCallForADrain) {
		return findings
	}
	fabric, err := m.drainable(o, nil, api.TracedWithin)
	if err != nil { // the findings matter more
		return findings
	}
	for i, f := range findings {
		if !mayCallForADrain(f) {
			continue
		}
		if drain := fabric.DrainOf(&f); len(drain.Left) > 0 {
			findings[i].Drain = &drain
		}
	}
	return findings
}

func mayCallForADrain(f api.Finding) bool {
	return f.State == api.Open && (f.Kind == api.Loss || f.Kind == api.Corruption || f.Kind == api.Delay)
}

// cablesListed reads DEVICE:PORT,... A cable that the topology lacks is left out, since nothing counts on it.
func (o *orders) cablesListed(list string) (links []topology.LinkID, err error) {
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		device, port, _ := strings.Cut(name, ":")
		if device == "" || port == "" {
			return nil, httpapi.BadRequest("without: %.100q is not DEVICE:PORT", name)
		}
		if link, unknown := o.linkAt(device, port); unknown == nil {
			links = append(links, link)
		}
	}
	return links, nil
}

// linkAt returns the link out of a port.
func (o *orders) linkAt(device, port string) (topology.LinkID, error) {
	d, ok := o.named(device)
	if !ok {
		return 0, httpapi.Refuse(http.StatusNotFound, "the topology has no device %.100q", device)
	}
	for _, l := range o.topology.Devices[d].Out {
		if strings.EqualFold(o.topology.Links[l].FromPort, port) {
			return l, nil
		}
	}
	return 0, httpapi.Refuse(http.StatusNotFound, "the topology has no cable at port %.100q of %s", port, o.nameOf(d))
}
