package ingest

import (
	"net/http"
	"sync"
	"time"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
)

const (
	// UnpacedRecords is how many records an upload may have without waiting for a turn.
	UnpacedRecords = store.MaxUploadRecords / 32
	// longestTurn is that of the largest upload. It is a few times what saving that takes, with the worst ids.
	longestTurn = 10 * time.Second
)

// ErrNotItsTurn makes an upload wait.
var ErrNotItsTurn = httpapi.Refuse(http.StatusTooManyRequests, "another upload of many reports is being saved: try later")

// Pacer spaces out uploads by the number of their records. The zero value is ready.
type Pacer struct {
	mu   sync.Mutex
	next time.Duration // on clock.Mono
}

// Admit starts an upload's turn, or returns ErrNotItsTurn.
func (p *Pacer) Admit(records uint64, now time.Duration) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now < p.next {
		return ErrNotItsTurn
	}
	p.next = now + longestTurn*time.Duration(min(records, store.MaxUploadRecords))/store.MaxUploadRecords
	return nil
}
