package evidence

import (
	"reflect"
	"testing"
	"time"

	"dropsight/internal/api"
)

func second(n int) api.Instant { return api.Instant(0).Add(time.Duration(n) * time.Second) }

func span(from, until int, rate int64) api.Span {
	trains := rate * int64(until-from)
	return api.Span{From: second(from), Until: second(until), Trains: trains, Probes: 64 * trains}
}

func TestMergeKeepsTalliesAndOutages(t *testing.T) {
	var reports []api.Report
	tuple := api.Tuple{Src: addr(0, 1), Dst: addr(0, 2)}
	for _, heard := range [][]api.Span{{span(10, 20, 100)}, {span(15, 30, 100), span(30, 32, 0)}, {span(31, 35, 0), span(40, 50, 100)}} {
		at := heard[0].From
		reports = append(reports, api.Report{
			Tallies:    []api.Tally{{Addr: tuple.Src, Heard: heard}},
			Unanswered: []api.Unanswered{{Tuple: tuple, Trains: 2, Sent: 128, At: at}},
			Unheard:    []api.Unheard{{Src: tuple.Dst, Dst: tuple.Src, At: at, Until: at + second(20)}},
		})
	}
	want := api.Report{
		Tallies:    []api.Tally{{Addr: tuple.Src, Heard: []api.Span{span(10, 30, 100), span(30, 35, 0), span(40, 50, 100)}}},
		Unanswered: []api.Unanswered{{Tuple: tuple, Trains: 6, Sent: 384, At: second(10), Until: second(31)}},
		Unheard:    []api.Unheard{{Src: tuple.Dst, Dst: tuple.Src, At: second(10), Until: second(51)}},
	}
	got := Merge(reports)
	if got.Hits = nil; !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

// visitInstants calls visit for every Instant below v, making one of everything on the way.
func visitInstants(v reflect.Value, path string, visit func(string, reflect.Value)) {
	switch {
	case v.Type() == reflect.TypeFor[api.Instant]():
		visit(path, v)
	case v.Kind() == reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		visitInstants(v.Elem(), path, visit)
	case v.Kind() == reflect.Slice:
		if v.IsNil() {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		visitInstants(v.Index(0), path, visit)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				visitInstants(v.Field(i), path+"."+field.Name, visit)
			}
		}
	}
}

func TestRetimeMovesEveryInstant(t *testing.T) {
	var r api.Report
	visitInstants(reflect.ValueOf(&r), "", func(_ string, v reflect.Value) { v.SetInt(1) })
	r.At, r.Silences[0].At, r.Silences[0].Until = 8, 8, 8 // not the engine's
	Retime(&r, func(t api.Instant) api.Instant { return t + 7 })
	visitInstants(reflect.ValueOf(&r), "", func(path string, v reflect.Value) {
		if v.Int() != 8 {
			t.Errorf("%s is %d", path, v.Int())
		}
	})
}

func TestOnlyLoneLossesAreBackground(t *testing.T) {
	lone := api.Hit{Kind: api.Loss, Sent: 64, Harmed: 1}
	again, heavy, flip := lone, lone, lone
	again.Retest, heavy.Harmed, flip.Kind = true, 2, api.Corruption
	if !Background(&api.Report{Hits: []api.Hit{lone, again, lone}}) {
		t.Error("a background would be sent at once")
	}
	for _, r := range []api.Report{{Hits: []api.Hit{again, again}}, {Hits: []api.Hit{lone, heavy}}, {Hits: []api.Hit{flip}}, {Unheard: make([]api.Unheard, 1)}} {
		if Background(&r) {
			t.Errorf("%+v would wait", r)
		}
	}
}
