package collector

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/known"
)

func TestAReaderOfReportsMissesNoneAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	n := c.nodes[0]
	backup, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	c.must(err)
	defer backup.Close()
	c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathBackup, nil, backup))
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 1)))
	read := c.reports()[0].Seq
	c.stop(n)
	n.Dir = t.TempDir()
	_, err = backup.Seek(0, 0)
	c.must(err)
	c.restore(n.Dir, backup)
	c.start(n)
	c.leader()
	c.must(c.agent.Upload(t.Context(), reportsOf(2, 1)))
	later, err := c.viewer.Reports(t.Context(), client.ReportFilter{After: read})
	c.must(err)
	var failure error
	if len(later) != 1 {
		failure = errors.New("it misses the new report")
	}
	known.Expect(t, "restore-reuses-seq", "misses the new report", failure)
}
