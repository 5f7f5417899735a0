package fabric

import (
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestCheck(t *testing.T) {
	for text, want := range map[string]string{
		"do: drop, rate: 0.0003, burst: {on_ms: 5, off_ms: 50}":   "",
		"do: flip, count: 1, offset: 0":                           "",
		"do: flip, rate: 1, field: udp_src, bit: 15":              "",
		"do: flip, rate: 1, mode: neutral_pair, offsets: [4, -2]": "",
		"do: link_down":                        "",
		"do: melt":                             "not a port event",
		"do: drop":                             "needs a rate",
		"do: drop, rate: 3":                    "rate is 3",
		"do: drop, rate: .nan":                 "rate is NaN",
		"do: drop, rate: 1, burst: {}":         "burst needs",
		"do: delay":                            "needs ms",
		"do: reorder, rate: 0.1":               "hold_ms",
		"do: link_down, rehash: sometimes":     "rehash is",
		"do: flip, offset: 1":                  "a rate or a count",
		"do: flip, rate: 1":                    "exactly one of",
		"do: flip, rate: 1, offset: 1, bit: 8": "bit is 8",
		"do: flip, rate: 1, field: ip_tos":     "field is",
		"do: flip, rate: 1, mode: neutral_pair, offsets: [4, 7]": "even number",
	} {
		var event struct {
			Do     string `yaml:"do"`
			Params `yaml:",inline"`
		}
		if err := yaml.Unmarshal([]byte("{"+text+"}"), &event); err != nil {
			t.Fatal(err)
		}
		err := Fault{Do: event.Do, Params: event.Params}.Check()
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error %v, want %q", text, err, want)
		}
	}
}
