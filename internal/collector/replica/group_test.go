package replica

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/collector/store/kv"
	"dropsight/internal/creds"
)

const patience = 30 * time.Second

// group is some nodes on loopback. Its commands are keys to add.
type group struct {
	testing.TB
	delay time.Duration // of every request
	creds *creds.Credentials
	nodes []*testNode
	suits func(context.Context, string) bool
	hook  atomic.Pointer[hook]

	mu    sync.Mutex
	acked []string
	next  int
}

// testNode keeps its port for the whole test, and drops requests while it is down or cut off.
type testNode struct {
	address, dir string
	node         atomic.Pointer[Node]
	leadership   atomic.Pointer[Leadership]
	cut          atomic.Bool
	halt         func() error
}

func newGroup(t testing.TB, size int) *group {
	dir := t.TempDir()
	g := &group{TB: t}
	g.must(creds.Init(dir))
	var err error
	g.creds, err = creds.Load(filepath.Join(dir, creds.Collector.File()))
	g.must(err)
	for i := range size {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		g.must(err)
		g.nodes = append(g.nodes, &testNode{address: listener.Addr().String(), dir: filepath.Join(dir, fmt.Sprint(i))})
		server := &http.Server{Handler: g.handler(g.nodes[i]), ErrorLog: log.New(io.Discard, "", 0)}
		defer func() { go func() { _ = server.Serve(tls.NewListener(listener, g.creds.ServerTLS())) }() }()
		t.Cleanup(func() { server.Close() })
	}
	t.Cleanup(func() { g.stop(g.nodes...) })
	return g
}

// running returns a group that has saved something on all its nodes.
func running(t *testing.T, size int) *group {
	g := newGroup(t, size)
	g.start(g.nodes, g.nodes...)
	g.write(3)
	g.converge(g.nodes...)
	return g
}

func (g *group) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// hook sees each request before its node does.
type hook func(to *testNode, w http.ResponseWriter, r *http.Request)

func (g *group) intercept(h hook) { g.hook.Store(&h) }

// mute drops the Raft messages from a node, or from none.
func (g *group) mute(n *testNode) {
	g.intercept(func(_ *testNode, _ http.ResponseWriter, r *http.Request) {
		if n != nil && r.URL.Path == pathMessages && r.Header.Get(fromHeader) == n.address {
			panic(http.ErrAbortHandler)
		}
	})
}

func (g *group) handler(n *testNode) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(g.delay)
		if hook := g.hook.Load(); hook != nil {
			(*hook)(n, w, r)
		}
		node := n.node.Load()
		for _, other := range g.nodes {
			if other.cut.Load() && (other == n || other.address == r.Header.Get(fromHeader)) {
				node = nil
			}
		}
		if node == nil {
			panic(http.ErrAbortHandler)
		}
		node.ServeHTTP(w, r)
	}
}

func (g *group) config(n *testNode, peers []*testNode) Config {
	cfg := Config{
		Address: n.address, Dir: n.dir, TLS: g.creds.ClientTLS(), Formats: Formats{1, 1},
		Log:   slog.New(slog.NewTextHandler(g.Output(), nil)).With("node", n.address),
		Apply: func(tx *kv.Tx, command []byte) error { tx.Put(command, []byte("a value")); return nil },
		Lead:  func(_ context.Context, l *Leadership) { n.leadership.Store(l) },
	}
	for _, peer := range peers {
		cfg.Peers = append(cfg.Peers, peer.address)
	}
	return cfg
}

func (g *group) start(peers []*testNode, nodes ...*testNode) {
	for _, n := range nodes {
		g.launch(n, g.config(n, peers))
	}
}

func (g *group) launch(n *testNode, cfg Config) {
	node, err := Open(cfg)
	g.must(err)
	node.Suits = g.suits
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- node.Run(ctx) }()
	n.node.Store(node)
	n.halt = func() error { cancel(); return <-ended }
}

