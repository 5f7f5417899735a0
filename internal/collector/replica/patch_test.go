package replica

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"dropsight/internal/collector/store/kv"
)

func TestASnapshotThatIsRepeatedCarriesOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	leader := g.leader()
	n, s := g.others(leader)[0], leader.node.Load().current.Load()
	// This leaves the state as it was, in a file of over 8 MB.
	ballast := make([]byte, 8<<20)
	rand.Read(ballast)
	g.must(s.state.Update(func(tx *kv.Tx) error { tx.Put(kv.Key("z"), ballast); return nil }))
	g.must(s.state.Update(func(tx *kv.Tx) error { tx.Delete(kv.Key("z")); return nil }))
	var mu sync.Mutex
	var sizes []int
	g.intercept(func(to *testNode, _ http.ResponseWriter, r *http.Request) {
		if to == n && r.URL.Path == pathMessages {
			panic(http.ErrAbortHandler)
		}
		if r.URL.Path == pathSnapshot || r.URL.Path == pathPatch {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			mu.Lock()
			defer mu.Unlock()
			sizes = append(sizes, len(body))
		}
	})
	// No entry reaches the node, as if the log had always moved on.
	for range 3 {
		g.write(2)
		g.converge(leader)
		g.eventually("a snapshot gets through", func() bool { _, err := s.offerSnapshot(n.address); return err == nil })
		g.eventually("it is installed", func() bool {
			theirs := n.node.Load().current.Load()
			return theirs != nil && theirs.view(holds(g.ackedSoFar())) == nil
		})
	}
	mu.Lock()
	defer mu.Unlock()
	if last := sizes[len(sizes)-1]; last > sizes[0]/4 {
		t.Errorf("the snapshots took %d bytes", sizes)
	}
}

func TestAPatchGivesTheFileOrFails(t *testing.T) {
	g := &group{TB: t}
	old := make([]byte, 3*blockSize)
	rand.Read(old)
	var sums []blockSum
	for at := 0; at < len(old); at += blockSize {
		sums = append(sums, sha256.Sum256(old[at:at+blockSize]))
	}
	apply := func(patch, to []byte) ([]byte, error) {
		file, err := os.Create(filepath.Join(t.TempDir(), incomingFile))
		g.must(err)
		defer file.Close()
		if err := applyPatch(file, bytes.NewReader(patch), bytes.NewReader(to)); err != nil {
			return nil, err
		}
		return os.ReadFile(file.Name())
	}
	changed := bytes.Clone(old)
	changed[blockSize+7]++
	for _, want := range [][]byte{changed, append(bytes.Clone(changed), "more"...), changed[:2*blockSize+5]} {
		var patch bytes.Buffer
		g.must(writePatch(&patch, bytes.NewReader(want), sums))
		if got, err := apply(patch.Bytes(), old); !bytes.Equal(got, want) || patch.Len() > blockSize+200 {
			t.Errorf("a patch of %d bytes gives %d for %d: %v", patch.Len(), len(got), len(want), err)
		}
		if _, err := apply(patch.Bytes(), old[1:]); err == nil {
			t.Error("it fits another file")
		}
		if _, err := apply(patch.Bytes()[:patch.Len()-1], old); err == nil {
			t.Error("it may be cut short")
		}
	}
}
