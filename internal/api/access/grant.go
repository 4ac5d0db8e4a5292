package access

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// The reasons why a token gives no rights.
var (
	ErrInvalidToken = errors.New("the token is invalid")
	ErrExpiredToken = errors.New("the token has expired")
	errRemovedKey   = errors.New("the token's key has been removed")
)

// Grant holds the rights of a verified token. It is immutable. A nil Grant is a caller without a token.
type Grant struct {
	isOperator bool
	addresses  []common.Address
	expiresAt  time.Time
	// key has verified the token. It is nil in Unrestricted.
	key *verificationKey
}

// Unrestricted is the grant of every caller of a public node. It never ends.
var Unrestricted = &Grant{isOperator: true}

// IsOperator reports whether the caller may read everything.
func (g *Grant) IsOperator() bool { return g != nil && g.isOperator }

// Covers reports whether the caller may read the account and the payments of address.
func (g *Grant) Covers(address common.Address) bool {
	return g != nil && (g.isOperator || slices.Contains(g.addresses, address))
}

// ListAddresses returns the addresses of an address token, which must not be modified, or else nil.
func (g *Grant) ListAddresses() []common.Address {
	if g == nil || g.isOperator {
		return nil
	}
	return g.addresses
}

// CheckValidity returns why the grant has ended at now, or nil.
func (g *Grant) CheckValidity(now time.Time) error {
	switch {
	case g == nil || g.key == nil:
		return nil
	case g.key.removed.Err() != nil:
		return errRemovedKey
	case !now.Before(g.expiresAt):
		return ErrExpiredToken
	}
	return nil
}

// AfterEnd calls handleEnd, on a goroutine of its own, when the token expires or its key is removed, unless ctx
// ends before that.
func (g *Grant) AfterEnd(ctx context.Context, handleEnd func(reason error)) {
	if g == nil || g.key == nil {
		return
	}
	validity, cancel := context.WithDeadlineCause(g.key.removed, g.expiresAt, ErrExpiredToken)
	stop := context.AfterFunc(validity, func() { handleEnd(context.Cause(validity)) })
	context.AfterFunc(ctx, func() {
		stop()
		cancel()
	})
}
