package cpus

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func join(t *testing.T) *Pool {
	t.Helper()
	p, err := NewPool()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func take(t *testing.T, p *Pool, n int) <-chan *Lease {
	taken := make(chan *Lease, 1)
	go func() {
		l, err := p.Take(n)
		if err != nil {
			t.Error(err)
		}
		taken <- l
	}()
	return taken
}

func TestPoolsThatShareAFileNeverLendACPUTwice(t *testing.T) {
	t.Setenv(Env, filepath.Join(t.TempDir(), "pool"))
	first, second := join(t), join(t)
	for _, n := range []int{1, 2} {
		all := <-take(t, first, len(first.cpus)+1)
		waiting := take(t, second, n)
		select {
		case l := <-waiting:
			t.Fatalf("%v were lent beside %v", l.cpus, all.cpus)
		case <-time.After(3 * pollEvery):
		}
		all.Release()
		(<-waiting).Release()
	}
}

func TestACommandHasItsLeaseToItself(t *testing.T) {
	t.Setenv(Env, filepath.Join(t.TempDir(), "pool"))
	l := <-take(t, join(t), 1)
	defer l.Release()
	output, err := l.CombinedOutput(exec.Command("sh", "-c", "grep Cpus_allowed_list /proc/self/status; echo $"+Env))
	if want := fmt.Sprint("Cpus_allowed_list:\t", l.cpus[0]); err != nil || strings.TrimSpace(string(output)) != want {
		t.Errorf("got %q, %v; want %q", output, err, want)
	}
}
