package creds

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"dropsight/internal/must"
)

func fleet(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "new")
	must.Do(Init(dir))
	return dir
}

func load(dir string, role Role) *Credentials { return must.Get(Load(filepath.Join(dir, role.File()))) }

// shake returns what the server learnt in a handshake, and the first side's objection.
func shake(server, client *tls.Config) (*tls.ConnectionState, error) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	dialled := make(chan error)
	go func() {
		conn := tls.Client(must.Get(net.Dial("tcp", l.Addr().String())), client)
		err := conn.Handshake()
		_, _ = io.Copy(io.Discard, conn.NetConn())
		conn.Close()
		dialled <- err
	}()
	conn := tls.Server(must.Get(l.Accept()), server)
	err := conn.Handshake()
	conn.Close()
	return new(conn.ConnectionState()), cmp.Or(<-dialled, err)
}

func TestEachRoleProvesItself(t *testing.T) {
	dir := fleet(t)
	for _, role := range roles {
		state, err := shake(load(dir, Collector).ServerTLS(), load(dir, role).ClientTLS())
		if seen := load(dir, Collector).PeerRole(state); err != nil || seen != role {
			t.Errorf("%s: seen as %q, error %v", role, seen, err)
		}
	}
	for _, name := range []string{AuthorityFile, Collector.File(), Agent.File(), Viewer.File(), Operator.File()} {
		if mode := must.Get(os.Stat(filepath.Join(dir, name))).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", name, mode)
		}
	}
}

func TestCan(t *testing.T) {
	may := map[Role]string{Collector: "collector operator viewer", Operator: "operator viewer", Viewer: "viewer", Agent: "agent", "": ""}
	for holder, allowed := range may {
		for _, need := range roles {
			if got := holder.Can(need); got != strings.Contains(allowed, string(need)) {
				t.Errorf("%q.Can(%s) = %v", holder, need, got)
			}
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	ours, theirs := fleet(t), fleet(t)
	trusting := load(theirs, Agent).ClientTLS()
	trusting.VerifyConnection = nil
	if _, err := shake(load(ours, Collector).ServerTLS(), trusting); !errors.Is(err, ErrForeign) {
		t.Errorf("another fleet's agent: %v", err)
	}
	trusting.GetClientCertificate = nil
	if _, err := shake(load(ours, Collector).ServerTLS(), trusting); err == nil {
		t.Error("a client without a certificate got in")
	}
	if _, err := shake(load(theirs, Collector).ServerTLS(), load(ours, Agent).ClientTLS()); !errors.Is(err, ErrForeign) {
		t.Errorf("another fleet's collector: %v", err)
	}
	if _, err := shake(load(ours, Agent).ServerTLS(), load(ours, Viewer).ClientTLS()); !errors.Is(err, ErrNotCollector) {
		t.Errorf("an agent as a server: %v", err)
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, Viewer.File())
	must.Do(os.WriteFile(path, []byte("precious"), 0o600))
	if err := Init(dir); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("error %v", err)
	}
	if string(must.Get(os.ReadFile(path))) != "precious" || len(must.Get(os.ReadDir(dir))) != 1 {
		t.Error("the directory changed")
	}
}

func TestLoad(t *testing.T) {
	dir := fleet(t)
	agent := must.Get(os.ReadFile(filepath.Join(dir, Agent.File())))
	blocks := bytes.SplitAfter(agent, []byte("-----END CERTIFICATE-----\n"))
	for name, c := range map[string]struct {
		content []byte
		want    string
	}{
		"saved on Windows": {append([]byte("\ufeff"), bytes.ReplaceAll(agent, []byte("\n"), []byte("\r\n"))...), ""},
		"empty":            {nil, "not a file from `dropsight init`"},
		"cut short":        {agent[:len(agent)-60], "not a file from `dropsight init`"},
		"no authority":     {append(bytes.Clone(blocks[0]), blocks[2]...), "copy the whole file"},
		"the authority":    {must.Get(os.ReadFile(filepath.Join(dir, AuthorityFile))), "names no role"},
		"wrong role":       {must.Get(os.ReadFile(filepath.Join(dir, Viewer.File()))), "use agent.pem"},
	} {
		path := filepath.Join(t.TempDir(), "file")
		must.Do(os.WriteFile(path, c.content, 0o600))
		if _, err := LoadAs(path, Agent); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: error %v, want %q", name, err, c.want)
		}
	}
}

func TestRotationLeavesNoGap(t *testing.T) {
	dir := fleet(t)
	var servers, clients []*tls.Config
	for _, step := range []func(string) error{func(string) error { return nil }, Rotate, Retire} {
		must.Do(step(dir))
		frozen := t.TempDir()
		must.Do(os.CopyFS(frozen, os.DirFS(dir)))
		servers, clients = append(servers, load(frozen, Collector).ServerTLS()), append(clients, load(frozen, Agent).ClientTLS())
	}
	for s := range servers {
		for c := range clients {
			_, err := shake(servers[s], clients[c])
			// A retired client still accepts nothing old, and a retired server admits nothing old.
			if adjacent := s-c != 2 && c-s != 2; (err == nil) != adjacent {
				t.Errorf("collector at step %d, agent at step %d: %v", s, c, err)
			}
		}
	}
	if Retire(dir) == nil {
		t.Error("retired twice")
	}
}

func TestReplacedFileIsFollowed(t *testing.T) {
	dir := fleet(t)
	server := load(dir, Collector)
	config := server.ServerTLS()
	old := must.Get(shake(config, load(dir, Agent).ClientTLS()))
	after := func(step func(string) error) Role {
		must.Do(step(dir))
		server.checked -= recheck
		return server.PeerRole(old)
	}
	spoil := func(string) error { return os.WriteFile(server.path, []byte("half a fi"), 0o600) }
	swap := func(string) error { return os.Rename(filepath.Join(dir, Viewer.File()), server.path) }
	if after(spoil) != Agent || after(swap) != Agent || server.Version() != 0 {
		t.Error("an unusable file displaced the credentials in use")
	}
	if after(Rotate) != Agent || server.Version() != 1 {
		t.Error("the first step of a rotation shut out an old agent, or was not noticed")
	}
	if after(Retire) != "" {
		t.Error("a connection outlived its authority")
	}
	must.Get(shake(config, load(dir, Agent).ClientTLS()))
}

func TestCurlVerifies(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("needs curl")
	}
	dir := fleet(t)
	server := load(dir, Collector)
	l := must.Get(tls.Listen("tcp", "127.0.0.1:0", server.ServerTLS()))
	defer l.Close()
	go func() {
		_ = http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, string(server.PeerRole(r.TLS))) }))
	}()
	viewer := filepath.Join(dir, Viewer.File())
	for _, when := range []string{"at first", "during a rotation"} {
		out, err := exec.Command("curl", "-sS", "--noproxy", "*", "--cacert", viewer, "--cert", viewer,
			"--connect-to", "::"+l.Addr().String(), "https://"+ServerName+"/").CombinedOutput()
		if err != nil || string(out) != "viewer" {
			t.Errorf("%s: %v: %s", when, err, out)
		}
		must.Do(Rotate(dir))
	}
}

func BenchmarkHandshake(b *testing.B) {
	dir := b.TempDir()
	must.Do(Init(dir))
	server, client := load(dir, Collector).ServerTLS(), load(dir, Agent).ClientTLS()
	for b.Loop() {
		must.Get(shake(server, client))
	}
}
