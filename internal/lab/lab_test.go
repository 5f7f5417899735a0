package lab

import (
	"fmt"
	"testing"
)

func TestLoggedIDs(t *testing.T) {
	log := []byte("INFO reports on disk spooled=00000000000000aa-1..9\n" +
		"INFO reports saved acked=00000000000000aa-1..2,00000000000000bb-7\nWARN other unacked=5\n")
	if got, want := fmt.Sprint(loggedIDs(log, "acked")), "[00000000000000aa-1 00000000000000aa-2 00000000000000bb-7]"; got != want {
		t.Errorf("got %s; want %s", got, want)
	}
}

func TestEventText(t *testing.T) {
	for want, words := range map[string][]string{
		"do: drop\nrate: 1\nport: {tier: host}": {"drop", "rate=1", "port={tier: host}"},
		"{do: partition}":                       {"{do:", "partition}"},
		"":                                      {"drop", "rate"},
	} {
		if got, err := EventText(words); got != want || (err != nil) != (want == "") {
			t.Errorf("%q: got %q, %v; want %q", words, got, err, want)
		}
	}
}
