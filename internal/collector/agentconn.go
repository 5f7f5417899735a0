package collector

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"time"
)

// agentBuffer is small because TLS has buffers of its own, and a fleet has tens of thousands of connections.
const agentBuffer = 512

// stay is how long an agent keeps a connection on average. It then picks a node anew, so one that was away gets its share again.
const stay = 10 * time.Minute

// unusedTimeout ends a connection that an agent dialled in doubt, and then did not need.
const unusedTimeout = 2 * time.Second

// serveAgent serves a connection that chose api.AgentProtocol. It is HTTP/1.1 with the server's routes and limits,
// but a request's context never ends. That spares the goroutine with which net/http watches each request's connection.
func (c *Collector) serveAgent(server *http.Server, conn *tls.Conn, _ http.Handler) {
	state, from := conn.ConnectionState(), conn.RemoteAddr().String()
	limited := &io.LimitedReader{R: conn}
	in, out := bufio.NewReaderSize(limited, agentBuffer), bufio.NewWriterSize(conn, agentBuffer)
	leaveAt := time.Now().Add(stay/2 + rand.N(stay))
	if c.room.crowded() {
		leaveAt = time.Time{} // those who came first keep their places
	}
	for idle := unusedTimeout; ; idle = server.IdleTimeout {
		limited.N = int64(server.MaxHeaderBytes)
		_ = conn.SetReadDeadline(time.Now().Add(idle)) // if this fails, so does the read
		if _, err := in.Peek(1); err != nil {
			return
		}
		now := time.Now()
		_ = conn.SetReadDeadline(now.Add(server.ReadTimeout))
		_ = conn.SetWriteDeadline(now.Add(server.WriteTimeout))
		r, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		limited.N, r.TLS, r.RemoteAddr = math.MaxInt64, &state, from
		w := &plainReply{out: out, header: http.Header{}, last: r.Close || r.Method == http.MethodHead}
		w.last = w.last || now.After(leaveAt)
		server.Handler.ServeHTTP(w, r)
		w.WriteHeader(http.StatusOK)
		// Closing the body skips what the handler did not read.
		if out.Flush() != nil || r.Body.Close() != nil || w.last {
			return
		}
	}
}

// plainReply is an http.ResponseWriter without chunks: a reply that does not state its length ends with its connection.
type plainReply struct {
	out    *bufio.Writer // keeps the first error for Flush
	header http.Header
	begun  bool
	last   bool // on its connection
}

func (w *plainReply) Header() http.Header { return w.header }

func (w *plainReply) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun = true
	sized := status == http.StatusNoContent || w.header.Get("Content-Length") != ""
	if w.last = w.last || !sized || w.header.Get("Connection") == "close"; w.last {
		w.header.Set("Connection", "close")
	}
	fmt.Fprintf(w.out, "HTTP/1.1 %d %s\r\n", status, http.StatusText(status))
	_ = w.header.Write(w.out)
	_, _ = w.out.WriteString("\r\n")
}

func (w *plainReply) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.out.Write(b)
}
