package httpapi

import (
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"dropsight/internal/creds"
	"dropsight/internal/must"
)

func TestANodeThatAgentsHaveFilledStillTakesItsPeers(t *testing.T) {
	dir := t.TempDir()
	must.Do(creds.Init(dir))
	c := must.Get(creds.Load(filepath.Join(dir, creds.Collector.File())))
	const files = 32
	l := NewTLSListener(must.Get(net.Listen("tcp", "127.0.0.1:0")), c.ServerTLS(), NewConnsFor(files), slog.New(slog.DiscardHandler))
	defer l.Close()
	connects := func(config *tls.Config) bool {
		conn, err := tls.Dial("tcp", l.Addr().String(), config)
		if err != nil {
			return false
		}
		served := must.Get(l.Accept())
		t.Cleanup(func() { served.Close(); conn.Close() })
		return true
	}
	for agents := 0; connects(c.ClientTLS()); agents++ {
		if agents == files {
			t.Fatal("agents took every file")
		}
	}
	if !connects(PeerTLS(c)) {
		t.Error("another collector was turned away")
	}
}
