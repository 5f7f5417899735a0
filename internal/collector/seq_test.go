package collector

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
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
	for restores := range uint64(2) {
		c.stop(n)
		n.Dir = t.TempDir()
		_, err = backup.Seek(0, 0)
		c.must(err)
		c.restore(n.Dir, backup)
		c.start(n)
		c.leader()
		const count = 5000
		c.must(c.agent.Upload(t.Context(), reportsOf(2+restores, count)))
		later, err := c.viewer.Reports(t.Context(), client.ReportFilter{After: read})
		if err != nil || len(later) != count {
			t.Fatalf("after restore %d it gets %d new reports: %v", restores+1, len(later), err)
		}
		read = later[count-1].Seq
	}
}
