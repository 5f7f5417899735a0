package collector

import (
	"bytes"
	"io"
	"net/http"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/creds"
	"dropsight/internal/topology"
)

// isCommand reports whether a request changes what a later one could change back. A test of a link only adds its result.
func isCommand(r *http.Request, role creds.Role) bool {
	return role == creds.Operator && r.Method != http.MethodGet && r.Method != http.MethodHead && !api.IsTest(r.URL.Path)
}

// checkAwaited refuses a command that may have lain in a socket during a hang, unless its caller will show that it still waits.
func (c *Collector) checkAwaited(r *http.Request) error {
	if (r.ContentLength == 0 || r.Header.Get("Expect") == "") && c.stalls.Stalled(clock.Mono()) {
		return httpapi.Refuse(http.StatusServiceUnavailable, "this node was held up, so it cannot tell how old the request is")
	}
	return nil
}

// command has h carry out an operator's command in its turn, on a state that holds all earlier ones. See package turns.
func (l *Leader) command(w http.ResponseWriter, r *http.Request, h func(*Leader, http.ResponseWriter, *http.Request) error) error {
	turn := l.commands.Take(r.URL.Path)
	defer turn.End()
	limit := int64(api.MaxUpload)
	if strings.HasPrefix(r.URL.Path, api.PathTopology) {
		limit = topology.MaxSize
	}
	body, err := httpapi.ReadBody(w, r, limit)
	if err != nil {
		return err
	}
	if err = turn.Wait(r.Context()); err == nil {
		err = l.Confirm(r.Context())
	}
	if err != nil {
		return httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
	}
	if strings.HasPrefix(r.URL.Path, api.PathMembers) {
		turn.End() // adding a node can take long, and removing it must be possible meanwhile
	}
	r = r.WithContext(turn.In(r.Context()))
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return h(l, w, r)
}
