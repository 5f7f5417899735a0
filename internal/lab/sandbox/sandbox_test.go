package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/must"
)

var unavailable error

// TestMain runs the tests inside a sandbox.
func TestMain(m *testing.M) {
	if Inside() {
		_, unavailable = Enter()
	} else if code, err := Launch(context.Background()); err == nil {
		os.Exit(code)
	} else {
		unavailable = err
	}
	os.Exit(m.Run())
}

func needSandbox(t *testing.T) {
	if unavailable != nil {
		t.Skip(unavailable)
	}
}

func TestPowerLossDiscardsWhatWasNotSynced(t *testing.T) {
	needSandbox(t)
	disk := must.Get(NewDisk(filepath.Join(Scratch, "power"), 64<<20))
	if err := disk.CanLosePower(); err != nil {
		t.Skip(err)
	}
	path := func(name string) string { return filepath.Join(disk.Dir, name) }
	for round := range 2 {
		f := must.Get(os.Create(path("kept")))
		must.Get(fmt.Fprint(f, "synced", round))
		must.Do(f.Sync())
		must.Get(f.WriteAt([]byte("overwritten and appended"), 0))
		must.Do(os.WriteFile(path("lost"), []byte("new"), 0o600))
		must.Do(disk.CutPower())
		f.Close()
		must.Do(disk.RestorePower())
		if got := string(must.Get(os.ReadFile(path("kept")))); got != fmt.Sprint("synced", round) {
			t.Errorf("the file holds %q", got)
		}
		if _, err := os.Stat(path("lost")); err == nil {
			t.Error("a file that was never synced survived")
		}
	}
}

func TestFill(t *testing.T) {
	needSandbox(t)
	disk := must.Get(NewDisk(filepath.Join(Scratch, "full"), 64<<20))
	write := func() error { return os.WriteFile(filepath.Join(disk.Dir, "file"), make([]byte, 64<<10), 0o600) }
	free := must.Get(disk.Fill())
	if write() == nil {
		t.Error("a full disk took a write")
	}
	must.Do(free())
	must.Do(write())
}

func TestServiceHasOnlyItsCapabilities(t *testing.T) {
	needSandbox(t)
	crashed := make(chan error, 1)
	s := &Service{
		Binary: "/bin/sh", Args: []string{"-c", "grep CapEff /proc/self/status"}, Netns: must.Get(NewNetns()),
		Caps: []uintptr{unix.CAP_NET_RAW}, Log: must.Get(CreateLog(must.Get(os.OpenRoot(Scratch)), "caps")),
		Crashed: func(err error) { crashed <- err },
	}
	must.Do(s.Start())
	err := <-crashed
	s.Stop(unix.SIGKILL)
	if want := fmt.Sprintf("exit status 0: CapEff:\t%016x", 1<<unix.CAP_NET_RAW); err.Error() != want {
		t.Errorf("got %q; want %q", err, want)
	}
}

func TestFaultsOnAServiceNest(t *testing.T) {
	needSandbox(t)
	s := &Service{
		Binary: "/bin/sh", Args: []string{"-c", "exec sleep 1000"}, Netns: must.Get(NewNetns()),
		Log: must.Get(CreateLog(must.Get(os.OpenRoot(Scratch)), "nest")), Crashed: func(err error) { t.Error(err) },
	}
	frozen := func() bool {
		return bytes.Contains(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", s.process.Pid))), []byte("(stopped)"))
	}
	must.Do(s.Start())
	first, second := s.Pause(), s.Pause()
	if first(); !frozen() {
		t.Error("it runs while a pause holds it")
	}
	if second(); frozen() {
		t.Error("it stays frozen")
	}
	s.Stop(unix.SIGKILL)
	s.Stop(unix.SIGKILL)
	for i, want := range []bool{false, true} {
		must.Do(s.Start())
		if _, up := s.Usage(); up != want {
			t.Errorf("after %d of 2 starts, up is %t", i+1, up)
		}
	}
	s.Stop(unix.SIGKILL)
}

func TestFilters(t *testing.T) {
	needSandbox(t)
	management := must.Get(NewManagement())
	type host struct {
		ns   Netns
		addr netip.Addr
		conn *net.UDPConn
	}
	var a, b, c host
	for _, h := range []*host{&a, &b, &c} {
		h.ns = must.Get(NewNetns())
		h.addr = must.Get(management.Join(h.ns))
		must.Do(h.ns.Do(func() (err error) {
			h.conn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 9})
			return err
		}))
	}
	reaches := func(from, to host, want bool) bool {
		wait := 30 * time.Millisecond
		if want {
			wait = 10 * time.Second
		}
		_, _ = from.conn.WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(to.addr, 9)) // a filter may refuse it
		must.Do(to.conn.SetReadDeadline(time.Now().Add(wait)))
		_, err := to.conn.Read(make([]byte, 1))
		return err == nil
	}
	for _, test := range []struct {
		filter Filter
		want   [4]bool // b to a, a to b, c to a, a to itself
	}{
		{Filter{In: true, Out: true}, [4]bool{false, false, false, true}},
		{Filter{In: true, Peers: []netip.Addr{b.addr}}, [4]bool{false, true, true, true}},
		{Filter{Out: true, Peers: []netip.Addr{b.addr}}, [4]bool{true, false, true, true}},
		{Filter{In: true, Out: true, Spare: []netip.Addr{b.addr}}, [4]bool{true, true, false, true}},
		{Filter{In: true, UDPPorts: [2]uint16{1, 9}}, [4]bool{false, true, false, true}},
		{Filter{In: true, UDPPorts: [2]uint16{10, 3000}}, [4]bool{true, true, true, true}},
	} {
		undo, err := a.ns.Drop(test.filter)
		if err != nil {
			t.Skip(err)
		}
		for i, pair := range [][2]host{{b, a}, {a, b}, {c, a}, {a, a}} {
			if reaches(pair[0], pair[1], test.want[i]) != test.want[i] {
				t.Errorf("%+v: %s reaches %s is not %t", test.filter, pair[0].addr, pair[1].addr, test.want[i])
			}
		}
		must.Do(undo())
	}
}
