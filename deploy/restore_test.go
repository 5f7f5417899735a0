package deploy_test

import (
	"bytes"
	"os"
	"regexp"
	"testing"

	"dropsight/internal/must"
)

func TestTheManualRestoresIntoTheUnitsDirectory(t *testing.T) {
	dir := regexp.MustCompile(`dropsight restore \S+ --data (\S+)`).FindSubmatch(must.Get(os.ReadFile("../docs/collector.md")))[1]
	if !bytes.Contains(must.Get(os.ReadFile("systemd/dropsight-collector.service")), []byte("DROPSIGHT_DATA="+string(dir)+" ")) {
		t.Errorf("the unit does not read %s", dir)
	}
}
