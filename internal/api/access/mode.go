package access

import "fmt"

// Mode is the value of read_access.
type Mode string

// The modes.
const (
	// ModePrivate applies the rules.
	ModePrivate Mode = "private"
	// ModePublic lets every caller read everything.
	ModePublic Mode = "public"
)

// Validate explains the choice unless m is one of the modes.
func (m Mode) Validate() error {
	const choice = `"private", where balances and payments need a token, or "public", where anyone may read them`
	switch m {
	case ModePrivate, ModePublic:
		return nil
	case "":
		return fmt.Errorf(`field read_access is missing: choose %s; "zanzibar init set-access" sets it`, choice)
	}
	return fmt.Errorf("field read_access is %q, expected %s", m, choice)
}
