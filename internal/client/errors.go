package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// Refusal is a collector's answer with an error status.
type Refusal struct {
	Status  int
	Message string
	leader  string // whom to ask instead
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s (HTTP %d)", r.Message, r.Status) }

// StatusOf returns the status of the Refusal in err, or 0 if no leader answered.
func StatusOf(err error) int {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Status
	}
	return 0
}

func newRefusal(resp *http.Response, body []byte) *Refusal {
	var e api.Error
	decode := json.Unmarshal
	if resp.Header.Get("Content-Type") == api.ContentCBOR {
		decode = api.Unmarshal
	}
	if decode(body, &e) != nil || e.Message == "" {
		e.Message = http.StatusText(resp.StatusCode)
	}
	return &Refusal{resp.StatusCode, e.Message, resp.Header.Get(api.LeaderHeader)}
}

// final reports whether asking another node would be pointless.
func (r *Refusal) final() bool {
	return r.Status < http.StatusBadGateway || r.Status > http.StatusGatewayTimeout
}

// Unreachable means that no leader answered. It holds the last failure of each node.
type Unreachable map[string]error

func (u Unreachable) Error() string {
	var reasons []string
	for _, node := range slices.Sorted(maps.Keys(u)) {
		reason := u[node]
		if op, ok := errors.AsType[*net.OpError](reason); ok {
			if reason = op.Err; op.Op == "remote error" {
				reason = fmt.Errorf("it does not accept these credentials: %w", op.Err)
			}
		}
		reasons = append(reasons, node+": "+reason.Error())
	}
	return "no collector answered: " + strings.Join(reasons, "; ")
}

// Mistrusted reports whether each node failed for its credentials, which waiting will not mend.
func (u Unreachable) Mistrusted() bool {
	for _, err := range u {
		if !errors.Is(err, creds.ErrForeign) && !errors.Is(err, creds.ErrNotCollector) {
			return false
		}
	}
	return true
}
