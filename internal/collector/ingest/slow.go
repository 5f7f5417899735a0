package ingest

import (
	"bufio"
	"io"
	"net/http"
	"time"
)

// A body may take stretchTime for each stretch of its bytes, and longestBody in all.
const (
	stretch     = 32 << 10
	stretchTime = 20 * time.Second
	longestBody = 110 * time.Second // which leaves the server time to answer
)

// slowBody puts off a request's deadline for as long as its body keeps coming.
type slowBody struct {
	io.ReadCloser
	setDeadline func(time.Time) error
	began       time.Time
	left        int // of the present stretch
}

func (b *slowBody) Read(p []byte) (int, error) {
	if b.left <= 0 {
		b.left = stretch
		_ = b.setDeadline(time.Now().Add(min(stretchTime, longestBody-time.Since(b.began)))) // or the old one stands
	}
	n, err := b.ReadCloser.Read(p)
	b.left -= n
	return n, err
}

// arrivesSwiftly times the first stretch of a request's body, which can still be read afterwards.
func arrivesSwiftly(r *http.Request) bool {
	began, buffered := time.Now(), bufio.NewReaderSize(r.Body, stretch)
	r.Body = io.NopCloser(buffered) // the server closes its own
	_, err := buffered.Peek(stretch)
	return err == nil && time.Since(began) < swiftStretch
}
