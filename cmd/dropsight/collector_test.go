package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"dropsight/internal/creds"
)

// operator runs commands in a directory with credentials.
type operator struct{ *testing.T }

func (o operator) try(ctx context.Context, args string) (string, error) {
	var out strings.Builder
	root := rootCommand()
	root.Writer = &out
	err := root.Run(ctx, strings.Fields("dropsight "+args))
	return out.String(), err
}

func (o operator) run(args, want string) string {
	o.Helper()
	out, err := o.try(o.Context(), args)
	if err != nil {
		out = "error: " + err.Error()
	}
	if !strings.Contains(out, want) {
		o.Fatalf("%s: %q lacks %q", args, out, want)
	}
	return out
}

// serve runs a collector until the returned function is called.
func (o operator) serve(args string) (stop func()) {
	ctx, cancel := context.WithCancel(o.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if _, err := o.try(ctx, "collector --credentials collector.pem "+args); err != nil {
			o.Error(err)
		}
	}()
	stop = func() { cancel(); <-done }
	o.Cleanup(stop)
	return stop
}

// freeAddress keeps off 127.0.0.1, where another socket may take the port before the collector does.
func (o operator) freeAddress() string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.1.%d.%d:0", rand.N(256), rand.N(256)))
	if err != nil {
		o.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func (o operator) writeTopology(name, hosts string) {
	if err := os.WriteFile(name, []byte(o.run("lab load --print-topology --agents "+hosts, "device")), 0o600); err != nil {
		o.Fatal(err)
	}
}

func TestOperatorCommands(t *testing.T) {
	o := operator{t}
	dir := t.TempDir()
	t.Chdir(dir)
	o.run("init .", "")
	a, b := o.freeAddress(), o.freeAddress()
	t.Setenv("DROPSIGHT_COLLECTORS", a+","+b)
	t.Setenv("DROPSIGHT_CREDENTIALS", filepath.Join(dir, creds.Operator.File()))
	o.writeTopology("small.csv", "4")
	o.writeTopology("large.csv", "30")

	o.run("collector --listen "+a+" --data a --peers "+b, "--peers must list this node")
	o.run("collector --listen "+a+" --data a --credentials collector.pem --profile exact", "exact")
	stopA := o.serve("--listen " + a + " --data a --topology small.csv")
	o.run("topology load large.csv", "now use this topology: 30 hosts")
	o.run("topology load --dry-run small.csv", "This file needs --force: it stops 2")
	o.run("topology load small.csv", "error: nothing was loaded: it stops 2")
	o.run("topology load large.csv", "already")
	o.run("topology load --force small.csv", "Hosts removed: 2")
	o.run("topology load large.csv", "now use")
	o.run("rotate-key", "The new key is in use")
	o.run("lab load --credentials agent.pem --viewer viewer.pem --agents 20 --busy 2 --rate 500 --duration 500ms", "0 lost, 0 duplicated")
	saved := o.run("reports --json", `"hits"`)
	o.run("silence --ended tor-0-0-0", "error: --ended lists")

	o.run("members add "+b, "start the collector")
	stopB := o.serve("--listen " + b + " --data b --peers " + a + "," + b)
	o.run("topology show --collectors "+b, "error: no collector answered: "+b+": this node is waiting")
	o.run("members add "+b, "Added")
	o.run("topology show --collectors "+b, "device,role")
	o.run("status", b)
	o.run("members remove "+b, "Removed")
	stopB()

	o.run("backup saved.db", "Saved and checked")
	stopA()
	o.run("restore saved.db --data a", "empty directory")
	o.run("restore small.csv --data c", "not a sound backup")
	o.run("restore saved.db --data c", "Restored")
	o.serve("--listen " + b + " --data c")
	o.run("reports --json", saved)
}

func TestTheMappedLocatorIsRefusedWithTheUpgradeStep(t *testing.T) {
	o := operator{t}
	t.Chdir(t.TempDir())
	o.run("collector --credentials collector.pem --data data --listen "+o.freeAddress()+" --locator mapped", "remove --locator")
}
