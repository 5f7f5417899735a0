package collector

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
)

func (c *cluster) restore(dir string, backup io.Reader) time.Time {
	c.Helper()
	reach, err := Restore(dir, backup)
	c.must(err)
	return reach
}

func TestEachRestoreLeavesItsGapOnRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	n := c.nodes[0]
	for round := range 2 {
		before := time.Now().Add(-time.Second)
		c.must(c.agent.Upload(t.Context(), reportsOf(uint64(1+round), 5)))
		var backup bytes.Buffer
		c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathBackup, nil, &backup))
		c.stop(n)
		stopped := time.Now()
		n.Dir = t.TempDir()
		reach := c.restore(n.Dir, &backup)
		c.start(n)
		status, err := c.viewer.Status(t.Context())
		c.must(err)
		gaps := status.Stored.Gaps
		if len(gaps) != round+1 {
			t.Fatalf("the gaps are %v", gaps)
		}
		if gap := gaps[round]; !gap.From.Equal(reach) || reach.Before(before) || reach.After(stopped) || gap.To.Before(stopped) || !status.Stored.AllSince.Equal(gap.To) {
			t.Errorf("the backup reaches to %v, the node stopped at %v, and status has %+v", reach, stopped, status.Stored)
		}
		if !slices.ContainsFunc(status.Notices, func(notice string) bool { return strings.Contains(notice, "revoked") }) {
			t.Errorf("the notices are %q", status.Notices)
		}
	}
}

func TestARestoreAsRootLeavesTheFileToTheDirectorysOwner(t *testing.T) {
	t.Parallel()
	const owner = 995
	c, dir := newCluster(t, 1, ""), t.TempDir()
	if err := os.Chown(dir, owner, owner); err != nil {
		t.Skip("it needs root: ", err)
	}
	c.restore(dir, bytes.NewReader(c.released("v0.2.0", "state.db")))
	info, err := os.Stat(filepath.Join(dir, "state.db"))
	c.must(err)
	if stat := info.Sys().(*syscall.Stat_t); stat.Uid != owner || stat.Gid != owner {
		t.Errorf("it belongs to %d:%d", stat.Uid, stat.Gid)
	}
}
