package bgp

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
)

// warmUp is how long the agents probe before the first fault.
const warmUp = 15 * time.Second

// fleet is dropsight, installed on a fabric as the docs describe.
type fleet struct {
	*fabric
	viewer   *client.Client
	pager    *pager
	versions *versions
}

// deploy installs dropsight with an agent on every host.
func deploy(f *fabric) *fleet {
	f.importTopology("")
	return install(f).rollOut()
}

// importTopology writes topology.csv from what lldpd has heard.
func (f *fabric) importTopology(flags string) {
	for _, d := range f.devices("") {
		f.run(d, "lldpcli -u /run/lldpd/%s update", d)
	}
	f.run("", "mkdir -p %s", f.path("lldp"))
	for _, d := range f.devices("") {
		lldpcli := fmt.Sprintf("lldpcli -u /run/lldpd/%s -f json0", d)
		f.within(35*time.Second, d+" hears its neighbours", func() bool {
			return strings.Count(f.run(d, "%s show neighbors", lldpcli), `"via"`) >= len(f.ports[d])
		})
		f.run(d, "{ %s show chassis; %[1]s show neighbors details; ip -j address; } > %s.json", lldpcli, f.path("lldp/"+d))
	}
	f.Log(f.run("", "%s topology import %s %s/*.json > %s", *binary, flags, f.path("lldp"), f.path("topology.csv")))
}

// install starts Alertmanager and the collectors, which get any further flags.
func install(f *fabric, flags ...string) *fleet {
	routes, err := os.ReadFile("../../deploy/prometheus/alertmanager.yml")
	f.must(err)
	p, address := newPager(f.shell)
	f.write(f.path("alertmanager.yml"), strings.NewReplacer("pager.example", address+"/pager", "tickets.example", address).Replace(string(routes)))
	f.start("alertmanager", "", "prometheus-alertmanager --config.file=%s --storage.path=/run/alertmanager --web.listen-address=127.0.0.1:9093 --cluster.listen-address=",
		f.path("alertmanager.yml"))

	f.run("", "%s init %s; %[1]s issue %[2]s --topology %[3]s", *binary, f.path("keys"), f.path("topology.csv"))
	collectors := []string{management + ":7001", management + ":7002", management + ":7003"}
	f.Setenv("DROPSIGHT_COLLECTORS", strings.Join(collectors, ","))
	f.Setenv("DROPSIGHT_CREDENTIALS", f.path("keys/operator.pem"))
	for i, address := range collectors {
		f.daemons[address] = f.start(fmt.Sprint("collector", i), "", "%s collector --listen %s --peers $DROPSIGHT_COLLECTORS --data /run/collector%d --credentials %s --topology %s --alertmanager http://127.0.0.1:9093 %s",
			*binary, address, i, f.path("keys/collector.pem"), f.path("topology.csv"), strings.Join(flags, " "))
	}
	viewer, err := creds.Load(f.path("keys/viewer.pem"))
	f.must(err)
	f.Cleanup(func() {
		out, _ := f.try("", "%s findings --json > %s; %[1]s findings; %[1]s status", *binary, f.path("findings.json"))
		if f.Log("at the end:\n" + out); strings.Contains(out, string(api.StaleTopology)) || strings.Contains(out, "analysis failed") {
			f.Error("a correct topology is called stale, or the analysis failed")
		}
	})
	seen := &versions{}
	go seen.follow(f.Context(), client.New(collectors, viewer))
	return &fleet{f, client.New(collectors, viewer), p, seen}
}

// rollOut starts agents on the hosts, or on all that have none, and waits for them to settle.
func (f *fleet) rollOut(hosts ...string) *fleet {
	if len(hosts) == 0 {
		hosts = f.devices("srv")
	}
	f.startAgents(hosts)
	f.within(time.Minute, "the agents probe", func() bool { return f.agents("probing") == len(hosts) })
	time.Sleep(warmUp)
	return f
}

func (f *fleet) startAgents(hosts []string) {
	for _, host := range hosts {
		if f.daemons[host] == nil {
			f.daemons[host] = f.start(host, host, "%s agent --data /run/%s --credentials %s", *binary, host, f.path("keys/hosts/"+host+".pem"))
		}
	}
}

// agents counts those in a state.
func (f *fleet) agents(state string) int {
	status, err := f.viewer.Status(f.Context())
	if err != nil {
		return 0
	}
	return len(slices.DeleteFunc(status.Agents, func(a api.AgentStatus) bool { return a.State != state }))
}

// dropsight runs an operator's command, which must exit with the given status.
func (f *fleet) dropsight(want int, format string, args ...any) string {
	f.Helper()
	line := fmt.Sprintf(format, args...)
	out, status := f.try("", "%s %s", *binary, line)
	if f.Logf("$ dropsight %s\n%s", line, out); status != want {
		f.Errorf("exit %d, want %d", status, want)
	}
	return out
}

// link returns the direction from a to b, of their last cable.
func (f *fabric) link(a, b string) api.Link {
	return api.Link{FromDevice: a, FromPort: f.port(a, b), ToDevice: b, ToPort: f.port(b, a)}
}

// watched returns how well dropsight says that it watches the link from a to b.
func (f *fleet) watched(a, b string) api.FabricPort {
	fabric, err := f.viewer.Fabric(f.Context())
	f.must(err)
	return fabric.Ports[slices.IndexFunc(fabric.Ports, func(p api.FabricPort) bool { return p.Link == f.link(a, b) })]
}

// pager takes the notifications of Alertmanager's critical route.
type pager struct {
	mu     sync.Mutex
	firing map[string]int // notifications, by finding
}

func newPager(s *shell) (p *pager, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	p = &pager{firing: map[string]int{}}
	go http.Serve(listener, p) //nolint:errcheck // it ends with the sandbox
	return p, listener.Addr().String()
}

func (p *pager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var notification struct {
		Alerts []struct {
			Status string
			Labels map[string]string
		}
	}
	if err := json.NewDecoder(r.Body).Decode(&notification); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, alert := range notification.Alerts {
		if strings.HasPrefix(r.URL.Path, "/pager") && alert.Status == "firing" {
			p.firing[alert.Labels["finding"]]++
		}
	}
}

func (p *pager) pages(f api.Finding) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.firing[f.ID]
}

// paged reports whether a finding has ever woken anybody.
func (p *pager) paged(f api.Finding) bool { return p.pages(f) > 0 }
