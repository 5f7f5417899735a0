package alert

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"dropsight/internal/api"
)

// deposable is a store whose leader can lose its majority before it knows.
type deposable struct {
	*memory
	deposed atomic.Bool
}

func (d *deposable) Mutes(ctx context.Context) ([]api.Mute, error) {
	if d.deposed.Load() {
		return nil, errDeposed
	}
	return d.memory.Mutes(ctx)
}

func TestALeaderThatIsDeposedDuringASendPostsNothing(t *testing.T) {
	t.Parallel()
	store := &deposable{memory: newMemory()}
	var posts atomic.Int64
	am := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			posts.Add(1)
		case r.URL.Path == "/api/v2/status":
			store.deposed.Store(true)
		default:
			_, _ = io.WriteString(w, "[]")
		}
	}))
	defer am.Close()
	a, err := New(Config{PageURL: "http://127.0.0.1:8460", Alertmanagers: []string{am.URL}})
	check(t, err)
	store.put("a")
	go a.Run(t.Context(), store)
	eventually(t, "the send to end", func() bool { return a.Stats()[0].Sent+a.Stats()[0].Failed > 0 })
	if posts.Load() > 0 {
		t.Error("it posted")
	}
}
