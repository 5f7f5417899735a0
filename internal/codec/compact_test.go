package codec_test

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/codec"
)

// wholeSchema has a place for every field of a report.
func wholeSchema() codec.Schema {
	s := codec.Schema{Fields: map[reflect.Type][]string{}, Words: []string{"udp", "loss"}, Relative: reflect.TypeFor[api.Instant]()}
	var list func(t reflect.Type)
	list = func(t reflect.Type) {
		switch {
		case t.Kind() == reflect.Slice || t.Kind() == reflect.Pointer:
			list(t.Elem())
		case t.Kind() == reflect.Struct && s.Fields[t] == nil && t != reflect.TypeFor[time.Time]() && t != reflect.TypeFor[netip.Addr]():
			for f := range t.Fields() {
				if name, _, _ := strings.Cut(cmp.Or(f.Tag.Get("json"), f.Name), ","); f.IsExported() && name != "-" {
					s.Fields[t] = append(s.Fields[t], name)
					list(f.Type)
				}
			}
		}
	}
	list(reflect.TypeFor[api.Report]())
	return s
}

func TestTheCompactFormKeepsEveryValueAndRefusesToBeCutShort(t *testing.T) {
	compact, r := codec.NewCompact[api.Report](wholeSchema()), rand.New(rand.NewPCG(2, 2))
	for range 3000 {
		var report, read api.Report
		fill(reflect.ValueOf(&report).Elem(), r)
		data, ok := compact.Append(nil, &report)
		err := compact.Read(data, &read)
		want, _ := encoder.Marshal(&report)
		if got, _ := encoder.Marshal(&read); !ok || err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%+v came back as\n%+v (%v, %v)", report, read, ok, err)
		}
		if compact.Read(data[:r.IntN(len(data))], new(api.Report)) == nil {
			t.Fatalf("%x was read although it was cut short", data)
		}
		data[r.IntN(len(data))] = byte(r.Uint32())
		_ = compact.Read(data, new(api.Report)) // it must not panic
	}
}

func TestAValueWithoutAPlaceHasNoCompactForm(t *testing.T) {
	s, hit := wholeSchema(), reflect.TypeFor[api.Hit]()
	s.Fields[hit] = []string{"sent", "tuple"}
	compact := codec.NewCompact[api.Report](s)
	for hit, want := range map[*api.Hit]bool{
		{Sent: 1}: true, {Sent: 1, Harmed: 1}: false, {Tuple: api.Tuple{Src: netip.MustParseAddr("fe80::1%eth0")}}: false,
	} {
		if _, ok := compact.Append(nil, &api.Report{Hits: []api.Hit{*hit}}); ok != want {
			t.Errorf("%+v: got %v", hit, ok)
		}
	}
}

func BenchmarkCompact(b *testing.B) {
	compact, report := codec.NewCompact[api.Report](wholeSchema()), typicalReport()
	data, _ := compact.Append(nil, report)
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			_ = compact.Read(data, new(api.Report))
		}
		b.ReportMetric(float64(len(data)), "bytes")
	})
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			compact.Append(data[:0], report)
		}
	})
}
