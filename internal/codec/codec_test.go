package codec_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/api"
	"dropsight/internal/codec"
)

var (
	encoder, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoder, _ = cbor.DecOptions{}.DecMode()
	anyLength  = func(string) int { return 1 << 16 }
	unlimited  = codec.Limits{Text: anyLength, List: anyLength, Room: 1 << 24}
)

// messages returns a new one of each kind that must take the fast way.
func messages() []any { return []any{new(api.Heartbeat), new(api.HeartbeatReply), new(api.Upload)} }

// fill draws a value, with zeros, empty lists and extreme numbers among its parts.
func fill(v reflect.Value, r *rand.Rand) {
	if r.IntN(4) == 0 {
		return
	}
	bits := r.Uint64() >> r.IntN(64)
	switch leaf := v.Addr().Interface().(type) {
	case *time.Time:
		zones := []*time.Location{time.UTC, time.FixedZone("", 5*3600+1800), time.FixedZone("", -8*3600)}
		*leaf = time.Unix(r.Int64N(1<<33), int64(bits%1e9)).In(zones[r.IntN(len(zones))])
		return
	case *netip.Addr:
		all := []netip.Addr{netip.AddrFrom4([4]byte{10, 0, 1, byte(bits)}), netip.AddrFrom16([16]byte{0xfd, 15: byte(bits)})}
		*leaf = append(all, netip.AddrFrom16(all[0].As16()))[r.IntN(3)]
		return
	}
	switch {
	case v.CanInt():
		v.SetInt(int64(bits) * int64(1-2*r.IntN(2)))
	case v.CanUint():
		v.SetUint(bits)
	case v.CanFloat():
		v.SetFloat(r.NormFloat64() * float64(bits))
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString([]string{"udp", "loss", "é", string(bytes.Repeat([]byte("x"), r.IntN(255)))}[r.IntN(4)])
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), r)
	case reflect.Slice, reflect.Array:
		if n := r.IntN(3); v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			fill(v.Index(i), r)
		}
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field, r)
			}
		}
	}
}

func drawn(seed uint64) []any {
	all, r := messages(), rand.New(rand.NewPCG(seed, 0))
	for _, message := range all {
		fill(reflect.ValueOf(message).Elem(), r)
	}
	return all
}

// readsAsTheLibrary reports whether the codec took the data. If so, the library must read the same from it.
func readsAsTheLibrary(t *testing.T, data []byte, like any) bool {
	t.Helper()
	got, want := reflect.New(reflect.TypeOf(like).Elem()), reflect.New(reflect.TypeOf(like).Elem())
	if !codec.Unmarshal(data, got.Interface(), unlimited) {
		if !got.Elem().IsZero() {
			t.Fatalf("%x was declined, but left %+v", data, got)
		}
		return false
	}
	if err := decoder.Unmarshal(data, want.Interface()); err != nil || !reflect.DeepEqual(got.Interface(), want.Interface()) {
		t.Fatalf("%x gave\n%+v, and the library gives\n%+v, %v", data, got, want, err)
	}
	return true
}

func TestAgentsMessagesTakeTheFastWayAndMatchTheLibrary(t *testing.T) {
	for seed := range uint64(1000) {
		for _, message := range drawn(seed) {
			want, err := encoder.Marshal(message)
			if got, ok := codec.Marshal(message); !ok || err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%+v was written as\n%x (%v), and by the library as\n%x (%v)", message, got, ok, want, err)
			}
			if !readsAsTheLibrary(t, want, message) {
				t.Fatalf("%+v was declined", message)
			}
		}
	}
}

type rawUpload struct {
	Reports []cbor.RawMessage `json:"reports"`
}

