package fabric_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/must"
)

func TestCarriesAndCountsProbes(t *testing.T) {
	shapes := map[string]func(*clos.Spec, *fabric.Config){
		"plain": nil,
		"redundant": func(s *clos.Spec, _ *fabric.Config) {
			s.Hosts, s.ECMP, s.Parallel, s.Bond, s.DualHomed = [][][]int{{{1, 1}}}, 2, 2, 2, true
		},
	}
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) { onEachFabric(t, shape, carriesAndCounts) })
	}
}

func carriesAndCounts(t *testing.T, r *rig) {
	const trains = 200
	r.sendTrains(trains)
	got := readAll(r.sink, trains*trainLen)
	if len(got) != trains*trainLen {
		t.Fatalf("%d of %d probes arrived", len(got), trains*trainLen)
	}
	slices.SortFunc(got, bytes.Compare)
	for n, b := range got {
		if !bytes.Equal(b, payload(n)) {
			t.Fatalf("probe %d arrived as %x", n, b)
		}
	}
	want := map[api.Link]uint64{}
	for i := range trains {
		for _, l := range r.Route(r.tuple(i)) {
			want[l] += trainLen
		}
	}
	counts := r.Counts()
	size := uint64(payloadLen + 8 + map[bool]int{true: 20, false: 40}[r.src.Is4()])
	if counts.Probes != trains*trainLen || counts.Bytes != counts.Probes*size || len(counts.PerLink) != len(r.config.Clos.Links) {
		t.Errorf("counted %d probes, %d bytes and %d links", counts.Probes, counts.Bytes, len(counts.PerLink))
	}
	for l, n := range counts.PerLink {
		if n != want[l] {
			t.Errorf("%s carried %d probes, but Route puts %d there", l, n, want[l])
		}
	}
	// Nothing went the other way.
	if got, want := r.Coverage(), (fabric.Coverage{Paths: 16, PathsMissed: 8, Pairs: 2, PairsMissed: 1}); got != want {
		t.Errorf("coverage is %+v, want %+v", got, want)
	}
	if got := r.Coverage(); got.PathsMissed != got.Paths {
		t.Errorf("coverage did not start afresh: %+v", got)
	}
	if harms, _ := r.finish(); len(harms) > 0 {
		t.Errorf("harmed %+v", harms)
	}
}

func TestTracesNameTheRoute(t *testing.T) {
	for _, style := range []string{"egress", "ingress", "loopback"} {
		t.Run(style, func(t *testing.T) {
			adjust := func(_ *clos.Spec, c *fabric.Config) { c.ReplyAddress, c.Silent = style, []string{"tor-0-1-0"} }
			onEachFabric(t, adjust, func(t *testing.T, r *rig) {
				c, replies, route := r.config.Clos, r.capture(r.from), r.Route(r.tuple(3))
				for ttl := 1; ttl < len(route); ttl++ {
					r.send(3, 1, ttl)
				}
				got := replies()
				if len(got) != len(route)-2 {
					t.Fatalf("%d replies from %d switches, one of them silent", len(got), len(route)-1)
				}
				for hop, reply := range got {
					from, _ := reply.Addrs()
					d, _ := c.Owner(from)
					in, _ := c.Find(route[hop])
					if c.Devices[d].Name != route[hop].ToDevice || !reply.IsICMPError() ||
						(style == "loopback") != (from == c.Devices[d].Addrs[0]) ||
						style == "ingress" && from != c.Links[in^1].Addrs[0] {
						t.Errorf("%s (%s) answered for %s", from, c.Devices[d].Name, route[hop])
					}
				}
				if counts := r.Counts(); counts.Probes != 0 || counts.Replies["tor-0-0-0"] != 1 {
					t.Errorf("counted %d probes and replies %v", counts.Probes, counts.Replies)
				}
			})
		})
	}
}

func TestRepliesAreLimited(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		replies := r.capture(r.from)
		r.send(0, trainLen, 1)
		n, counts := len(replies()), r.Counts()
		if n < 6 || n > 10 || counts.Replies["tor-0-0-0"] != uint64(n) || counts.Limited["tor-0-0-0"] != uint64(trainLen-n) {
			t.Errorf("%d replies; counted %v sent and %v limited", n, counts.Replies, counts.Limited)
		}
	})
}

func TestCarriesTCPThroughLoss(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		l := r.listenTCP()
		var conn net.Conn
		must.Do(fabric.Inside(r.from.Netns, func() (err error) {
			conn, err = net.DialTimeout("tcp", l.Addr().String(), 10*time.Second)
			return err
		}))
		r.start("loss", "drop", fabric.Params{Rate: 0.01}, r.Route(r.tuple(0))[0])
		sent := bytes.Repeat(payload(1), 20000)
		go func() {
			defer conn.Close()
			_, _ = conn.Write(sent)
		}()
		if got := must.Get(io.ReadAll(must.Get(l.Accept()))); !bytes.Equal(got, sent) {
			t.Fatalf("received %d bytes, which differ from the %d sent", len(got), len(sent))
		}
		if harms, _ := r.finish(); len(harms) == 0 || harms[0].Tuple.Proto != "tcp" || harms[0].Probe {
			t.Errorf("harmed %+v", harms)
		}
	})
}

// A forwarder stops once the truth log is full, and the hosts' queues then overflow.
func TestOverflowIsCounted(t *testing.T) {
	const sent = 150000
	r := newRig(t, kinds[0], clos.Spec{Hosts: [][][]int{{{2}}}}, fabric.Config{})
	r.start("hole", "drop", fabric.Params{Rate: 1}, r.Route(r.tuple(0))[0])
	fd := r.udp(r.from, firstSrcPort)
	defer unix.Close(fd)
	r.mu.Lock()
	for range sent {
		must.Do(unix.Sendto(fd, payload(0), 0, sockaddr(r.dst, api.DefaultPort)))
	}
	r.mu.Unlock()
	counts := r.Counts()
	for wait := time.Now().Add(20 * time.Second); counts.Probes+counts.Dropped() < sent && time.Now().Before(wait); counts = r.Counts() {
		time.Sleep(10 * time.Millisecond)
	}
	// The kernel's own router solicitations may be among the drops.
	if total := counts.Probes + counts.Dropped(); counts.Drops["the queue from "+r.from.Name] == 0 || total < sent || total > sent+3 {
		t.Errorf("of %d probes, %d entered and these were dropped by accident: %v", sent, counts.Probes, counts.Drops)
	}
}
