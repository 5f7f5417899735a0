package recorder

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/history"
)

const (
	// requestTimeout outlasts most pauses, so that a node that wakes up answers requests from before.
	requestTimeout = 4 * time.Second
	dialTimeout    = 900 * time.Millisecond // a new attempt is sooner than TCP's second SYN
	contentJSON    = "application/json"
)

// endpoint makes single requests in one role.
type endpoint struct {
	recorder  *Recorder
	transport *http.Transport
}

// outcome is how a request ended. An error leaves open whether it was carried out.
type outcome struct {
	history.Call
	more   bool   // the answer leads to a next page
	leader string // whom the answer names as that
	status int    // of a refusal
	err    error
}

// refusal is an answer that is no success.
type refusal struct {
	error
	status int
}

func (r *Recorder) endpoint(config *tls.Config, dial Dial) endpoint {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return endpoint{r, &http.Transport{
		TLSClientConfig: config, TLSHandshakeTimeout: requestTimeout, MaxIdleConnsPerHost: 256, DisableCompression: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return dial(ctx, network, address)
		},
	}}
}

func (e endpoint) get(ctx context.Context, node int, path string, out any) outcome {
	return e.do(ctx, node, http.MethodGet, path, contentJSON, nil, out)
}

// do decodes a good answer into out, unless that is nil or a *[]byte.
func (e endpoint) do(ctx context.Context, node int, method, path, media string, body []byte, out any) outcome {
	start := e.recorder.Now()
	answer, header, err := e.exchange(ctx, method, "https://"+e.recorder.cfg.Nodes[node]+path, media, body)
	call := history.Call{Node: node, Span: history.Span{Start: start, End: e.recorder.Now()}}
	switch raw, isRaw := out.(*[]byte); {
	case err != nil || out == nil:
	case isRaw:
		*raw = answer
	case media == api.ContentCBOR:
		err = api.Unmarshal(answer, out)
	default:
		err = json.Unmarshal(answer, out)
	}
	refused, _ := errors.AsType[refusal](err)
	return outcome{call, header.Get("Link") != "", header.Get(api.LeaderHeader), refused.status, err}
}

func (e endpoint) exchange(ctx context.Context, method, url, media string, body []byte) ([]byte, http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = http.Header{"Content-Type": {media}, "Accept": {media}}
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = refusal{fmt.Errorf("%s: %s: %q", url, response.Status, answer), response.StatusCode}
	}
	return answer, response.Header, err
}

// persist repeats an attempt, from a random node on and with at most one open at each node, until one succeeds.
// It moves on while a node is merely slow, and leaves that attempt running, so requests race each other.
func (r *Recorder) persist(ctx context.Context, hedge time.Duration, attempt func(node int) error) bool {
	const pause = 25 * time.Millisecond
	type result struct {
		node int
		err  error
	}
	results, open := make(chan result, len(r.cfg.Nodes)), make([]bool, len(r.cfg.Nodes))
	next := time.NewTimer(0)
	defer next.Stop()
	for node := rand.IntN(len(open)); ; {
		select {
		case <-ctx.Done():
			return false
		case result := <-results:
			if open[result.node] = false; result.err == nil {
				return true
			}
			next.Reset(pause)
		case <-next.C:
			if tried := node; !open[tried] {
				open[tried] = true
				r.all.Go(func() { results <- result{tried, attempt(tried)} })
				next.Reset(hedge)
			} else {
				next.Reset(pause)
			}
			node = (node + 1) % len(open)
		}
	}
}

// encode marshals the recorder's own messages, which cannot fail.
func encode(marshal func(any) ([]byte, error), v any) []byte {
	data, err := marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}
