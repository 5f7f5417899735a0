package collector

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

// released unpacks a file that a collector of a released version left when it was killed, or its last answers by route.
func (c *cluster) released(version, name string) []byte {
	file, err := os.Open(filepath.Join("testdata", version, name+".gz"))
	c.must(err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	c.must(err)
	data, err := io.ReadAll(unpacked)
	c.must(err)
	return data
}

func TestTheDataOfAReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"v0.1.0", "v0.2.0", "v0.3.0", "v0.4.0", "v0.5.0", "v0.6.0", "v0.7.0"} {
		t.Run(version, func(t *testing.T) { opensWhole(t, version) })
	}
}

func opensWhole(t *testing.T, version string) {
	t.Parallel()
	for name, install := range map[string]func(c *cluster, dir string){
		"in place": func(c *cluster, dir string) {
			for _, name := range []string{"state.db", "log.db", "timeline.db"} {
				c.must(os.WriteFile(filepath.Join(dir, name), c.released(version, name), 0o600))
			}
		},
		"as a backup": func(c *cluster, dir string) {
			c.restore(dir, strings.NewReader(string(c.released(version, "state.db"))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, "")
			n := c.nodes[0]
			install(c, n.Dir)
			c.start(n)
			c.leader()
			time.Sleep(time.Second) // retention gets its turn
			var answers map[string][]any
			c.must(json.Unmarshal(c.released(version, "answers.json"), &answers))
			for route, rows := range answers {
				var got []any
				_, _, body := c.request(creds.Operator, n, http.MethodGet, route, nil)
				c.must(json.Unmarshal([]byte(body), &got))
				if len(rows) == 0 || !holds(got, rows) {
					t.Errorf("%s gave %v\nand now gives %s", route, rows, body)
				}
			}
			for _, f := range c.findings() {
				if want := map[bool]api.Severity{true: api.Critical, false: api.Warning}[f.Link != nil]; f.Severity != want {
					t.Errorf("a finding of kind %s has severity %q", f.Kind, f.Severity)
				}
				if f.Acknowledged != nil {
					c.must(c.operator.Acknowledge(t.Context(), f.ID, api.Acknowledgement{By: "ann"}))
					if again, err := c.viewer.Finding(t.Context(), f.ID); err != nil || len(again.Acknowledgements) != 2 || again.Acknowledgements[0].By != "kim" {
						t.Errorf("after a second acknowledgement: %+v, %v", again, err)
					}
				}
			}
			c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathMutes, api.Mute{Device: "tor1-1", Until: time.Unix(1, 0)}, nil))
			if _, _, body := c.request(creds.Viewer, n, http.MethodGet, api.PathMutes, nil); body != "[]\n" {
				t.Errorf("after a lift, the silences are %s", body)
			}
		})
	}
}

// That store has 20 hosts, 28 reports, and the settings of `--locator mapped`.
func TestTheStoreOfTheMappedLocatorOpensWhole(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "")
	n := c.nodes[0]
	c.restore(n.Dir, strings.NewReader(string(c.released("mapped", "state.db"))))
	c.start(n)
	c.leader()
	var reports []api.SavedReport
	_, _, body := c.request(creds.Viewer, n, http.MethodGet, api.PathReports, nil)
	if c.must(json.Unmarshal([]byte(body), &reports)); len(reports) != 28 {
		t.Errorf("%d reports are left", len(reports))
	}
	_, _, csv := c.request(creds.Viewer, n, http.MethodGet, api.PathTopology, nil)
	if strings.Count(csv, ",host,") != 20 {
		t.Errorf("the settings give this topology:\n%s", csv)
	}
}

// holds reports whether decoded JSON has all that other JSON has. It may have more fields.
func holds(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range want {
			if !holds(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		for i, value := range want {
			if len(items) != len(want) || !holds(items[i], value) {
				return false
			}
		}
		return true
	}
	return got == want
}
