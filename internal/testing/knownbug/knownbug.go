// Package knownbug marks the tests that show a bug which is still open, and so are expected to fail.
//
// They are in files with the build tag "knownbugs", which "make test-known-bugs" runs. The known issues in
// README.md and docs/known-issues.md describe each bug. Once it is fixed, its tests lose the mark and the tag.
package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// unmarked is a variable of the environment. If it is set, marked tests fail as any other would.
//
// It is off by default, so that an open bug does not fail CI. Set it while fixing one, to get the test's own verdict and
// all of its output.
const unmarked = "SEAM_KNOWN_BUGS_FAIL"

// Fails reports whether an open bug is to fail a test that meets it.
func Fails() bool { return os.Getenv(unmarked) != "" }

// Shows runs the calling test in a process of its own, logs how that ended, and reports true. In that
// process it reports false, and the test goes on. Neither a failure nor a lucky pass fails the caller:
//
//	if knownbug.Shows(t, "F1") {
//		return
//	}
func Shows(t *testing.T, bug string) bool {
	t.Helper()
	if Fails() {
		return false
	}
	// Tests that hang must not use up their package's time between them, which would fail it.
	limit := 5 * time.Minute
	if deadline, ok := t.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout="+limit.String())
	test.WaitDelay = time.Second // for what it has started, which may keep its output open
	test.Env = append(os.Environ(), unmarked+"=1")
	out, err := test.CombinedOutput()
	switch {
	case test.ProcessState == nil:
		t.Fatal(err)
	case err == nil:
		t.Logf("%s did not show this time. If it is fixed, take the mark away.", bug)
	default:
		t.Logf("%s shows, as expected:\n%s", bug, excerpt(string(out)))
	}
	return true
}

// excerpt quotes the first lines of a test's output, so that no tool takes them for the caller's verdict.
func excerpt(out string) string {
	const most, width = 8, 300
	var quoted strings.Builder
	lines := strings.Split(strings.TrimSpace(out), "\n")
	for _, line := range lines[:min(len(lines), most)] {
		if !strings.Contains(line, "FAIL") {
			quoted.WriteString("> " + line[:min(len(line), width)] + "\n")
		}
	}
	return quoted.String()
}
