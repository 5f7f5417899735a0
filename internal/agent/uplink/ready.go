package uplink

import (
	"errors"
	"net/http"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

var errStarting = errors.New("the collectors know this host, but it is not probing yet")

// Readiness yields nil when the collectors have heard that this run follows their orders, and an error while they have not, or refuse it.
// Once it is ready, losing touch changes nothing: the agent goes on probing. A value that is not taken is replaced by the next.
func (u *Uplink) Readiness() <-chan error { return u.readiness }

// judge takes the outcome of a heartbeat.
func (h *heart) judge(hb *api.Heartbeat, err error) {
	// A fleet without a topology has no orders for its first agent.
	if following := hb.Assignment != "" || h.Orders() == nil; err == nil && (hb.Name == "" || !following) {
		err = errStarting
	}
	refusals := []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusConflict}
	if h.ready && !slices.Contains(refusals, client.StatusOf(err)) {
		return
	}
	h.ready = err == nil
	select {
	case <-h.readiness: //nolint:errcheck // it is out of date
	default:
	}
	h.readiness <- err
}
