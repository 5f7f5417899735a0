package collector

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// agentLine is one connection that has chosen api.AgentProtocol.
type agentLine struct {
	conn *tls.Conn
	in   *bufio.Reader
}

func (c *cluster) dialAsAgent(role creds.Role) agentLine {
	config := c.credentials(role).ClientTLS()
	config.NextProtos = []string{api.AgentProtocol}
	conn, err := tls.Dial("tcp", c.nodes[0].Address, config)
	c.must(err)
	c.Cleanup(func() { conn.Close() })
	return agentLine{conn, bufio.NewReader(conn)}
}

func (l agentLine) ask(route, headers, body string) (status int, reply string, err error) {
	const form = "%s HTTP/1.1\r\nHost: c\r\nContent-Type: application/cbor\r\nContent-Length: %d\r\n%s\r\n%s"
	if _, err := fmt.Fprintf(l.conn, form, route, len(body), headers, body); err != nil {
		return 0, "", err
	}
	resp, err := http.ReadResponse(l.in, nil)
	if err != nil {
		return 0, "", err
	}
	defer resp.Body.Close()
	read, err := io.ReadAll(resp.Body)
	return resp.StatusCode, string(read), err
}

func TestAnAgentsConnectionOutlastsRefusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	upload := func(reports ...any) string {
		body, err := api.Marshal(map[string]any{"reports": reports})
		c.must(err)
		return string(body)
	}
	good, line := reportsOf(1, 2), c.dialAsAgent(creds.Agent)
	for _, step := range []struct {
		route, body string
		status      int
		says        string
	}{
		{"POST /v1/reports", strings.Repeat(" ", api.MaxUpload+1), 413, "limit"},
		{"POST /v1/silences", "unread", 403, "operator.pem"},
		{"GET /v1/nothing", "", 404, "no route"},
		{"POST /v1/reports", upload(good[1], nil), 400, "needs an id"},
		{"POST /v1/reports", upload(good[1], map[string]any{"id": "1-3", "hits": 7}), 400, "malformed"},
		{"POST /v1/reports", upload(good[0]), 204, ""},
	} {
		if status, reply, err := line.ask(step.route, "", step.body); err != nil || status != step.status || !strings.Contains(reply, step.says) {
			t.Errorf("%s %.40q: %d %s %v", step.route, step.body, status, reply, err)
		}
	}
	if got := c.reports(); len(got) != 1 || got[0].ID != good[0].ID {
		t.Errorf("saved: %v", got)
	}
}

func TestTheAgentsProtocolEndsAfterUnsizedRepliesAndLongHeaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	if status, reply, err := c.dialAsAgent(creds.Operator).ask("GET /debug/pprof/", "", ""); status != 200 || !strings.Contains(reply, "</html>") {
		t.Errorf("a reply of no stated length: %d %q %v", status, reply, err)
	}
	long := "Long: " + strings.Repeat("x", 20<<10) + "\r\n"
	if status, _, err := c.dialAsAgent(creds.Agent).ask("POST /v1/heartbeat", long, ""); err == nil {
		t.Errorf("a long header got %d", status)
	}
}
