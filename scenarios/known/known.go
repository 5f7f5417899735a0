// Package known holds the list of failures that CI bears with, until the product is mended. No test is run twice.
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
)

//go:embed failures.txt
var text string

var shipped = sync.OnceValues(func() (*list, error) { return parse(text) })

// Fail ends a test that has those failures. If the list has them all and KNOWN_FAILURES_LOG names a file,
// the test is noted there and skipped instead.
func Fail(t *testing.T, output string, failures ...string) {
	t.Helper()
	l, err := shipped()
	if err != nil {
		t.Fatal(err)
	}
	path := os.Getenv("KNOWN_FAILURES_LOG")
	if path == "" || !l.excuse(t.Name(), failures) {
		t.Fatal(output)
	}
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	if _, err := fmt.Fprintf(log, "%s: %s (1 of %d)\n", t.Name(), failures[0], len(failures)); err != nil {
		t.Fatal(err)
	}
	t.Skip(output)
}

// list is safe for concurrent use.
type list struct {
	mu    sync.Mutex
	lines []*line
}

type line struct {
	left          int // how many more tests may fail so
	test, failure *regexp.Regexp
}

var fields = regexp.MustCompile(`^(\d+) +(\S+) +(\S.*)$`)

func parse(text string) (*list, error) {
	l := &list{}
	for row := range strings.Lines(text) {
		if row = strings.TrimSpace(row); row == "" || row[0] == '#' {
			continue
		}
		f := fields.FindStringSubmatch(row)
		if f == nil {
			return nil, fmt.Errorf("known failure %q: want a count, a test and a failure", row)
		}
		most, _ := strconv.Atoi(f[1])
		test, err := regexp.Compile("^(" + f[2] + ")$")
		if err != nil {
			return nil, err
		}
		failure, err := regexp.Compile(f[3])
		if err != nil {
			return nil, err
		}
		l.lines = append(l.lines, &line{most, test, failure})
	}
	return l, nil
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
