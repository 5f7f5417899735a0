// Package known marks tests that show a bug which is still open. They run like any other.
package known

import (
	"fmt"
	"os"
	"regexp"
	"testing"
)

// Expect ends a test with the one failure that is expected of it, which is nil if the product was right.
// The issue is the bug's id in the README's known issues, given as a literal, and want is a pattern for the failure.
//
// A failure that fits skips the test, and any other fails it. Make the test's other checks first.
// The outcome is noted in the file that KNOWN_FAILURES_LOG names, so that CI can say when the test has begun to pass.
func Expect(t testing.TB, issue, want string, failure error) {
	t.Helper()
	switch {
	case failure == nil:
		Note(t, "passed, though known issue %s expects it to fail", issue)
	case regexp.MustCompile(want).MatchString(failure.Error()):
		Note(t, "failed as known issue %s expects", issue)
		t.Skipf("known issue %s: %v", issue, failure)
	default:
		t.Fatalf("known issue %s expects %q, but the failure is: %v", issue, want, failure)
	}
}

// Note adds a line about the test to the file that KNOWN_FAILURES_LOG names, if any.
func Note(t testing.TB, format string, args ...any) {
	t.Helper()
	path := os.Getenv("KNOWN_FAILURES_LOG")
	if path == "" {
		return
	}
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	if _, err := fmt.Fprintf(log, "%s: %s\n", t.Name(), fmt.Sprintf(format, args...)); err != nil {
		t.Fatal(err)
	}
}
