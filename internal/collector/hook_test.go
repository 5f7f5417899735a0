package collector

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/creds"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
)

// startHook runs the shipped drain hook, whose command only prints. said returns its output so far.
func (c *cluster) startHook() (url string, said func() string) {
	python, err := exec.LookPath("python3")
	if err != nil {
		c.Skip("needs python3 on PATH")
	}
	address := fmt.Sprintf("127.%d.%d.%d:9110", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	log, err := os.Create(filepath.Join(c.dir, "hook.log"))
	c.must(err)
	hook := exec.Command(python, "../../deploy/webhook/drain-hook.py", "--listen", address, "--collectors", c.nodes[0].Address,
		"--credentials", filepath.Join(c.dir, creds.Viewer.File()), "--state", filepath.Join(c.dir, "drains"), "echo")
	hook.Env, hook.Stdout, hook.Stderr = append(os.Environ(), "DRAIN_PASSWORD=secret"), log, log
	hook.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.must(hook.Start())
	c.Cleanup(func() { _, _, _ = hook.Process.Kill(), hook.Wait(), log.Close() })
	return "http://dropsight:secret@" + address, func() string {
		text, err := os.ReadFile(log.Name())
		c.must(err)
		return string(text)
	}
}

func TestTheDrainHookCountsNoLossySiblingOfAConfirmedFault(t *testing.T) {
	t.Parallel()
	fabric := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{1, 1, 1, 1}}}, ECMP: 4})
	c := startCluster(t, 1, string(fabric.CSV()))
	_, l := c.leader()
	c.pause(api.PauseRequest{}) // so that the lack of agents shows no link to be out of service
	tor, _ := fabric.Named("tor-0-0-0")
	for i, id := range []string{"first", "second", "third"} {
		f := api.Finding{ID: id, Kind: api.Loss, State: api.Open, Link: new(fabric.API(fabric.Trunks(tor)[i])), Confirmed: true}
		f.LastSeen, f.Until = time.Now(), l.Timeline.Now()
		c.must(l.Change(store.Change{Findings: []api.Finding{f}}))
	}
	acks := api.AckRequest{Findings: []string{"first", "second"}, By: "ana"}
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathAcks, acks, nil))

	url, said := c.startHook()
	const event = `{"event": "firing", "url": "a page", "finding": {"id": "third", "state": "open", "kind": "loss", "link": {"from_port": "any"}}}`
	direct := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	c.eventually("the hook decides", func() bool {
		reply, err := direct.Post(url, "application/json", bytes.NewBufferString(event))
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusNoContent
	})
	if !strings.Contains(said(), "not draining") || !strings.Contains(said(), "1 healthy uplink of 4") {
		t.Errorf("it said: %s", said())
	}
}
