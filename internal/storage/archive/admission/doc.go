// Package admission bounds the concurrency, the queue and the CPU share of one kind of request.
//
// A request waits in a bounded queue for a slot, or fails with chainview.ErrUnavailable. A released slot stays idle
// in proportion to the time that it worked, which enforces the duty cycle.
package admission
