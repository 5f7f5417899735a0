package fabric_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/linux"
	"dropsight/internal/lab/fabric/packet"
	"dropsight/internal/must"
)

func TestEveryDropIsLogged(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		const trains, rate = 400, 0.05
		route := r.Route(r.tuple(0))
		links := []api.Link{route[0], route[2], route[5]}
		began := r.start("a", "drop", fabric.Params{Rate: rate}, links...)
		r.start("large", "drop", fabric.Params{Rate: 1, MinBytes: 200}, links...)
		r.sendTrains(trains)
		arrived := len(readAll(r.sink, trains*trainLen/2))
		must.Do(r.Stop("a"))
		r.sendTrains(trains / 4)
		if n := len(readAll(r.sink, trains/4*trainLen)); n != trains/4*trainLen {
			t.Errorf("%d probes arrived after the repair", n)
		}
		harms, dropped := r.finish()
		if arrived+dropped != trains*trainLen {
			t.Errorf("%d arrived and %d were logged, of %d", arrived, dropped, trains*trainLen)
		}
		perLink := map[api.Link]float64{}
		for _, h := range harms {
			perLink[h.Link] += float64(h.Packets)
			if h.Event != "a" || h.Change != "drop" || !h.Probe || h.Time.Before(began) || h.Tuple.Src != r.src {
				t.Fatalf("logged %+v", h)
			}
		}
		if want := rate * trains * trainLen; len(perLink) != 3 || math.Abs(perLink[links[0]]-want) > 6*math.Sqrt(want) {
			t.Errorf("drops by link: %v; want about %.0f on the first", perLink, want)
		}
	})
}

func TestTupleShareIsFixed(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		const trains = 200
		r.start("a", "drop", fabric.Params{Rate: 1, TupleShare: 0.25}, r.Route(r.tuple(0))[0])
		r.sendTrains(trains)
		r.sendTrains(trains)
		readAll(r.sink, trains*trainLen)
		harms, _ := r.finish()
		lost := map[api.Tuple]int{}
		for _, h := range harms {
			lost[h.Tuple] += h.Packets
		}
		if len(lost) < 20 || len(lost) > 85 {
			t.Errorf("%d of %d five-tuples were hit", len(lost), trains)
		}
		for tuple, n := range lost {
			if n != 2*trainLen {
				t.Errorf("%v lost %d of its %d probes", tuple, n, 2*trainLen)
			}
		}
	})
}

func TestCloseWaitsForATruthLogThatIsBehind(t *testing.T) {
	const trains = 10
	r := newRig(t, kind{"linux", "ipv4", linux.New, false}, clos.Spec{Hosts: [][][]int{{{1}, {1}}}, ECMP: 1}, fabric.Config{})
	r.start("a", "drop", fabric.Params{Rate: 1}, r.Route(r.tuple(0))[0])
	r.mu.Lock() // holds the log's reader up
	r.sendTrains(trains)
	time.AfterFunc(time.Second, r.mu.Unlock)
	if _, packets := r.finish(); packets != trains*trainLen {
		t.Errorf("%d of %d drops are logged", packets, trains*trainLen)
	}
}

// The receiving kernel judges the checksums: its UDP socket sees a flipped probe only if they hold.
func TestFlips(t *testing.T) {
	const trains, count = 100, 5
	for name, c := range map[string]struct {
		params fabric.Params
		want   []api.Flip
		valid  bool
	}{
		"untouched":  {fabric.Params{Offset: new(9), Bit: 3}, []api.Flip{{Layer: "payload", Offset: 9, Bit: 3, Count: 1}}, false},
		"recomputed": {fabric.Params{Offset: new(11), Bit: 7, Mode: "stuck1", Checksum: "recomputed"}, []api.Flip{{Layer: "payload", Offset: 11, Bit: 7, Value: 1, Count: 1}}, true},
		"pair": {
			fabric.Params{Offsets: []int{8, 14}, Bit: 2, Mode: "neutral_pair"},
			[]api.Flip{{Layer: "payload", Offset: 8, Bit: 2, Count: 1}, {Layer: "payload", Offset: 14, Bit: 2, Value: 1, Count: 1}}, true,
		},
		"port": {fabric.Params{Field: "udp_src", Bit: 15, Checksum: "recomputed"}, []api.Flip{{Layer: "udp", Bit: 7, Value: 1, Count: 1}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			onEachFabric(t, nil, func(t *testing.T, r *rig) {
				c, link := c, r.Route(r.tuple(0))[0]
				c.params.Count = count
				r.start("changes nothing", "flip", fabric.Params{Rate: 1, Offset: new(6), Mode: "stuck0"}, link)
				r.start("too far", "flip", fabric.Params{Rate: 1, Offset: new(payloadLen)}, link)
				r.start("a", "flip", c.params, link)
				r.sendTrains(trains)
				got, want := readAll(r.sink, trains*trainLen-count), trains*trainLen
				if !c.valid {
					want -= count
				}
				if len(got) != want {
					t.Errorf("the socket took %d probes, want %d", len(got), want)
				}
				if bit := c.want[0]; c.valid && bit.Layer == "payload" {
					if got = slices.DeleteFunc(got, func(b []byte) bool { return b[bit.Offset]>>bit.Bit&1 != bit.Value }); len(got) != count {
						t.Errorf("%d probes arrived flipped", len(got))
					}
				}
				harms, _ := r.finish()
				if len(harms) != count {
					t.Fatalf("logged %+v", harms)
				}
				for _, h := range harms {
					if h.Event != "a" || h.Link != link || h.DeliveredTo != r.to.Name || !slices.Equal(h.Flips, c.want) {
						t.Errorf("logged %+v", h)
					}
				}
			})
		})
	}
}

