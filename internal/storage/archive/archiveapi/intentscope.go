package archiveapi

import (
	"crypto/rand"
	"errors"
	"net/http"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// intentScopeHeader is set on a request with a restricted chainview.IntentScope. It has the word of
// restrictedScopeText, and then the senders in hex, with spaces between them. Earlier releases ignore it.
const (
	intentScopeHeader   = "Zanzibar-Intent-Scope"
	restrictedScopeText = "only"
)

// SetIntentScope adds scope to the header of a request.
func SetIntentScope(header http.Header, scope chainview.IntentScope) {
	if !scope.IsRestricted {
		return
	}
	words := []string{restrictedScopeText}
	for _, sender := range scope.Senders {
		words = append(words, common.Bytes2Hex(sender[:]))
	}
	header.Set(intentScopeHeader, strings.Join(words, " "))
}

// ParseIntentScope is the inverse of SetIntentScope.
func ParseIntentScope(header http.Header) (scope chainview.IntentScope) {
	senders, isRestricted := strings.CutPrefix(header.Get(intentScopeHeader), restrictedScopeText)
	scope.IsRestricted = isRestricted
	for sender := range strings.FieldsSeq(senders) {
		scope.Senders = append(scope.Senders, common.HexToAddress(sender))
	}
	return scope
}

// FindPaymentInScope is Lookups.FindLocalPayment, with the answer for an absent hash if key is an intent ID outside
// scope. That answer may be an error, for blocks without an index.
func FindPaymentInScope(
	source Lookups, key common.Hash, through uint64, scope chainview.IntentScope,
) (*PaymentLocation, error) {
	location, err := source.FindLocalPayment(key, through)
	isHidden := location != nil && scope.Hides(key, location.Payment)
	if match, isPruned := errors.AsType[*chainview.PrunedMatchError](err); isPruned && scope.IsRestricted {
		var indexError error
		isHidden, indexError = source.IsForeignIntent(key, match.Slot.Block, scope.Senders)
		if indexError != nil {
			return nil, indexError
		}
	}
	if !isHidden {
		return location, err
	}
	var absent common.Hash
	_, _ = rand.Read(absent[:]) // It never fails.
	return source.FindLocalPayment(absent, through)
}
