package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"dropsight/internal/creds"
	"dropsight/internal/must"
)

func TestReviewGoesByALoadedFilesExtraColumns(t *testing.T) {
	o, dir := operator{t}, t.TempDir()
	t.Chdir(dir)
	o.run("init .", "")
	address := o.freeAddress()
	t.Setenv("DROPSIGHT_COLLECTORS", address)
	t.Setenv("DROPSIGHT_CREDENTIALS", filepath.Join(dir, creds.Operator.File()))
	const file = `device,role,port,address,peer_device,peer_port,room
a,host,eth0,192.0.2.1,tor,p1,=attic
b,host,eth0,192.0.2.2,tor,p2,cellar
tor,switch,lo,198.51.100.1,,,
`
	must.Get(0, os.WriteFile("rooms.csv", []byte(file), 0o600))
	must.Get(0, os.WriteFile("halls.csv", []byte(strings.Replace(file, "room", "hall", 1)), 0o600))
	defer o.serve("--data data --topology rooms.csv --listen " + address)()
	o.run("review --since 1h", "UNWATCHED")
	o.run("topology load halls.csv", "already")
	o.run("review --by room", `its extra columns are ["hall"]`)
	o.run("review --by hall --csv --html out.html", "group,'=attic,1,0,0,")
	o.run("review --json --csv", "does not go with")
	o.run("review --since soon", "--since")
	if page := must.Get(os.ReadFile("out.html")); !strings.Contains(string(page), "cellar") {
		t.Errorf("the page is %s", page)
	}
}
