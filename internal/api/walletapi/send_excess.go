package walletapi

import (
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxScreenedBytes bounds the payments that screenCalls decides. The backend decides the others after their parsing.
	maxScreenedBytes = 512
	// hashChunkLength payments are hashed together, in vector lanes.
	hashChunkLength = 32
)

// screening is the verdict of a chainview.NonceFilter on a call.
type screening uint8

const (
	screeningNone screening = iota
	screeningSelected
	screeningExcess
)

// excessCalls holds the calls of one connection that an overloaded node refuses without parsing their payments.
type excessCalls struct {
	api *api
	// payments has an element for each of calls. The first hashedCount have their hash, and the others are in unhashed.
	calls       []*jsonrpc.Call
	payments    []chainview.ExcessPayment
	hashedCount int
	unhashed    [hashChunkLength][]byte
	hashes      [hashChunkLength]common.Hash
	storage     [hashChunkLength][maxScreenedBytes]byte
}

var excessCallsPool = sync.Pool{New: func() any { return new(excessCalls) }}

// screenCalls takes over the calls that an overload excludes. It returns the screening of each call, or nil if there
// is no overload.
func (a *api) screenCalls(calls []*jsonrpc.Call) []screening {
	filter, isShedding := a.backend.GetNonceFilter()
	if !isShedding {
		return nil
	}
	screenings := make([]screening, len(calls))
	excess := excessCallsPool.Get().(*excessCalls)
	excess.api = a
	for index, call := range calls {
		screenings[index] = excess.screenCall(call, &filter)
	}
	if len(excess.calls) == 0 {
		excessCallsPool.Put(excess)
		return screenings
	}
	excess.computeHashes()
	a.backend.RefuseExcess(excess.payments, excess.finishCalls)
	return screenings
}

// hasExcessInResponse reports whether a call that shares the response of calls[0] is excess.
func hasExcessInResponse(calls []*jsonrpc.Call, screenings []screening) bool {
	for index := 0; index < len(calls) && calls[index].SharesResponse(calls[0]); index++ {
		if screenings[index] == screeningExcess {
			return true
		}
	}
	return false
}

func (e *excessCalls) screenCall(call *jsonrpc.Call, filter *chainview.NonceFilter) screening {
	digits, hasPrefix := strings.CutPrefix(call.GetFirstParam(), `"0x`)
	digits = strings.TrimSuffix(digits, `"`)
	if !hasPrefix || len(digits) > 2*maxScreenedBytes {
		return screeningNone
	}
	chunkIndex := len(e.payments) - e.hashedCount
	raw := e.storage[chunkIndex][:len(digits)/2]
	if !decodeDigits(raw, digits) {
		return screeningNone
	}
	nonce, hasNonce := chain.PeekNonce(raw)
	switch {
	case !hasNonce:
		return screeningNone
	case filter.TryAdmit(nonce):
		return screeningSelected
	}
	e.calls = append(e.calls, call)
	e.payments = append(e.payments, chainview.ExcessPayment{Nonce: nonce})
	e.unhashed[chunkIndex] = raw
	if chunkIndex+1 == hashChunkLength {
		e.computeHashes()
	}
	return screeningExcess
}

func (e *excessCalls) computeHashes() {
	payments := e.payments[e.hashedCount:]
	chain.ComputeKeccaks(e.unhashed[:len(payments)], e.hashes[:])
	for index := range payments {
		payments[index].Hash = e.hashes[index]
	}
	e.hashedCount = len(e.payments)
}

// finishCalls refuses the calls, but submits those whose payments the node knows.
func (e *excessCalls) finishCalls() {
	conn := e.calls[0].GetWebSocket()
	if conn != nil && conn.HoldWrites() {
		defer conn.ReleaseWrites()
	}
	e.submitKnown()
	for index, call := range e.calls {
		switch payment := &e.payments[index]; {
		case payment.IsKnown:
		case conn != nil:
			// Only a refusal over HTTP may need the hash.
			call.Finish(nil, &overloadRefusal)
		default:
			call.Finish(nil, convertSubmitError(chainview.ErrOverloaded, payment.Hash))
		}
	}
	clear(e.calls)
	e.calls, e.payments, e.hashedCount = e.calls[:0], e.payments[:0], 0
	excessCallsPool.Put(e)
}

func (e *excessCalls) submitKnown() {
	if !slices.ContainsFunc(e.payments, func(payment chainview.ExcessPayment) bool { return payment.IsKnown }) {
		return
	}
	screenings := make([]screening, len(e.calls))
	for index := range e.payments {
		if !e.payments[index].IsKnown {
			screenings[index] = screeningExcess
		}
	}
	// The payment handler has returned, so RefuseMalformed is not available.
	e.api.submitScreened(e.calls, screenings, func(call *jsonrpc.Call, err error) { call.Finish(nil, err) })
}
