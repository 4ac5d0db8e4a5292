package statuspage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// lookupAnswer is a backend that has only GetPayment.
type lookupAnswer struct {
	chainview.Backend
	record chainview.PaymentRecord
	err    error
}

func (a lookupAnswer) GetPayment(context.Context, common.Hash) (chainview.PaymentRecord, error) {
	return a.record, a.err
}

// lookUpAmong asks a solo producer, which has the freshest view, and stale gateways.
func lookUpAmong(t *testing.T, producerAnswer lookupAnswer, gatewayAnswers ...lookupAnswer) (*Payment, error) {
	endpoints := map[string]string{}
	var servers []*httptest.Server
	for index, answer := range append(gatewayAnswers, producerAnswer) {
		id, view := wire.Gateway(uint16(index)), &monitoring.GatewayReport{}
		if index == len(gatewayAnswers) {
			id, view.IsProvisionalFresh = wire.Producer(0), true
		}
		view.IsFinalFresh = answer.record.HasQuorum
		mux := http.NewServeMux()
		Register(mux, Options{
			Node: id, Genesis: chainfixture.NewNetwork(1).Genesis, Endpoints: endpoints,
			BuildReport: func() *monitoring.Report { return &monitoring.Report{Name: id.String(), Gateway: new(*view)} },
			GetBackend:  func() (chainview.Backend, error) { return answer, nil },
		})
		server := httptest.NewUnstartedServer(mux)
		endpoints[id.String()], servers = server.Listener.Addr().String(), append(servers, server)
	}
	for _, server := range servers {
		server.Start()
		defer server.Close()
	}
	payment := new(Payment)
	return payment, fetchJSON(t.Context(), servers[0].URL+"/status/cluster/payments/"+common.Hash{1}.Hex(), payment)
}

func TestLookupWithoutAQuorumNeverDeniesAFinalPayment(t *testing.T) {
	newAnswer := func(status chainview.Status, hasQuorum bool) lookupAnswer {
		return lookupAnswer{record: chainview.PaymentRecord{Status: status, FinalHeight: 8, HasQuorum: hasQuorum}}
	}
	stale, final := lookupAnswer{err: chainview.ErrUnavailable}, newAnswer(chainview.StatusFinal, false)
	for _, status := range []chainview.Status{chainview.StatusUnknown, chainview.StatusAccepted, chainview.StatusVoid, chainview.StatusProvisional} {
		payment, err := lookUpAmong(t, newAnswer(status, false), stale, stale, stale, stale, final)
		assert.NoError(t, err)
		assert.Equal(t, &Payment{Node: "gateway-4", Status: chainview.StatusFinal, FinalHeight: 8}, payment, status)
	}

	_, err := lookUpAmong(t, newAnswer(chainview.StatusUnknown, false), stale)
	assert.ErrorContains(t, err, "not final up to block 8, but producer-0 has no quorum")
	_, err = lookUpAmong(t, lookupAnswer{err: chainview.ErrPaymentMaybePruned}, stale)
	assert.ErrorContains(t, err, "cannot tell whether the payment is final")
	// Anybody can make up a hash with the prefix of a pruned payment.
	_, err = lookUpAmong(t, lookupAnswer{err: chainview.ErrPaymentPruned}, stale)
	assert.ErrorContains(t, err, "its hash prefix matches")

	for expectedStatus, answer := range map[chainview.Status]lookupAnswer{
		chainview.StatusUnknown:     newAnswer(chainview.StatusUnknown, true),
		chainview.StatusProvisional: newAnswer(chainview.StatusProvisional, false),
		chainview.StatusFinal:       newAnswer(chainview.StatusFinal, false),
	} {
		payment, err := lookUpAmong(t, answer, stale)
		assert.NoError(t, err)
		assert.Equal(t, expectedStatus, payment.Status)
	}
}
