package collector

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

// agentLine is one connection, made as an agent of version 0.1 makes it.
type agentLine struct {
	conn *tls.Conn
	in   *bufio.Reader
}

func (c *cluster) dialAsAgent(role creds.Role) agentLine {
	config := c.credentials(role).ClientTLS()
	config.NextProtos = []string{"dropsight-agent", "http/1.1"}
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
		{"POST /v1/reports", upload(good[1], api.Report{ID: good[0].ID, Agent: strings.Repeat("x", 900_000)}), 400, "agent has 900000 bytes"},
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

func TestAReportIsSavedWhole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	var report api.Report
	fill(reflect.ValueOf(&report).Elem())
	report.Agent = "a"
	for i, n := range c.nodes {
		report.ID.N = uint64(i + 1)
		agent := client.New([]string{n.Address}, c.credentials(creds.Agent))
		defer agent.Close()
		c.must(agent.Upload(t.Context(), []api.Report{report}))
		if got := c.reports()[i].Report; !reflect.DeepEqual(got, report) {
			t.Errorf("node %d saved %+v\nof %+v", i, got, report)
		}
	}
}

// fill gives every field a value other than zero.
func fill(v reflect.Value) {
	switch p := v.Addr().Interface().(type) {
	case *time.Time:
		*p = time.Unix(1e9, 7).UTC()
		return
	case *netip.Addr:
		*p = netip.MustParseAddr("198.18.0.2")
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.String:
		v.SetString("x")
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(7).Convert(v.Type()))
	}
}

func TestAStalledBackupDoesNotGrowTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "")
	c.nodes[0].Retention.ReportBytes = 8 << 20
	c.start(c.nodes...)
	_, l := c.leader()
	run := uint64(0)
	upload := func(mib int) int64 {
		for range mib * 2 {
			run++
			reports := reportsOf(run, 128)
			for i := range reports {
				reports[i].Boot = strings.Repeat("x", 4000)
			}
			c.must(c.agent.Upload(t.Context(), reports))
			c.eventually("retention keeps up", func() bool {
				totals, err := l.Totals(t.Context())
				return err == nil && totals.ReportBytes < 12<<20
			})
		}
		info, err := os.Stat(filepath.Join(c.nodes[0].Dir, "state.db"))
		c.must(err)
		return info.Size()
	}
	before := upload(24)
	reader := c.dialAsAgent(creds.Operator)
	_, err := fmt.Fprintf(reader.conn, "GET %s HTTP/1.1\r\nHost: c\r\n\r\n", api.PathBackup)
	c.must(err)
	_, err = reader.in.Peek(1)
	c.must(err)
	if after := upload(48); after > 2*before {
		t.Errorf("the store grew from %d to %d MiB", before>>20, after>>20)
	}
}

func TestATopologyMayTakeLongerToArriveThanOtherRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	conn, err := tls.Dial("tcp", c.nodes[0].Address, c.credentials(creds.Operator).ClientTLS())
	c.must(err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	for _, part := range []struct {
		text  string
		after time.Duration
		want  int
	}{
		{fmt.Sprintf("PUT /v1/topology HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(twoHosts)), 0, http.StatusContinue},
		{twoHosts, bodyTimeout + time.Second, http.StatusOK},
	} {
		time.Sleep(part.after)
		_, err := conn.Write([]byte(part.text))
		c.must(err)
		reply, err := http.ReadResponse(replies, nil)
		c.must(err)
		if reply.Body.Close(); reply.StatusCode != part.want {
			t.Fatal(reply.Status)
		}
	}
}
