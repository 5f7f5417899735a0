package alert

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// eventually waits for a condition.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(40 * time.Second); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// freeAddress takes a loopback address of its own, where no other test's socket can take the port while it is closed.
func freeAddress(t *testing.T) string {
	l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), rand.N(256)))
	check(t, err)
	defer l.Close()
	return l.Addr().String()
}

// program finds the first of several names on PATH.
func program(t *testing.T, names ...string) string {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skipf("needs %s on PATH", names[0])
	return ""
}

// start runs a program until the test ends or kill is called, and shows the end of its output if the test fails.
func start(t *testing.T, path string, args ...string) (kill func()) {
	var output strings.Builder
	cmd := exec.Command(path, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &output, &output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(t, cmd.Start())
	kill = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	t.Cleanup(func() {
		if kill(); t.Failed() {
			t.Logf("%s:\n%s", path, output.String()[max(0, output.Len()-3000):])
		}
	})
	return kill
}

// deployed copies a file of deploy/prometheus into dir, with the replacements that a user would make.
func deployed(t *testing.T, dir, name string, replacements ...string) string {
	text, err := os.ReadFile(filepath.Join("../../../deploy/prometheus", name))
	check(t, err)
	path := filepath.Join(dir, name)
	check(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	return path
}

// inbox is a server that keeps the JSON bodies posted to it.
type inbox[T any] struct {
	*httptest.Server
	mu     sync.Mutex
	bodies []T
}

func newInbox[T any](t *testing.T) *inbox[T] {
	in := &inbox[T]{}
	in.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var body T
		if json.NewDecoder(r.Body).Decode(&body) == nil {
			in.mu.Lock()
			defer in.mu.Unlock()
			in.bodies = append(in.bodies, body)
		}
	}))
	t.Cleanup(in.Close)
	return in
}

func (in *inbox[T]) matching(keep func(T) bool) []T {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(in.bodies), func(body T) bool { return !keep(body) })
}

// notification is what Alertmanager sends on.
type notification struct {
	Receiver, Status string
	Alerts           []postedAlert
}

// realAlertmanager runs with the routes that the repository ships.
type realAlertmanager struct {
	*testing.T
	url     string
	sent    *inbox[notification]
	restart func()
}

func startAlertmanager(t *testing.T, replacements ...string) *realAlertmanager {
	path, dir, address := program(t, "prometheus-alertmanager", "alertmanager"), t.TempDir(), freeAddress(t)
	a := &realAlertmanager{T: t, url: "http://" + address, sent: newInbox[notification](t)}
	config := deployed(t, dir, "alertmanager.yml",
		append(replacements, "http://pager.example", a.sent.URL, "http://tickets.example", a.sent.URL, "30s", "1s")...)
	kill := func() {}
	a.restart = func() {
		kill()
		kill = start(t, path, "--config.file", config, "--storage.path", dir, "--web.listen-address", address, "--cluster.listen-address=")
		eventually(t, "Alertmanager", func() bool { return a.get("status", nil) == nil })
	}
	a.restart()
	return a
}

func (a *realAlertmanager) get(path string, out any) error {
	_, err := call(a.Context(), receiverClient, http.MethodGet, a.url+"/api/v2/"+path, nil, nil, out)
	return err
}

type activeAlert struct {
	postedAlert
	Status struct{ State string }
}

// waitFor waits until Alertmanager has exactly one alert for the finding, and it fits.
func (a *realAlertmanager) waitFor(id, what string, fits func(activeAlert) bool) {
	a.Helper()
	eventually(a.T, id+" to be "+what, func() bool {
		var alerts []activeAlert
		check(a.T, a.get("alerts", &alerts))
		alerts = slices.DeleteFunc(alerts, func(alert activeAlert) bool { return alert.Labels["finding"] != id })
		return len(alerts) == 1 && fits(alerts[0])
	})
}

// notified waits for a notification about the finding, and returns all with that status.
func (a *realAlertmanager) notified(id, status string) (all []notification) {
	a.Helper()
	eventually(a.T, "a notification that "+id+" is "+status, func() bool {
		all = a.sent.matching(func(n notification) bool {
			return n.Status == status && slices.ContainsFunc(n.Alerts, func(alert postedAlert) bool { return alert.Labels["finding"] == id })
		})
		return len(all) > 0
	})
	return all
}