func TestDamagedMessagesAreDeclinedOrReadAsByTheLibrary(t *testing.T) {
	r, taken := rand.New(rand.NewPCG(1, 1)), 0
	for seed := range uint64(200) {
		for _, message := range drawn(seed) {
			data, _ := encoder.Marshal(message)
			for range 20 {
				damaged := bytes.Clone(data)
				damaged[r.IntN(len(data))] ^= 1 << r.IntN(8)
				readsAsTheLibrary(t, damaged, new(rawUpload))
				if readsAsTheLibrary(t, damaged, message) {
					taken++
				}
				if readsAsTheLibrary(t, data[:r.IntN(len(data))], message) {
					t.Fatal("a message that was cut short was taken")
				}
			}
		}
	}
	if taken == 0 {
		t.Error("no damage left a message readable, so nothing was compared")
	}
}

func TestWhatIsNotPlainIsLeftToTheLibrary(t *testing.T) {
	for _, message := range []any{
		&api.Heartbeat{Spare: math.NaN()}, &api.Report{Wall: time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)},
		&api.SavedReport{}, &struct{ M map[string]int }{}, api.Heartbeat{},
	} {
		if _, ok := codec.Marshal(message); ok {
			t.Errorf("%+v was written", message)
		}
	}
	data, _ := encoder.Marshal(map[string]int{"run": 1, "from_a_later_version": 2})
	if readsAsTheLibrary(t, data, new(api.Heartbeat)) {
		t.Error("an unknown field was taken")
	}
	data, _ = encoder.Marshal(api.Heartbeat{Run: 1})
	if codec.Unmarshal(data, &api.Heartbeat{Name: "kept"}, unlimited) {
		t.Error("a struct that held something was filled")
	}
}

func FuzzUnmarshal(f *testing.F) {
	for seed := range uint64(8) {
		for _, message := range drawn(seed) {
			data, _ := encoder.Marshal(message)
			f.Add(data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range append(messages(), new(rawUpload)) {
			readsAsTheLibrary(t, data, message)
		}
	})
}

// typicalReport has two traced losses.
func typicalReport() *api.Report {
	const at = 1_234_567_890_123
	address := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 3, n, 7}) }
	wall := time.Unix(1_800_000_000, 123_456_789).UTC()
	r := &api.Report{
		ID: api.ReportID{Run: 0xfedcba9876543210, N: 4321}, Agent: "c1-p2-r33-h14", At: at, Wall: wall,
		Boot: "0f8fad5b-d9cb-469f-a165-70867728950e", Mono: 1000 * time.Hour,
		Tallies: []api.Tally{{
			Addr: address(1), Sent: []api.Span{{From: at - 5e6, Until: at - 2e5, Trains: 1200, Probes: 150_000}},
			Heard: []api.Span{{From: at - 5e6, Until: at - 2e6, Trains: 900, Probes: 110_000}},
		}},
	}
	for i := range api.Instant(2) {
		r.Hits = append(r.Hits, api.Hit{
			Kind: api.Loss, Size: 146, Trains: 1, Sent: 128, Harmed: 1, At: at - 2_100_000 - 77_777*i, Wall: wall.Add(-2100123456),
			Tuple: api.Tuple{Src: address(9 + byte(i)), Dst: address(1), Proto: "udp", SrcPort: 28700, DstPort: 29900},
			Path:  &api.Path{At: at - 2_050_000, Asked: 12, Hops: []netip.Addr{{}, {}, address(40 + byte(i)), address(50 + byte(i)), {}}},
			Queue: &api.Queue{Wait: 17345, Delay: 17345, Quiet: 34539, Runs: 1},
		})
	}
	return r
}

func BenchmarkReport(b *testing.B) {
	report := typicalReport()
	data, _ := encoder.Marshal(report)
	for name, do := range map[string]func(){
		"read":          func() { codec.Unmarshal(data, new(api.Report), unlimited) },
		"read/library":  func() { _ = decoder.Unmarshal(data, new(api.Report)) },
		"write":         func() { codec.Marshal(report) },
		"write/library": func() { _, _ = encoder.Marshal(report) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(len(data)), "bytes")
		})
	}
}