func TestFlipsThatDieAreNotDelivered(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		route, arrivals := r.Route(r.tuple(0)), r.capture(r.to)
		r.start("header", "flip", fabric.Params{Rate: 1, Field: "ip_dscp"}, route[1])
		r.send(0, 1, 64)
		survives := r.src.Is6() // it has no header checksum
		if got := arrivals(); survives != (len(got) == 1) || survives && got[0].DSCP() != 1 {
			t.Errorf("%d packets arrived", len(got))
		}
		must.Do(r.Stop("header"))
		r.start("payload", "flip", fabric.Params{Rate: 1, Offset: new(0)}, route[1])
		r.start("hole", "drop", fabric.Params{Rate: 1}, route[4])
		r.send(0, 1, 64)
		arrivals()
		harms, _ := r.finish()
		if len(harms) != 3 {
			t.Fatalf("logged %+v", harms)
		}
		for _, h := range harms {
			if (h.DeliveredTo != "") != (h.Event == "header" && survives) {
				t.Errorf("logged %+v", h)
			}
		}
	})
}

func TestLinkDownMovesRoutesAndRestoresThem(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		const trains = 100
		before := r.Route(r.tuple(0))
		dead := before[4] // the only way from its aggregation switch to the rack
		r.start("slow", "link_down", fabric.Params{ConvergeMS: 3600e3}, dead)
		r.send(0, trainLen, 64)
		if n := len(readAll(r.sink, 0)); n != 0 {
			t.Errorf("%d probes crossed a dead link", n)
		}
		must.Do(r.Stop("slow"))

		r.start("quick", "link_down", fabric.Params{ConvergeMS: 10}, dead)
		for wait := time.Now().Add(10 * time.Second); slices.Contains(r.Route(r.tuple(0)), dead) && time.Now().Before(wait); {
			time.Sleep(10 * time.Millisecond)
		}
		r.sendTrains(trains)
		if n := len(readAll(r.sink, trains*trainLen)); n != trains*trainLen {
			t.Errorf("%d probes arrived after routes moved", n)
		}
		must.Do(r.Stop("quick"))
		if after := r.Route(r.tuple(0)); !slices.Equal(after, before) {
			t.Errorf("the route was %v and is %v", before, after)
		}
		if _, dropped := r.finish(); dropped != trainLen {
			t.Errorf("%d drops were logged", dropped)
		}
	})
}

func TestHeaderFlipsArriveAsLogged(t *testing.T) {
	onEachFabric(t, nil, func(t *testing.T, r *rig) {
		last, arrivals := r.Route(r.tuple(0))[5], r.capture(r.to)
		fields := []string{"ip_dscp", "ip_ttl", "ip_src", "ip_dst", "udp_src", "udp_dst", "udp_length", "udp_checksum"}
		if r.src.Is4() {
			fields = append(fields, "ip_id")
		}
		var started, refused []string
		var got []packet.Packet
		for _, field := range fields {
			for _, checksum := range []string{"untouched", "recomputed"} {
				id, p := field+" "+checksum, fabric.Params{Rate: 1, Field: field, Bit: 4, Checksum: checksum}
				if _, err := r.Start(fabric.Fault{ID: id, Do: "flip", Params: p, Links: []api.Link{last}}); errors.Is(err, errors.ErrUnsupported) {
					refused = append(refused, id)
					continue
				}
				r.send(0, 1, 64)
				started, got = append(started, id), append(got, arrivals()...)
				must.Do(r.Stop(id))
			}
		}
		harms, _ := r.finish()
		var cannot []string
		if r.kind.name == "linux" {
			if cannot = []string{"udp_length recomputed"}; r.src.Is6() {
				cannot = slices.Insert(cannot, 0, "ip_src recomputed", "ip_dst recomputed")
			}
		}
		if !slices.Equal(refused, cannot) {
			t.Fatalf("refused %q, want %q", refused, cannot)
		}
		if want := len(started); len(got) != want || len(harms) != want {
			t.Fatalf("%d arrived and %d were logged, from %q", len(got), len(harms), started)
		}
		for i, h := range harms {
			bit, ip := h.Flips[0], got[i].Frame[packet.OffloadLen:]
			layer := map[string][]byte{"ip": ip, "udp": got[i].Datagram()}[bit.Layer]
			broken := r.src.Is4() && bit.Layer == "ip" && strings.HasSuffix(h.Event, "untouched")
			if layer[bit.Offset]>>bit.Bit&1 != bit.Value || got[i].HeaderOK() == broken || h.DeliveredTo != r.to.Name {
				t.Errorf("%s: logged %+v, but %x arrived", h.Event, bit, ip[:48])
			}
			// The first flip is of the DSCP, which the UDP checksum does not cover.
			mended := !slices.Equal(got[i].Datagram()[6:8], got[0].Datagram()[6:8])
			if field, checksum, _ := strings.Cut(h.Event, " "); (field == "ip_src" || field == "ip_dst") && mended != (checksum == "recomputed") {
				t.Errorf("%s: the UDP checksum changed: %v", h.Event, mended)
			}
		}
	})
}
