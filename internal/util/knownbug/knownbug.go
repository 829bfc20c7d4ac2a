// Package knownbug marks a test as expected to fail. The README's "Known issues" describes each such bug.
package knownbug

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure runs check, which returns an error if the bug bugName shows. It fails the test
// if the bug does not show, so a fix must turn the test into an ordinary one.
// A failure of the set-up is not the bug: check reports that to the test directly.
func ExpectFailure(t Reporter, bugName string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("known bug %s: %v", bugName, err)
		return
	}
	t.Errorf("known bug %s no longer shows: remove its expected failure and its known issue", bugName)
}
