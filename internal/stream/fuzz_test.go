package stream

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"testing"
)

func FuzzAFrameThatIsReadCanBeWrittenAgain(f *testing.F) {
	sent := frame{call: 7, first: "POST /v1/heartbeat", header: http.Header{"Content-Type": {"a/b"}}, bodySize: 2}
	whole := append(sent.encode(), "{}"...)
	for i := range whole {
		f.Add(whole[:i+1])
		for _, b := range []byte{0, '\n', 0xff} {
			f.Add(slices.Concat(whole[:i], []byte{b}, whole[i+1:]))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		in, prefix := bytes.NewReader(data), new([prefixSize]byte)
		got, err := readFrame(in, prefix)
		if err == nil {
			_, err = got.readBody(in)
		}
		if err != nil {
			return
		}
		again, err := readFrame(bytes.NewReader(got.encode()), prefix)
		if err != nil || again.call != got.call || again.first != got.first || again.bodySize != got.bodySize ||
			!maps.EqualFunc(again.header, got.header, slices.Equal) {
			t.Errorf("%+v came back as %+v, %v", got, again, err)
		}
	})
}
