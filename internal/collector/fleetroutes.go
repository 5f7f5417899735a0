package collector

import (
	"bytes"
	"encoding/json"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// fleetRoutes are those with which operators steer and watch the agents.
func (c *Collector) fleetRoutes() {
	c.Handle("GET "+api.PathWake, creds.Agent, answering(c.serveWake))
	c.Handle("POST "+pathRelayWake, creds.Collector, answering(c.serveRelayedWake))

	c.HandleLeader("GET "+api.PathPause, creds.Viewer, query((*Leader).pauseStatus))
	c.HandleLeader("GET "+api.PathLatency, creds.Viewer, (*Leader).serveLatency)
	c.HandleLeader("POST "+api.PathVerify, creds.Operator, (*Leader).serveVerify)
	c.HandleLeader("POST "+api.PathPause, creds.Operator, (*Leader).servePause)
	c.HandleLeader("GET "+api.PathRevocations, creds.Operator, query((*Leader).revocations))
	c.HandleLeader("POST "+api.PathRevocations, creds.Operator, (*Leader).serveRevoke)
}

func answering(h func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := h(w, r); err != nil {
			writeError(w, err)
		}
	})
}

// readExactly reads JSON, and refuses unknown fields. With a misspelt one, an order for a host could apply to the fleet.
func readExactly(w http.ResponseWriter, r *http.Request, v any) error {
	body, err := readBody(w, r, api.MaxUpload)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return malformed(err)
	}
	return nil
}
