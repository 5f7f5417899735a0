// Package known lists how labs may fail in CI, until the product is mended. No test is run twice.
package known

import (
	_ "embed"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"dropsight/internal/known"
)

//go:embed failures.txt
var text string

var shipped = sync.OnceValues(func() (*list, error) { return parse(text) })

// Fail ends a test that has those failures. If the list has them all and KNOWN_FAILURES_LOG names a file,
// the test is noted there and skipped instead.
func Fail(t *testing.T, output string, failures ...string) {
	t.Helper()
	l := noteMended(t, failures)
	if os.Getenv("KNOWN_FAILURES_LOG") == "" || !l.excuse(t.Name(), failures) {
		t.Fatal(output)
	}
	known.Note(t, "%s (1 of %d)", failures[0], len(failures))
	t.Skip(output)
}

// Passed notes the failures that were expected of a test that had none.
func Passed(t *testing.T) {
	t.Helper()
	noteMended(t, nil)
}

func noteMended(t *testing.T, failures []string) *list {
	t.Helper()
	l, err := shipped()
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range l.absent(t.Name(), failures) {
		known.Note(t, "passed, though known issue %s expects %q", n.issue, n.failure)
	}
	return l
}

// list is safe for concurrent use.
type list struct {
	mu    sync.Mutex
	lines []*line
}

// line is an expected failure of one test, or else a budget that several share.
type line struct {
	issue         string // empty for a budget
	left          int    // how many more tests may fail so
	test, failure *regexp.Regexp
}

var fields = regexp.MustCompile(`^(\S+) +(\S+) +(\S.*)$`)

func parse(text string) (*list, error) {
	l := &list{}
	for row := range strings.Lines(text) {
		if row = strings.TrimSpace(row); row == "" || row[0] == '#' {
			continue
		}
		f := fields.FindStringSubmatch(row)
		if f == nil {
			return nil, fmt.Errorf("known failure %q: want an issue or a count, a test and a failure", row)
		}
		n, name := &line{}, f[2]
		var err error
		if n.left, err = strconv.Atoi(f[1]); err != nil {
			n.issue, n.left, name = f[1], 1, regexp.QuoteMeta(name)
		}
		if n.test, err = regexp.Compile("^(" + name + ")$"); err != nil {
			return nil, err
		}
		if n.failure, err = regexp.Compile(f[3]); err != nil {
			return nil, err
		}
		l.lines = append(l.lines, n)
	}
	return l, nil
}

// absent returns the failures that are expected of a test, and that it did not have.
func (l *list) absent(test string, failures []string) []*line {
	return slices.DeleteFunc(slices.Clone(l.lines), func(n *line) bool {
		return n.issue == "" || !n.test.MatchString(test) || slices.ContainsFunc(failures, n.failure.MatchString)
	})
}

// excuse reports whether each failure has a line with room left, and then counts the test against those lines.
func (l *list) excuse(test string, failures []string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	used := map[*line]bool{}
	for _, failure := range failures {
		i := slices.IndexFunc(l.lines, func(n *line) bool { return n.left > 0 && n.test.MatchString(test) && n.failure.MatchString(failure) })
		if i < 0 {
			return false
		}
		used[l.lines[i]] = true
	}
	for n := range used {
		n.left--
	}
	return len(used) > 0
}
