package ingest

import (
	"net/http"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
)

const (
	// stagingRoom is shared out. The rest is for the uploads that other nodes let in at the same time.
	stagingRoom  = store.MaxStaged / 2
	recountEvery = 100 * time.Millisecond
)

var errStagingFull = httpapi.Refuse(http.StatusTooManyRequests, "too many uploads in parts are under way: try later")

// Staging makes uploads in parts wait at their first, so that those under way have room to finish.
// The zero value is ready.
type Staging struct {
	mu       sync.Mutex
	counted  time.Time
	underWay int // at that time, and those let in since
}

// Check refuses a first part of some size, unless all uploads under way could be as large as its own.
// count tells how many the store has.
func (s *Staging) Check(p api.Part, size int64, count func() (int, error)) error {
	return s.admit(p, size, count, 0)
}

// Enter is Check for a part that is then committed.
func (s *Staging) Enter(p api.Part, size int64, count func() (int, error)) error {
	return s.admit(p, size, count, 1)
}

func (s *Staging) admit(p api.Part, size int64, count func() (int, error), places int) error {
	if p.N > 1 || p.Of == 1 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.counted) > recountEvery {
		underWay, err := count()
		if err != nil {
			return err
		}
		s.underWay, s.counted = underWay, time.Now()
	}
	if int64(s.underWay)*int64(p.Of)*size > stagingRoom {
		return errStagingFull
	}
	s.underWay += places
	return nil
}
