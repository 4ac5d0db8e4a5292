// Package invariant stops a process whose own state is inconsistent, before it votes, signs or finalizes on that state.
//
// An invariant must hold for every input. Code that finds a message wrong drops the message instead.
package invariant

import "fmt"

// Violation is the value with which Fail panics.
type Violation string

func (v Violation) Error() string { return "safety invariant violated: " + string(v) }

// Fail panics with a Violation. The caller tests the condition itself, so that arguments cost nothing while it holds.
func Fail(format string, arguments ...any) {
	panic(Violation(fmt.Sprintf(format, arguments...)))
}