// stop cuts nodes off first, so that none hands over.
func (g *group) stop(nodes ...*testNode) {
	for _, n := range nodes {
		n.cut.Store(true)
	}
	for _, n := range nodes {
		if n.halt != nil {
			n.node.Store(nil)
			if err := n.halt(); err != nil {
				g.Error(err)
			}
		}
		n.halt = nil
		n.cut.Store(false)
	}
}

func (g *group) eventually(what string, holds func() bool) {
	g.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(tick) {
		if time.Now().After(deadline) {
			g.Fatalf("never: %s", what)
		}
	}
}

// leading returns a node that can confirm that it leads, or nil.
func (g *group) leading() *testNode {
	for _, n := range g.nodes {
		if l := n.leadership.Load(); l != nil && !n.cut.Load() && l.Read(g.Context(), func(*kv.Tx) error { return nil }) == nil {
			return n
		}
	}
	return nil
}

func (g *group) leader() (n *testNode) {
	g.Helper()
	g.eventually("a node leads", func() bool { n = g.leading(); return n != nil })
	return n
}

func (g *group) others(than *testNode) (others []*testNode) {
	for _, n := range g.nodes {
		if n != than {
			others = append(others, n)
		}
	}
	return others
}

// tryWrite notes a new key if the node acknowledges it.
func (g *group) tryWrite(n *testNode) bool {
	l := n.leadership.Load()
	if l == nil {
		return false
	}
	g.mu.Lock()
	g.next++
	key := fmt.Sprint("key", g.next)
	g.mu.Unlock()
	_, err := l.Commit(g.Context(), []byte(key))
	if err == nil {
		g.mu.Lock()
		g.acked = append(g.acked, key)
		g.mu.Unlock()
	}
	return err == nil
}

func (g *group) write(count int) {
	g.Helper()
	for range count {
		g.eventually("a write is acknowledged", func() bool { return g.tryWrite(g.leader()) })
	}
}

func (g *group) ackedSoFar() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.acked
}

var errLost = errors.New("an acknowledged write is missing")

func holds(keys []string) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		for _, key := range keys {
			if tx.Get([]byte(key)) == nil {
				return fmt.Errorf("%w: %s", errLost, key)
			}
		}
		return nil
	}
}

// converge waits until nodes hold all that was acknowledged, and follow a leader.
func (g *group) converge(nodes ...*testNode) {
	g.Helper()
	for _, n := range nodes {
		g.eventually(n.address+" holds every write", func() bool {
			s := n.node.Load().current.Load()
			return s != nil && s.leader.Load() != nil && s.view(holds(g.ackedSoFar())) == nil
		})
	}
}

// operate repeats a change of members until some leader has made it.
func (g *group) operate(change func(*Leadership, context.Context, string) error, n *testNode) {
	g.Helper()
	g.eventually("the members change", func() bool { return change(g.leader().leadership.Load(), g.Context(), n.address) == nil })
}

// waiting returns once a node gives a reason that contains words for taking no part.
func (g *group) waiting(n *testNode, words string) {
	g.Helper()
	g.eventually("the node says: "+words, func() bool {
		_, err := n.node.Load().Leader()
		return err != nil && strings.Contains(err.Error(), words)
	})
}

// remember copies a stopped node's disk, and returns a function that puts the copy back.
func (g *group) remember(n *testNode) (rollBack func()) {
	saved := filepath.Join(g.TempDir(), "saved")
	g.must(os.CopyFS(saved, os.DirFS(n.dir)))
	return func() {
		g.must(os.RemoveAll(n.dir))
		g.must(os.CopyFS(n.dir, os.DirFS(saved)))
	}
}

func (g *group) corrupt(n *testNode, name string) {
	path := filepath.Join(n.dir, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	g.must(err)
	g.must(os.WriteFile(path, bytes.ReplaceAll(data, []byte("key"), []byte("kez")), 0o600))
}

func (g *group) wipe(n *testNode) { g.must(os.RemoveAll(n.dir)) }
