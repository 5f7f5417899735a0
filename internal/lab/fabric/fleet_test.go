package fabric_test

import (
	"encoding/binary"
	"flag"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/must"
)

var (
	fleetRacks  = flag.Int("racks", 50, "BenchmarkFleet: racks of 20 hosts")
	fleetTrains = flag.Int("trains", 12, "BenchmarkFleet: trains that each host sends every 20 ms")
)

const fleetTick = 20 * time.Millisecond

func cpuTime(who int) time.Duration {
	var u unix.Rusage
	must.Do(unix.Getrusage(who, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkFleet loads the fast fabric as agents would, under background loss. One iteration is one tick.
// Threads stand in for the agents, and only the last host reads what it receives.
func BenchmarkFleet(b *testing.B) {
	spec := clos.Spec{Hosts: [][][]int{slices.Collect(slices.Chunk(slices.Repeat([]int{20}, *fleetRacks), 17))}, ECMP: 16, AggUplinks: 4}
	r := newRig(b, kinds[0], spec, fabric.Config{})
	must.Get(r.Start(r.config.Background(1e-5, 0)))
	hosts := r.config.Hosts
	var sockets []int
	var peers []netip.Addr
	for _, h := range hosts {
		fd, sink := r.udp(h, firstSrcPort), r.sink
		if h.Name != r.to.Name {
			sink = r.udp(h, api.DefaultPort)
			defer unix.Close(sink)
			must.Do(unix.SetsockoptInt(sink, unix.SOL_SOCKET, unix.SO_RCVBUF, 0))
		}
		defer unix.Close(fd)
		must.Do(unix.SetsockoptInt(sink, unix.IPPROTO_UDP, unix.UDP_GRO, 1))
		must.Do(unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 140))
		sockets, peers = append(sockets, fd), append(peers, r.addr(h))
	}

	var delays []time.Duration
	var running sync.WaitGroup
	var sending atomic.Int64
	began, cpuBefore := time.Now(), cpuTime(unix.RUSAGE_SELF)
	b.ResetTimer()
	running.Go(func() {
		buf := make([]byte, 1<<16)
		must.Do(unix.SetsockoptTimeval(r.sink, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 100e3}))
		for time.Since(began) < time.Duration(b.N)*fleetTick {
			if n, _ := unix.Read(r.sink, buf); n > 140 && buf[8] == 1 { // the head of a train
				delays = append(delays, time.Since(began)-time.Duration(binary.BigEndian.Uint64(buf)))
			}
		}
	})
	threads := max(1, runtime.GOMAXPROCS(0)*3/8)
	for thread := range threads {
		running.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			train, before := make([]byte, 64*140), cpuTime(unix.RUSAGE_THREAD)
			train[8] = 1
			for tick := range b.N {
				for i := thread; i < len(hosts); i += threads {
					due := time.Duration(tick)*fleetTick + fleetTick*time.Duration(i)/time.Duration(len(hosts))
					if idle := unix.NsecToTimespec(int64(due - time.Since(began))); idle.Nano() > 0 {
						_ = unix.Nanosleep(&idle, nil)
					}
					for n := range *fleetTrains * 5 / 4 {
						peer, size := peers[(i+1+(tick*31+n*97)%(len(hosts)-1))%len(hosts)], len(train)
						if n >= *fleetTrains {
							size = 60 // a message
						}
						binary.BigEndian.PutUint64(train, uint64(time.Since(began)))
						must.Do(unix.Sendto(sockets[i], train[:size], 0, sockaddr(peer, api.DefaultPort)))
					}
				}
			}
			sending.Add(int64(cpuTime(unix.RUSAGE_THREAD) - before))
		})
	}
	running.Wait()
	b.StopTimer()
	seconds, forwarding := time.Since(began).Seconds(), cpuTime(unix.RUSAGE_SELF)-cpuBefore-time.Duration(sending.Load())
	counts := r.Counts()
	b.ReportMetric(float64(counts.Probes)/seconds/1e6, "Mprobes/s")
	b.ReportMetric(forwarding.Seconds()/seconds, "fabric-cores")
	b.ReportMetric(time.Duration(sending.Load()).Seconds()/seconds, "sender-cores")
	b.ReportMetric(float64(counts.Dropped()), "drops")
	if slices.Sort(delays); len(delays) > 0 {
		b.ReportMetric(delays[len(delays)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(delays[len(delays)*99/100].Seconds()*1e3, "p99-ms")
	}
}
