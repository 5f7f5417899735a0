package spool

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// report has n traced hits of one lost probe each.
func report(at time.Duration, n int) api.Report {
	r := api.Report{Agent: "web17", At: api.Instant(0).Add(at), Wall: time.Unix(1.8e9, 123456789).UTC()}
	for i := range n {
		src := netip.AddrFrom4([4]byte{198, 18, byte(at / time.Second), byte(i)})
		r.Hits = append(r.Hits, api.Hit{
			Kind: api.Loss, Tuple: api.Tuple{Src: src, Dst: netip.MustParseAddr("198.19.0.1"), Proto: "udp", SrcPort: 29000, DstPort: 28672},
			Size: 128, Trains: 1, Sent: 64, Harmed: 1, At: r.At + api.Instant(i), Wall: r.Wall,
			Path: &api.Path{At: r.At, Asked: 31, Hops: []netip.Addr{src, src, src, src, src}},
		})
	}
	return r
}

func harmed(reports ...api.Report) (n int) {
	for _, r := range reports {
		for _, h := range r.Hits {
			n += h.Harmed
		}
	}
	return n
}

func drain(s *Spool) (all []api.Report) {
	for batch := s.Next(); len(batch) > 0; batch = s.Next() {
		if size := len(must.Get(api.Marshal(api.Upload{Reports: batch}))); size > api.MaxUpload {
			panic("an upload is too large")
		}
		all = append(all, batch...)
		s.Acknowledged(batch)
	}
	return all
}

// crash ends the spool as SIGKILL would.
func crash(s *Spool) {
	s.disk.closeLog()
	s.disk.dir.Close()
}

func full(*os.File) error { return syscall.ENOSPC }

func TestReportsOutliveTheProcess(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir))
	s.Add(report(1, 1), report(2, 2), report(3, 3))
	sent := s.Next()
	s.Acknowledged(sent[:1])
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "another agent") || s.Used() {
		t.Errorf("second open: %v; used %v", err, s.Used())
	}
	crash(s)

	next := must.Get(Open(dir))
	defer next.Close()
	if got := next.Next(); !bytes.Equal(must.Get(api.Marshal(got)), must.Get(api.Marshal(sent[1:]))) || next.Len() != 2 {
		t.Errorf("got %+v", got)
	}
	if !next.Used() || next.Run() == s.Run() {
		t.Errorf("used %v, run %x after %x", next.Used(), next.Run(), s.Run())
	}
}

func TestDamageLosesOnlyWhatItTouches(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir))
	s.Add(report(1, 1), report(2, 1), report(3, 1))
	crash(s)
	log := must.Get(os.ReadFile(filepath.Join(dir, logFile)))
	readable := func(data []byte) int {
		records, _, _, err := parseRecords(data)
		must.Do(err)
		sealed, _ := replay(records)
		return len(sealed)
	}
	for i := range log {
		spoilt := bytes.Clone(log)
		spoilt[i] ^= 0x40
		if n := readable(spoilt); n != 2 {
			t.Fatalf("a flip in byte %d leaves %d reports", i, n)
		}
		if n := readable(log[:i]); n != i/(len(log)/3) {
			t.Fatalf("a cut at byte %d leaves %d reports", i, n)
		}
	}

	log[len(log)/2]++
	must.Do(os.WriteFile(filepath.Join(dir, logFile), log, 0o600))
	s = must.Get(Open(dir))
	defer s.Close()
	s.Add(report(4, 1))
	if n := len(drain(s)); n != 3 || !bytes.Equal(must.Get(os.ReadFile(filepath.Join(dir, damagedFile))), log) {
		t.Errorf("%d reports, or the damaged file was not kept", n)
	}
}

func TestNewerFormatIsLeftAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), logFile)
	log := appendRecord(nil, kindSealed, []byte("from the future"))
	log[12] = deflated + 1
	binary.BigEndian.PutUint32(log[4:], crc32.ChecksumIEEE(log[8:]))
	must.Do(os.WriteFile(path, log, 0o600))
	if _, err := Open(filepath.Dir(path)); err == nil || !strings.Contains(err.Error(), "format 4") || !bytes.Equal(must.Get(os.ReadFile(path)), log) {
		t.Errorf("error %v, or the file changed", err)
	}
}

func TestAnHourCutOffStaysSmall(t *testing.T) {
	for _, diskFull := range []bool{false, true} {
		dir := t.TempDir()
		s := must.Get(Open(dir))
		s.disk.sync = func(*os.File) error { return nil }
		if diskFull {
			s.disk.sync = full
		}
		const perSecond = 25
		for second := range time.Duration(3600) {
			s.Add(report(second*time.Second, perSecond))
			if size := max(s.disk.size, sizeOf(s.sealed)+sizeOf(s.held)); size > 3<<20 {
				t.Fatalf("%d bytes after %d s", size, second)
			}
		}
		if (s.Err() != nil) != diskFull {
			t.Errorf("disk full %v, error %v", diskFull, s.Err())
		}
		if n := harmed(drain(s)...); n != 3600*perSecond || s.Len() != 0 {
			t.Errorf("%d losses delivered, %d reports left", n, s.Len())
		}
		if err := s.Close(); err != nil || !diskFull && s.disk.size > slack {
			t.Errorf("error %v, %d bytes left", err, s.disk.size)
		}
	}
}

