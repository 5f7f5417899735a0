package alert

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/played"
	"dropsight/internal/topology"
)

// cluster is three collector processes, with the test standing in for every agent.
type cluster struct {
	*testing.T
	dir             string
	fabric          *clos.Clos
	addresses       []string
	kill            map[string]func()
	agent, operator *client.Client
	now             atomic.Int64 // the last heartbeat's Instant
	reports         uint64
}

func startCluster(t *testing.T, flags func(node int) []string, env ...func(node int) string) *cluster {
	g := &cluster{T: t, dir: t.TempDir(), addresses: []string{freeAddress(t), freeAddress(t), freeAddress(t)}, kill: map[string]func(){}}
	in := func(name string) string { return filepath.Join(g.dir, name) }
	if out, err := exec.Command("go", "build", "-o", in("dropsight"), "dropsight/cmd/dropsight").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var err error
	g.fabric, err = clos.New(clos.Spec{Hosts: [][][]int{{{3, 3, 3, 3}}}, ECMP: 4})
	check(t, err)
	check(t, os.WriteFile(in("fabric.csv"), g.fabric.CSV(), 0o600))
	check(t, creds.Init(g.dir))
	for i, address := range g.addresses {
		var settings []string
		for _, setting := range env {
			settings = append(settings, setting(i))
		}
		g.kill[address] = start(t, "env", slices.Concat(settings, []string{
			in("dropsight"), "collector", "--listen", address, "--peers", strings.Join(g.addresses, ","), "--data", in(address),
			"--topology", in("fabric.csv"), "--credentials", in("collector.pem"),
		}, flags(i))...)
	}
	connect := func(role creds.Role) *client.Client {
		c, err := creds.Load(in(role.File()))
		check(t, err)
		return client.New(g.addresses, c)
	}
	g.agent, g.operator = connect(creds.Agent), connect(creds.Operator)
	var agents sync.WaitGroup
	t.Cleanup(agents.Wait)
	graph, err := topology.Parse(g.fabric.CSV())
	check(t, err)
	fabric := played.NewFabric(graph)
	for _, host := range fabric.Hosts {
		agents.Go(func() {
			g.beat(t.Context(), fabric.NewAgent(host, uint64(host+1)), rand.New(rand.NewPCG(uint64(host), 0)))
		})
	}
	eventually(t, "the agents", func() bool {
		status, err := g.operator.Status(t.Context())
		return err == nil && len(status.Agents) > 0 && status.Agents[len(status.Agents)-1].State == "probing"
	})
	time.Sleep(played.Grace) // so that no loss is dated before the probing began
	return g
}

func (g *cluster) beat(ctx context.Context, agent *played.Agent, rng *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		now := api.Instant(g.now.Load())
		hb := agent.Heartbeat(now, now.Add(-played.Grace), rng)
		hb.Version = "test"
		for rack := range 4 {
			hb.RoundTrips = append(hb.RoundTrips, api.RoundTrips{Rack: rack, Micros: []uint32{80}, Answered: 1})
		}
		if reply, err := g.agent.Heartbeat(ctx, hb); err == nil {
			g.now.Store(int64(reply.Now))
			agent.Obey(reply)
		}
	}
}

func (g *cluster) address(format string, args ...any) netip.Addr {
	d, _ := g.fabric.Named(fmt.Sprintf(format, args...))
	return g.fabric.Devices[d].Addrs[0]
}

// lose reports a second of traced losses on one rack's uplink.
func (g *cluster) lose(rack, uplink int) {
	var reports []api.Report
	now := api.Instant(g.now.Load())
	for i := range 27 {
		to, at := (rack+1+i%3)%4, now.Add(time.Duration(i-27)*40*time.Millisecond)
		g.reports++
		reports = append(reports, api.Report{
			ID: api.ReportID{Run: 1000, N: g.reports}, Agent: fmt.Sprintf("host-0-0-%d-%d", to, i/9), At: now, Wall: time.Now(),
			Hits: []api.Hit{{
				Kind: api.Loss, Size: 100, Trains: 1, Sent: 64, Harmed: 1, At: at, Wall: time.Now(),
				Tuple: api.Tuple{
					Src: g.address("host-0-0-%d-%d", rack, i/3%3), Dst: g.address("host-0-0-%d-%d", to, i/9),
					Proto: "udp", SrcPort: uint16(29000 + g.reports), DstPort: api.DefaultPort,
				},
				Path: &api.Path{At: at.Add(20 * time.Millisecond), Asked: 0b111, Hops: []netip.Addr{
					g.address("tor-0-0-%d", rack), g.address("agg-0-0-%d", uplink), g.address("tor-0-0-%d", to),
				}},
			}},
		})
	}
	eventually(g.T, "an acknowledgement", func() bool { return g.agent.Upload(g.Context(), reports) == nil })
}

func (g *cluster) metrics(address string) string {
	viewer, err := creds.Load(filepath.Join(g.dir, creds.Viewer.File()))
	check(g.T, err)
	resp, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: viewer.ClientTLS(), DisableKeepAlives: true}}).Get("https://" + address + "/metrics")
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return string(text)
}

func (g *cluster) killLeader() {
	status, err := g.operator.Status(g.Context())
	check(g.T, err)
	g.kill[status.Leader]()
}
