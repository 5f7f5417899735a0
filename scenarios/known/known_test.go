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

func TestAnExpectedFailureIsOfOneTestAndIsMissedWhenItIsGone(t *testing.T) {
	l, err := parse("late  T/a  too late\nlost  T/.*  not found\n1  T/a  ms off\n")
	if err != nil {
		t.Fatal(err)
	}
	if l.excuse("T/a", []string{"not found"}) || !l.excuse("T/a", []string{"too late"}) {
		t.Error("only the failure that names the test itself is expected")
	}
	if gone := l.absent("T/a", nil); len(gone) != 1 || gone[0].issue != "late" || len(l.absent("T/a", []string{"too late"})) > 0 {
		t.Errorf("a test that passes misses %v", gone)
	}
}

func TestNoBudgetExcusesAGraveFailure(t *testing.T) {
	for _, test := range []string{"TestCongestion", "TestReroutes", "TestScenarios/example", "TestRealRandom/0", "TestRandom/all"} {
		l, err := parse(text)
		if err != nil || l.excuse(test, []string{"grave: false blame: loss on a healthy link"}) {
			t.Errorf("%s may blame a healthy link: %v", test, err)
		}
	}
}
