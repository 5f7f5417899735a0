package known

import "testing"

func TestTheShippedListParses(t *testing.T) {
	if _, err := shipped(); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyListedFailuresAreExcusedAndOnlySoOften(t *testing.T) {
	l, err := parse("# a comment\n\n1  T/a   not found\n2  T/.*  ms off$\n")
	if err != nil {
		t.Fatal(err)
	}
	for i, c := range []struct {
		test     string
		failures []string
		excused  bool
	}{
		{"T/a", nil, false},
		{"T/ab", []string{"not found"}, false},
		{"T/a", []string{"not found", "false blame"}, false},
		{"T/a", []string{"x not found", "y not found", "60 ms off"}, true},
		{"T/b", []string{"70 ms off", "80 ms off"}, true},
		{"T/c", []string{"90 ms off"}, false},
	} {
		if l.excuse(c.test, c.failures) != c.excused {
			t.Errorf("case %d: want excused to be %t", i, c.excused)
		}
	}
}
