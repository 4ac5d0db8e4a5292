package jsonrpc

import (
	"fmt"
	"reflect"
	"unsafe"
)

// Limits bounds what clients can make one server hold. Every value must be positive.
// Payments and reads have separate budgets, so a flood of reads cannot use up that of payments.
type Limits struct {
	// MaxRequestBytes bounds one HTTP body or WebSocket message.
	MaxRequestBytes int `toml:"max_request_bytes"`
	// MaxBufferedRequestBytes bounds the sum of all unanswered requests of more than largeMessageBytes or largeBatchCalls.
	// The smaller ones have a second budget of that size, so that large requests cannot get them refused.
	// The parameters of subscriptions have a third.
	MaxBufferedRequestBytes int `toml:"max_buffered_request_bytes"`
	MaxBatchCalls           int `toml:"max_batch_calls"`
	MaxNestingDepth         int `toml:"max_nesting_depth"`
	// MaxConnections applies to HTTP and to WebSocket connections separately.
	MaxConnections     int `toml:"max_connections"`
	MaxWaitingPayments int `toml:"max_waiting_payments"`
	MaxWaitingReads    int `toml:"max_waiting_reads"`
	// MaxBufferedResponseBytes bounds the memory of all unsent responses and notifications. Above it a large result is
	// refused, a WebSocket that has a backlog is read no further, and a notification closes it.
	MaxBufferedResponseBytes int `toml:"max_buffered_response_bytes"`
	// MaxConnectionQueueBytes bounds the unsent bytes of one WebSocket. Above it the server reads no
	// further request from the connection, and a notification closes it.
	MaxConnectionQueueBytes    int `toml:"max_connection_queue_bytes"`
	MaxSubscriptions           int `toml:"max_subscriptions"`
	MaxConnectionSubscriptions int `toml:"max_connection_subscriptions"`
	// A client is an IPv4 address or an IPv6 /64 network. Its burst is one second of its rate.
	MaxClientPaymentsPerSecond int `toml:"max_client_payments_per_second"`
	MaxClientReadsPerSecond    int `toml:"max_client_reads_per_second"`
	MaxClientWebSockets        int `toml:"max_client_websockets"`
	// TimeoutSeconds bounds the reading of one request and a write that makes no progress.
	TimeoutSeconds int `toml:"timeout_seconds"`
	// IdleTimeoutSeconds bounds the time between two requests of an HTTP connection. A balancer must close the connection
	// first, or a request can meet the node's close. The default exceeds the idle timeouts of common balancers.
	IdleTimeoutSeconds int `toml:"idle_timeout_seconds"`
	// MaxHeaderBytes bounds the request line and the headers. Each HTTP connection has a buffer of that size.
	MaxHeaderBytes int `toml:"max_header_bytes"`
}

// DefaultLimits returns limits that are well above real use.
func DefaultLimits() Limits {
	return Limits{
		MaxRequestBytes: 64 << 20, MaxBufferedRequestBytes: 512 << 20,
		MaxBatchCalls: 1000, MaxNestingDepth: 32, MaxConnections: 50_000,
		MaxWaitingPayments: 200_000, MaxWaitingReads: 50_000,
		MaxBufferedResponseBytes: 512 << 20, MaxConnectionQueueBytes: 64 << 20,
		MaxSubscriptions: 300_000, MaxConnectionSubscriptions: 10_000,
		MaxClientPaymentsPerSecond: 500_000, MaxClientReadsPerSecond: 250_000, MaxClientWebSockets: 25_000,
		TimeoutSeconds: 30, IdleTimeoutSeconds: 4200, MaxHeaderBytes: 64 << 10,
	}
}

// Validate returns an error that names the first limit that is not positive.
func (l Limits) Validate() error {
	for field, value := range reflect.ValueOf(l).Fields() {
		if value.Int() <= 0 {
			return fmt.Errorf("limit %s is %d, expected a positive number", field.Tag.Get("toml"), value.Int())
		}
	}
	return nil
}

const (
	// freeMessageBytes is the size up to which only the limits of waiting calls bound a request.
	freeMessageBytes = 1024
	// largeMessageBytes is the size above which a request or a result counts against Server.requestBytes or Server.responseBytes.
	largeMessageBytes = 16 << 10
	// A batch counts batchCallBytes per call, as a large request if it has more than largeBatchCalls. That
	// covers the call's state and an error or a result of up to batchResultBytes, such as a receipt.
	largeBatchCalls  = 32
	batchResultBytes = 1280
	batchCallBytes   = batchResultBytes + callBytes
	callBytes        = int(unsafe.Sizeof(Call{}))
	// stockBatchCalls is the size of ethers' largest batch. One up to that size is refused call by call, because
	// ethers reuses the answer to its eth_blockNumber for later sends.
	stockBatchCalls = 100
	// crowdedQueueBytes replaces MaxConnectionQueueBytes for requests while the response budget, or a share of it, is used up.
	crowdedQueueBytes = 64 << 10
	maxTrackedClients = 65_536
	ipv6ClientBits    = 64
)

// class selects the budgets that a call counts against.
type class uint8

const (
	classRead class = iota
	classPayment
	classCount
)
