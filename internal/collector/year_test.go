package collector

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
)

// BenchmarkYear times queries, each on a new connection, and commands, each as a new process.
// The node holds 1,000 findings a day for a year, and nearly as many reports as retention allows. It needs 6 GB of disk.
// Exactly the queries with "no-" in their names must find nothing.
//
//	go test ./internal/collector -run '^$' -bench Year -benchtime 5x -timeout 30m
func BenchmarkYear(b *testing.B) {
	binary := filepath.Join(b.TempDir(), "dropsight")
	if out, err := exec.Command("go", "build", "-o", binary, "dropsight/cmd/dropsight").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	c := newCluster(b, 1, "") // without a topology no locator runs, so the findings stay as they are
	n := c.nodes[0]
	n.Log = slog.New(slog.DiscardHandler)
	alerts, err := alert.New(alert.Config{PageURL: "https://dropsight"})
	c.must(err)
	n.extend = OnCall(alerts)
	c.start(n)
	c.fillYear()
	day := func(ago int) string { return time.Now().UTC().AddDate(0, 0, -ago).Format(time.RFC3339) }
	for _, q := range [][2]string{
		{"newest", "findings"}, {"oldest", "findings?after=0"}, {"before", "findings?before=200000"}, {"one", "findings/f200000"},
		{"open", "findings?state=open"}, {"closed", "findings?state=closed"}, {"withdrawn", "findings?state=withdrawn"},
		{"kind", "findings?kind=loss"}, {"no-kind", "findings?kind=delay"},
		{"port", "findings?q=switch7:swp1"}, {"part", "findings?q=itch7&limit=100"}, {"no-part", "findings?q=none"},
		{"device", "findings?device=switch7"}, {"host", "findings?device=host7"}, {"device-no-kind", "findings?device=switch7&kind=delay"},
		{"last-day", "findings?since=" + day(1)}, {"first-day", "findings?until=" + day(364)},
		{"no-day", "findings?state=closed&since=" + day(-9)}, {"largest-page", "findings?limit=10000"}, {"overview", "overview"},
		{"reports", "reports?after=5000000"}, {"reports-finding", "reports?finding=f200000"},
		{"reports-agent", "reports?agent=host7"}, {"reports-rare-agent", "reports?agent=rare"}, {"reports-no-agent", "reports?agent=none&after=1"},
	} {
		b.Run("http/"+q[0], func(b *testing.B) {
			for b.Loop() {
				transport := &http.Transport{TLSClientConfig: c.credentials(creds.Viewer).ClientTLS(), DisableKeepAlives: true}
				resp, err := (&http.Client{Transport: transport}).Get("https://" + n.Address + "/v1/" + q[1]) //nolint:noctx // it ends with the benchmark
				c.must(err)
				size, err := io.Copy(io.Discard, resp.Body)
				if resp.Body.Close(); err != nil || resp.StatusCode != http.StatusOK {
					b.Fatal(resp.Status, err)
				}
				if empty := size <= int64(len("[]\n")); empty != strings.Contains(q[0], "no-") {
					b.Fatalf("the answer has %d bytes", size)
				}
				b.ReportMetric(float64(size)/1000, "kB")
			}
		})
	}
	for _, q := range [][2]string{
		{"one", "findings f200000"}, {"open", "findings --state open"}, {"no-kind", "findings --kind delay"},
		{"host", "findings --device host7"}, {"switch", "findings --device switch7"},
		{"last-hour", "findings --since 1h"}, {"last-day", "findings --since 1d"}, {"last-day-json", "findings --since 1d --json"},
		{"first-day", "findings --until 364d"}, {"all", "findings"}, {"limit", "findings --limit 100"},
		{"reports-finding", "reports f200000"}, {"reports-agent", "reports --agent host7"},
		{"reports-rare-agent", "reports --agent rare"},
	} {
		b.Run("command/"+q[0], func(b *testing.B) {
			args := slices.Concat(strings.Fields(q[1]), []string{"--collectors", n.Address, "--credentials", filepath.Join(c.dir, creds.Viewer.File())})
			for b.Loop() {
				out, err := exec.Command(binary, args...).CombinedOutput()
				if err != nil {
					b.Fatalf("%v: %s", err, out)
				}
				if empty := strings.HasPrefix(string(out), "No "); empty != strings.Contains(q[0], "no-") {
					b.Fatalf("the answer is %.200s", out)
				}
				b.ReportMetric(float64(strings.Count(string(out), "\n")), "lines")
			}
		})
	}
}

// fillYear saves 11 million reports of 4,000 hosts, and 365,000 findings on them and on 320 switches.
func (c *cluster) fillYear() {
	_, l := c.leader()
	r := rand.New(rand.NewPCG(3, 3))
	address := func() netip.Addr { return netip.AddrFrom4([4]byte{198, 18, byte(r.IntN(256)), byte(r.IntN(256))}) }
	tuple := func() api.Tuple {
		return api.Tuple{Src: address(), Dst: address(), Proto: "udp", SrcPort: api.DefaultPort, DstPort: api.DefaultPort}
	}
	var sent [4001]uint64
	for batch := range 2200 {
		var records store.Records
		for i := range 5000 {
			host := r.IntN(4000)
			report := api.Report{Agent: fmt.Sprint("host", host), Wall: time.Now()}
			if i == 0 && batch%200 == 0 {
				host, report.Agent = 4000, "rare"
			}
			sent[host]++
			report.ID = api.ReportID{Run: uint64(host), N: sent[host]}
			report.Hits = []api.Hit{{
				Kind: api.Loss, Tuple: tuple(), Trains: 1, Sent: 64, Harmed: 1, Wall: report.Wall,
				Path: &api.Path{Asked: 31, Hops: []netip.Addr{address(), address(), address(), address(), address()}},
			}}
			body, err := api.Marshal(&report)
			c.must(err)
			records = records.Append(report.ID, report.Agent, body)
		}
		c.must(l.manager.SaveReports(store.Pack([]store.Records{records}), nil))
	}
	began := time.Now().AddDate(0, 0, -365)
	for day := range 365 {
		findings := make([]api.Finding, 1000)
		for i := range findings {
			n := 1000*day + i
			at := began.Add(time.Duration(n) * (24 * time.Hour / 1000))
			f := api.Finding{ID: fmt.Sprint("f", n), State: api.Closed, Started: at, LastSeen: at.Add(time.Minute), From: api.Instant(at.UnixMicro())}
			f.Kind, f.Host, f.Cause, f.Reports = api.Host, fmt.Sprint("host", r.IntN(4000)), api.Paused, []uint64{uint64(30*n + 1)}
			if r.IntN(2) == 0 {
				f.Kind, f.Host, f.Cause, f.Why = []api.Kind{api.Loss, api.Loss, api.Corruption}[r.IntN(3)], "", "", strings.Repeat("x", 2000)
				f.Link = &api.Link{FromDevice: fmt.Sprint("switch", r.IntN(320)), FromPort: "swp1", ToDevice: fmt.Sprint("switch", r.IntN(320)), ToPort: "swp2"}
				for range 32 {
					f.Tuples = append(f.Tuples, tuple())
				}
			}
			if n%100 == 1 {
				f.State = api.Withdrawn
			} else if day == 364 && i%50 == 0 {
				f.State = api.Open
			}
			findings[i] = f
		}
		c.must(l.Change(store.Change{Findings: findings, Located: 11_000_000}))
	}
}
