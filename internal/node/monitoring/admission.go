package monitoring

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	admissionPollPeriod = time.Second
	// minRefusingPollCount keeps a leader that is about to hand over from failing the check of every gateway.
	minRefusingPollCount = 2
)

// admissionObserver knows whether the leader refuses all payments. A view stays fresh meanwhile, because blocks go on.
type admissionObserver struct {
	// refusingPollCount counts the consecutive polls with a reason. Only observe uses it.
	refusingPollCount int
	refusal           atomic.Pointer[error]
}

func (o *admissionObserver) observe(leader wire.NodeID, reason string) {
	if reason == "" {
		o.refusingPollCount = 0
		o.refusal.Store(nil)
		return
	}
	o.refusingPollCount++
	if o.refusingPollCount >= minRefusingPollCount {
		o.refusal.Store(new(fmt.Errorf("the leader, %s, refuses all payments: %s", leader, reason)))
	}
}

// GetRefusalReason returns why this node, if it is a producer, refuses every payment in its turns, or "".
func (m *Monitor) GetRefusalReason() string {
	if status := m.Producer.Load(); status != nil {
		return status.RefusalReason
	}
	return ""
}

// WatchAdmission polls the leader's GetRefusalReason with fetchReason, until ctx ends.
func (m *Monitor) WatchAdmission(ctx context.Context, fetchReason func(context.Context, wire.NodeID) string) {
	for ctxtime.Sleep(ctx, admissionPollPeriod) == nil {
		status := m.Gateway.Load()
		if status == nil || status.Leader == wire.NoProducer {
			continue
		}
		leader := wire.Producer(status.Leader)
		if leader == m.options.Node {
			m.admission.observe(leader, m.GetRefusalReason())
		} else {
			m.admission.observe(leader, fetchReason(ctx, leader))
		}
	}
}

// CheckAdmission returns an error while WatchAdmission finds that the leader refuses all payments.
func (m *Monitor) CheckAdmission() error {
	if refusal := m.admission.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}
