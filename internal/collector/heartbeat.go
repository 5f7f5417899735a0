package collector

import (
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/topology"
)

// eagerInterval brings back an agent whose orders are still being worked out.
const eagerInterval = 250 * time.Millisecond

// encodedReply is an api.HeartbeatReply whose roster was encoded once for the whole fleet.
type encodedReply struct {
	api.HeartbeatReply
	Roster cbor.RawMessage `json:"roster,omitempty"`
}

func (l *Leader) serveHeartbeat(w http.ResponseWriter, r *http.Request) error {
	o, err := l.currentOrders(r.Context())
	if err != nil {
		return err
	}
	var hb api.Heartbeat
	release, err := l.gate.admit(w, r, api.MaxUpload, func(body []byte) error { return decode(r, body, &hb) })
	if err != nil {
		return err
	}
	defer release()
	if hb.DriftPPM != nil && !(math.Abs(*hb.DriftPPM) < math.MaxFloat32) {
		return badRequest("drift_ppm is not a number")
	}
	if len(hb.Addresses) > 0 && (o.topology == nil || o.Flat) {
		if o, err = l.enrol(r, &hb); err != nil {
			return err
		}
	}
	host, err := o.identify(&hb)
	if err != nil {
		return err
	}
	l.stats.heartbeats.Add(1)

	reply := l.greet(o, host, &hb)
	staleRoster := o.plan != nil && hb.Roster != o.plan.Roster().Version && !hb.Goodbye
	if !isCBOR(r) {
		if staleRoster {
			reply.Roster = new(o.plan.Roster())
		}
		return writeJSON(w, reply)
	}
	encoded := encodedReply{HeartbeatReply: reply}
	if staleRoster {
		encoded.Roster = o.roster
	}
	body, err := api.Marshal(&encoded)
	if err == nil {
		writeBody(w, http.StatusOK, api.ContentCBOR, body)
	}
	return err
}

// greet takes note of a heartbeat, and returns the reply without its roster.
func (l *Leader) greet(o *orders, host topology.DeviceID, hb *api.Heartbeat) api.HeartbeatReply {
	reply := api.HeartbeatReply{Name: o.nameOf(host), Interval: o.interval}
	current := o.plan != nil && hb.Assignment == o.version(host)
	if o.plan != nil && !current && !hb.Goodbye {
		reply.Assignment = o.assignment(host)
	}
	if o.Hosts[reply.Name].absent() && !hb.Goodbye {
		reply.Interval = eagerInterval
		defer nudge(l.replan)
	}
	reply.Now = l.timeline.Now()
	if l.fleet.note(reply.Name, hb, current, clock.Mono()) {
		l.analysis.hear(heard{reply.Name, hb, reply.Now})
	}
	return reply
}

// identify finds an agent's host by its addresses if it gives them, and otherwise by the name that it was told.
func (o *orders) identify(hb *api.Heartbeat) (topology.DeviceID, error) {
	if len(hb.Addresses) == 0 {
		if host, ok := o.named(hb.Name); ok && o.topology.Devices[host].Host {
			return host, nil
		}
		return 0, refuse(http.StatusNotFound, "the topology has no host named %.100q", hb.Name)
	}
	owners := o.owners(hb.Addresses)
	var names []string
	for _, host := range owners {
		short, _, _ := strings.Cut(hb.Hostname, ".")
		if name := o.nameOf(host); len(owners) == 1 || strings.EqualFold(name, hb.Hostname) || strings.EqualFold(name, short) {
			return host, nil
		}
		names = append(names, o.nameOf(host))
	}
	if len(names) > 0 {
		return 0, refuse(http.StatusNotFound, "the topology gives this host's addresses to several hosts: %.500s", strings.Join(names, ", "))
	}
	return 0, refuse(http.StatusNotFound, "no host in the topology has any of the addresses %v", hb.Addresses[:min(len(hb.Addresses), 16)])
}
