package chainview

import (
	"context"
	"errors"
	"time"
)

// ErrWouldWait is the error of a Backend method that would have to wait longer than its Request permits.
var ErrWouldWait = errors.New("the read would have to wait")

// WaitLimit says what a Backend method may wait for.
type WaitLimit uint8

// The limits.
const (
	// WaitUnlimited permits every wait, and calls to a producer.
	WaitUnlimited WaitLimit = iota
	// WaitForProbe permits a wait for a view that ends a few round trips after the request's arrival.
	WaitForProbe
	// WaitNever permits only what the node can answer at once.
	WaitNever
)

// Detail says what Backend.GetPayment must establish about a payment that the view lacks.
type Detail uint8

// The details.
const (
	// DetailStatus needs the evidence for its status.
	DetailStatus Detail = iota
	// DetailPosition asks no producer and waits for no quorum. StatusUnknown then means only that no block of the view holds the payment.
	DetailPosition
	// DetailContent is DetailStatus, but ends once PaymentRecord.Unplaced is found.
	DetailContent
	// DetailProof is DetailStatus, but needs no barrier for a payment that a fresh view holds as preconfirmed, unless
	// its block is due. That is the evidence on which a send is answered.
	DetailProof
)

// Request is the context of a client's call. A Backend treats any other context as a request that has just
// arrived, with WaitUnlimited.
type Request struct {
	context.Context
	// ArrivalTime is after the client sent the call. One probe after it meets every barrier of the call.
	ArrivalTime time.Time
	// ConnectionID identifies the client, which gets a fair share of the lookups at the producers. It is 0 for the node itself.
	ConnectionID uint64
	WaitLimit    WaitLimit
	Detail       Detail
	IntentScope  IntentScope
}

// GetRequest returns the request that ctx is, or the default one.
func GetRequest(ctx context.Context) Request {
	if request, isRequest := ctx.(*Request); isRequest {
		return *request
	}
	return Request{Context: ctx, ArrivalTime: time.Now()}
}
