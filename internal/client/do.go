package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
)

const (
	queryHedge   = 700 * time.Millisecond
	queryPause   = 100 * time.Millisecond
	queryTimeout = 15 * time.Second
	longTimeout  = 2 * time.Minute // for changes
	// A download begins once the leader has made its copy: 12 GiB at 20 MB/s.
	downloadTimeout = 11 * time.Minute
	commandTries    = 3
)

// Do makes any call. path may carry a query. A request other than GET reaches a second node only if the first declined it,
// or was lost and the request is idempotent. A download does only if the first declined it or failed.
//
// in is sent as JSON, or as it is if it is a []byte. The reply is decoded as JSON into out,
// copied if out is a *[]byte, or streamed if it is an io.Writer. Either may be nil.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	return c.do(ctx, method, path, in, out, 0)
}

// idempotent reports whether a command that is carried out twice does what it does once.
// The collectors see to it that the first does not take effect after the second. A load is left out: it may be what ended the node.
func idempotent(path string, in any) bool {
	if revocation, ok := in.(api.RevokeRequest); ok {
		return !revocation.Lift
	}
	path, _, _ = strings.Cut(path, "?")
	return slices.Contains([]string{api.PathPause, api.PathKey, api.PathMutes}, path)
}

func unsure(err error) bool {
	return errors.Is(err, errUnsure) || StatusOf(err) == http.StatusInternalServerError
}

// do is Do for a request that the collector may hold for up to wait.
func (c *Client) do(ctx context.Context, method, path string, in, out any, wait time.Duration) (err error) {
	r := request{
		method: method, path: path, media: "application/json",
		hedge: wait*4/3 + queryHedge, pause: queryPause, timeout: wait + queryTimeout,
	}
	r.once = method != http.MethodGet
	switch in := in.(type) {
	case nil:
	case []byte:
		r.body, r.media = in, "application/octet-stream"
	default:
		if r.body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	if r.once && len(r.body) == 0 {
		r.body = []byte("\n") // see claimingBody
	}
	if r.sink, _ = out.(io.Writer); r.sink != nil {
		r.once, r.timeout = true, downloadTimeout
	} else if api.IsTest(path) {
		r.timeout = api.TestWait
	} else if r.once {
		r.timeout = longTimeout
	}
	reply, err := c.call(ctx, r)
	for tries := 1; tries < commandTries && r.command() && idempotent(path, in) && unsure(err); tries++ {
		again, failure := c.call(ctx, r)
		if _, unreachable := errors.AsType[Unreachable](failure); unreachable || ctx.Err() != nil {
			break // the first may still have been carried out
		}
		reply, err = again, failure
	}
	if err != nil {
		return err
	}
	switch out := out.(type) {
	case nil, io.Writer:
	case *[]byte:
		*out = reply.body
	default:
		if err = json.Unmarshal(reply.body, out); err != nil {
			return fmt.Errorf("reply to %s %s: %w", method, path, err)
		}
	}
	return err
}
