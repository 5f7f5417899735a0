package collector

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestACommandThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		conn, err := tls.Dial("tcp", n.Address, c.credentials(creds.Operator).ClientTLS())
		c.must(err)
		defer conn.Close()
		replies := bufio.NewReader(conn)
		send := func(text string) int {
			_, err := conn.Write([]byte(text))
			c.must(err)
			reply, err := http.ReadResponse(replies, nil)
			c.must(err)
			defer reply.Body.Close()
			return reply.StatusCode
		}
		const resume = `{"resume":true}`
		if status := send(fmt.Sprintf("POST /v1/pause HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(resume))); status != http.StatusContinue {
			t.Fatal(status)
		}
		c.pause(api.PauseRequest{})
		status := send(resume)
		if pauses := c.status().Pauses; status != http.StatusServiceUnavailable || len(pauses) != 1 {
			t.Errorf("the resume got %d, and the pauses are %v", status, pauses)
		}
	}
}

func TestALeaderThatMayHaveBeenReplacedAnswersNoCommand(t *testing.T) {
	t.Parallel()
	var cut atomic.Pointer[testNode]
	c := startFiltered(t, func(to *testNode, _ []byte) bool { return to == cut.Load() })
	n, _ := c.leader()
	cut.Store(n)
	// By its own state there is nothing to do.
	if status, _, body := c.request(creds.Operator, n, http.MethodPost, api.PathPause, []byte(`{"resume":true}`)); status != http.StatusServiceUnavailable {
		t.Errorf("a resume got %d %s", status, body)
	}
	cut.Store(nil)
	c.eventually("all nodes are in touch", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { _, err := n.running.node.Leader(); return err != nil })
	})
	n, _ = c.leader()
	cut.Store(n)
	if status, _, body := c.request(creds.Operator, n, http.MethodPost, api.PathKey, nil); status != http.StatusServiceUnavailable {
		t.Errorf("a rotation got %d %s", status, body)
	}
}

func TestOnlyOneWholeObjectPausesTheFleet(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	for _, body := range []string{`null`, `{}{"devices":["a"]}`, `{}}`} {
		if status, _, reply := c.request(creds.Operator, c.nodes[0], http.MethodPost, api.PathPause, []byte(body)); status != http.StatusBadRequest || len(c.status().Pauses) > 0 {
			t.Errorf("%s: %d %s", body, status, reply)
		}
	}
}

func TestAFollowerAsksForASilenceOnlyOnceTheLeaderHas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, twoHosts)
	for _, n := range c.nodes {
		n.extend = func(running *Collector) { // a route with a host goes before one without
			running.Handle("POST 127.0.0.1"+api.PathMutes, creds.Collector, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }))
		}
	}
	c.start(c.nodes...)
	c.eventually("a follower passes on the leader's refusal without having asked for the body", func() bool {
		leader, _ := c.leader()
		conn, err := tls.Dial("tcp", c.nodes[(slices.Index(c.nodes, leader)+1)%3].Address, c.credentials(creds.Operator).ClientTLS())
		c.must(err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n", api.PathMutes)
		c.must(err)
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		c.must(err)
		defer reply.Body.Close()
		return reply.StatusCode == http.StatusTeapot
	})
}