func TestDiskRecovers(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir))
	s.disk.sync = full
	s.Add(report(1, 1))
	s.Add(report(2, 1))
	s.disk.sync, s.retryAt = (*os.File).Sync, 0
	if s.Add(); s.Err() != nil {
		t.Fatal(s.Err())
	}
	crash(s)

	s = must.Get(Open(dir))
	s.disk.sync = full
	s.Add(report(3, 1))
	if err := s.Close(); s.Len() != 3 || err == nil || !strings.Contains(err.Error(), "1 reports are neither") {
		t.Errorf("%d reports, error %v", s.Len(), err)
	}
}

func TestHugeReportIsSplit(t *testing.T) {
	s := must.Get(Open(t.TempDir()))
	defer s.Close()
	s.Add(report(1, 7000))
	if got := drain(s); len(got) < 2 || harmed(got...) != 7000 {
		t.Errorf("%d reports with %d losses", len(got), harmed(got...))
	}
}

func TestState(t *testing.T) {
	dir := t.TempDir()
	s := must.Get(Open(dir))
	defer s.Close()
	var got string
	must.Do(s.SaveState("orders"))
	if !s.LoadState(&got) || got != "orders" || must.Get(os.Stat(s.disk.path(stateFile))).Mode() != 0o600 {
		t.Errorf("got %q, or the file is not private", got)
	}
	must.Do(os.WriteFile(s.disk.path(stateFile), bytes.Replace(must.Get(os.ReadFile(s.disk.path(stateFile))), []byte("ord"), []byte("odd"), 1), 0o600))
	if s.LoadState(&got) {
		t.Errorf("loaded the damaged %q", got)
	}
}

func TestTheSecretOutlastsTheProcess(t *testing.T) {
	secret := func(dir string) string {
		s := must.Get(Open(dir))
		defer s.Close()
		return s.Secret()
	}
	dir := t.TempDir()
	if first := secret(dir); secret(dir) != first || secret(t.TempDir()) == first {
		t.Error("it changes, or another directory has the same")
	}
}

func TestRanges(t *testing.T) {
	got := ranges([]api.ReportID{{Run: 10, N: 1}, {Run: 10, N: 2}, {Run: 10, N: 3}, {Run: 11, N: 4}})
	if want := "000000000000000a-1..3,000000000000000b-4"; got != want {
		t.Errorf("got %s", got)
	}
}

func FuzzReplay(f *testing.F) {
	f.Add(append(appendRecord(nil, kindHeld, must.Get(api.Marshal(report(1, 1)))), idRecord(kindReleased, make([]api.ReportID, 1))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Whatever precedes an intact record, the record is found.
		want := api.Report{ID: api.ReportID{Run: 77, N: 77}}
		records, _, _, err := parseRecords(appendRecord(data, kindSealed, must.Get(api.Marshal(want))))
		if sealed, _ := replay(records); err == nil && (len(sealed) == 0 || sealed[len(sealed)-1].id != want.ID) {
			t.Error("the last record was lost")
		}
	})
}

func BenchmarkReportThroughSpool(b *testing.B) {
	s := must.Get(Open(b.TempDir()))
	defer s.Close()
	r := report(1, 1)
	for b.Loop() {
		s.Add(r)
		s.Acknowledged(s.Next())
	}
}

func BenchmarkHourOfStorm(b *testing.B) {
	for b.Loop() {
		s := must.Get(Open(b.TempDir()))
		raw, peak := 0, 0
		for second := range time.Duration(3600) {
			r := report(second*time.Second, 200)
			raw += len(must.Get(api.Marshal(r)))
			s.Add(r)
			peak = max(peak, s.disk.size)
		}
		b.ReportMetric(float64(raw)/1e6, "MB-submitted")
		b.ReportMetric(float64(peak)/1e6, "MB-peak")
		must.Do(s.Close())
	}
}

func TestFormat1OpensWhole(t *testing.T) {
	old := report(time.Second, 3)
	old.ID, old.Silences = api.ReportID{Run: 7, N: 1}, []api.Silence{{Deaf: true, At: 5, Until: 9}}
	data := must.Get(api.Marshal(old))
	log := appendRecord(nil, kindSealed, data)
	log[12] = 1
	binary.BigEndian.PutUint32(log[4:], crc32.ChecksumIEEE(log[8:]))
	dir := t.TempDir()
	must.Do(os.WriteFile(filepath.Join(dir, logFile), log, 0o600))
	s := must.Get(Open(dir))
	defer s.Close()
	if got := drain(s); len(got) != 1 || !bytes.Equal(must.Get(api.Marshal(got[0])), data) {
		t.Errorf("got %+v", got)
	}
}

// Each file is the spool of an agent that was restarted three times without a collector.
func TestTheSpoolOfAReleaseOpensWhole(t *testing.T) {
	for _, version := range []string{"v0.1.0", "v0.2.0", "v0.3.0", "v0.4.0"} {
		dir, log := t.TempDir(), must.Get(os.ReadFile(filepath.Join("testdata", version)))
		must.Do(os.WriteFile(filepath.Join(dir, logFile), log, 0o600))
		s := must.Get(Open(dir))
		restarts := 0
		for _, r := range drain(s) {
			if r.Agent == "h0-0-0" && len(r.Host) > 0 && r.Host[0].Cause == api.Restarted {
				restarts++
			}
		}
		if restarts != 3 || s.Damage() != "" {
			t.Errorf("%s: %d restarts, and the damage is %q", version, restarts, s.Damage())
		}
		must.Do(s.Close())
	}
}
