// Package knownbug marks a test as expected to fail because of a bug in the README's known issues, or a limit of the
// fault model in docs/guarantees.md.
package knownbug

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure runs check, which returns an error that describes the bug while it exists, and fails the test once check returns nil.
// A failure of the setup must fail the test itself, so that it is not taken for the bug.
func ExpectFailure(t Reporter, bugID string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure, known issue %s: %v", bugID, err)
		return
	}
	t.Errorf("known issue %s did not occur: make this a regular test, and remove the issue from the docs", bugID)
}
