package scenarios

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/lab"
	"dropsight/internal/lab/score"
	"dropsight/internal/must"
)

// inParts has two racks and at least one collector in each part. Both parts' packets cross each faulty port.
const inParts = `
name: in-parts
seed: 5
topology: {hosts: [[[3, 3], [3, 3]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: drop, at: 1, for: 2, do: drop, rate: 0.002, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
  - {id: flip, at: 4, for: 1, do: flip, count: 5, offset: 40,
     port: {tier: host, pod: 1, rack: 1, host: 0, direction: down}}
  - {id: pause, at: 6, for: 1, do: agent_pause, agents: {pod: 1, host: 2}}
  - {id: follower, at: 6, for: 1, do: collector_kill, node: follower}
`

func freeAddresses(n int) (addresses []string) {
	for range n {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer l.Close()
		addresses = append(addresses, l.Addr().String())
	}
	return addresses
}

func TestALabInTwoParts(t *testing.T) {
	t.Parallel()
	const parts = 2
	file, out := filepath.Join(t.TempDir(), "in-parts.yaml"), filepath.Join(outputDir(t), t.Name())
	if err := os.WriteFile(file, []byte(inParts), 0o600); err != nil {
		t.Fatal(err)
	}
	dropsight(t) // builds it before the cores are taken
	lease := must.Get(must.Get(pool()).Take(4))
	defer lease.Release()

	peers := strings.Join(freeAddresses(parts), ",")
	outputs, errs := make([][]byte, parts), make([]error, parts)
	var running sync.WaitGroup
	for i := range parts {
		cmd := dropsight(t, "lab", "run", file, "--part", fmt.Sprintf("%d/%d", i, parts), "--peers", peers, "--out", out)
		running.Go(func() { outputs[i], errs[i] = lease.CombinedOutput(cmd) })
	}
	running.Wait()
	for i, output := range outputs {
		if errs[i] != nil {
			skipIfUnable(t, string(output))
		}
		if errs[i] != nil || !strings.Contains(string(output), "This part has 6 of the agents") {
			t.Errorf("part %d: %v\n%s", i, errs[i], output)
		}
	}

	checkOutput(t, out)
	var s score.Score
	if err := json.Unmarshal(must.Get(os.ReadFile(filepath.Join(out, lab.ScoreFile))), &s); err != nil {
		t.Fatal(err)
	}
	if s.FaultsBinding != 1 || s.FlipsInjected != 5 || s.FlipsReported != 5 || s.HostEventsLabelled != 2 ||
		s.ReportsAcked == 0 || s.ThinnestPortPPS == 0 {
		t.Errorf("the score lacks some of what the parts did:\n%s", outputs[0])
	}
}
