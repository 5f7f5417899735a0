package api

import (
	"io"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/codec"
)

const maxEntries = 1 << 20

var (
	encoder = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	decoder = must(cbor.DecOptions{MaxArrayElements: maxEntries}.DecMode())
	limits  = codec.Limits{Text: func(string) int { return maxEntries }, List: func(string) int { return maxEntries }, Room: 64 << 20}
)

// Marshal encodes v as CBOR, keeping times to the nanosecond.
func Marshal(v any) ([]byte, error) {
	if data, ok := codec.Marshal(v); ok {
		return data, nil
	}
	return encoder.Marshal(v)
}

// Unmarshal decodes what Marshal wrote.
func Unmarshal(data []byte, v any) error {
	if codec.Unmarshal(data, v, limits) {
		return nil
	}
	return decoder.Unmarshal(data, v)
}

// NewDecoder reads one value after another, as Unmarshal would.
func NewDecoder(r io.Reader) *cbor.Decoder { return decoder.NewDecoder(r) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
