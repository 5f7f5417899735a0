package alert

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"time"

	"dropsight/internal/client"
	"dropsight/internal/dial"
)

const (
	requestTimeout = 10 * time.Second
	// linkTimeout ends a connection that does not open, or whose peer has stopped acknowledging.
	linkTimeout = 3 * time.Second
	maxReply    = 16 << 20
)

// receiverClient follows no redirect: that would turn a POST into a GET, whose success would lose the alert.
// It speaks HTTP/1, where a request that fails takes its connection with it. HTTP/2 would send every retry down the same dead one.
var receiverClient = &http.Client{
	Timeout:       requestTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Transport: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dial.Named(&net.Dialer{Timeout: requestTimeout, ControlContext: client.LimitUnacked(linkTimeout)}),
		ForceAttemptHTTP2:   false,
		MaxIdleConnsPerHost: 1,
		IdleConnTimeout:     20 * time.Second,
	},
}

// errRejected marks a refusal that may be about the one request, and not about the receiver's health.
var errRejected = errors.New("rejected")

// errDenied marks a refusal that may be about who asks: this node's address, its proxy or its password.
var errDenied = fmt.Errorf("%w", errRejected)

// call sends in as JSON, decodes the reply into out unless that is nil, and returns the reply's header.
// Its errors never hold the URL, which may be a secret.
func call(ctx context.Context, via *http.Client, method, address string, header http.Header, in, out any) (_ http.Header, err error) {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return nil, fmt.Errorf("%w: %w", errRejected, err)
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, address, &body)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	req.Header = http.Header{"Content-Type": {"application/json"}, "User-Agent": {"dropsight"}}
	maps.Copy(req.Header, header)
	via, done := routed(via, req)
	defer func() { done(err) }()
	resp, err := via.Do(req)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, failure.Err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxReply))
	switch code := resp.StatusCode; {
	case code == http.StatusTooManyRequests, code >= http.StatusInternalServerError:
		return resp.Header, errors.New(resp.Status)
	case code == http.StatusUnauthorized, code == http.StatusForbidden, code == http.StatusNotFound,
		code == http.StatusProxyAuthRequired:
		return resp.Header, fmt.Errorf("%w with %s: %.200q", errDenied, resp.Status, reply)
	case code/100 != 2:
		return resp.Header, fmt.Errorf("%w with %s: %.200q", errRejected, resp.Status, reply)
	case out == nil:
		return resp.Header, nil
	case err != nil:
		return nil, err
	}
	if err := json.Unmarshal(reply, out); err != nil {
		return resp.Header, fmt.Errorf("%w: the reply is not what was asked for: %w", errRejected, err)
	}
	return resp.Header, nil
}
