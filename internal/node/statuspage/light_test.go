package statuspage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// voidedPaymentBackend has one final payment that has lost voidedSlot. A light gateway has skipped its notice.
type voidedPaymentBackend struct {
	chainview.Backend
	isLight bool
}

var voidedSlot = chain.Slot{Block: 3, Index: 5}

func (b voidedPaymentBackend) GetPayment(context.Context, common.Hash) (chainview.PaymentRecord, error) {
	record := chainview.PaymentRecord{Status: chainview.StatusFinal, HasQuorum: true}
	if !b.isLight {
		record.Voided = []chain.Slot{voidedSlot}
	}
	return record, nil
}

func (b voidedPaymentBackend) GetAccount(common.Address, chain.Position) (chainview.Account, error) {
	if b.isLight {
		return chainview.Account{}, chainview.ErrPruned
	}
	return chainview.Account{Nonce: 1}, nil
}

func (voidedPaymentBackend) GetRecord(effects.Key, chain.Position) (effects.Record, error) {
	return effects.Record{}, nil
}

func (voidedPaymentBackend) FindPageStart(context.Context, common.Address, chain.Slot, int) (*chain.Slot, error) {
	return nil, chainview.ErrPruned
}

func TestLookupsSkipLightGateways(t *testing.T) {
	const lightCount = maxAddressNodeCount
	network, endpoints := chainfixture.NewNetwork(1), map[string]string{}
	branch := network.NewBranch()
	branch.Seal()
	var servers []*httptest.Server
	for index := range uint16(lightCount + 1) {
		id, isLight, mux := wire.Gateway(index), index < lightCount, http.NewServeMux()
		backend := voidedPaymentBackend{chainfixture.NewBackend(branch), isLight}
		Register(mux, Options{
			Node: id, Genesis: network.Genesis, Endpoints: endpoints, IsLight: isLight,
			BuildReport: func() *monitoring.Report {
				view := &monitoring.GatewayReport{IsFinalFresh: true, IsLight: isLight}
				return &monitoring.Report{Name: id.String(), Gateway: view}
			},
			GetBackend: func() (chainview.Backend, error) { return backend, nil },
		})
		server := httptest.NewUnstartedServer(mux)
		endpoints[id.String()], servers = server.Listener.Addr().String(), append(servers, server)
	}
	for _, server := range servers {
		server.Start()
		defer server.Close()
	}
	fetch := func(path string, target any) error { return fetchJSON(t.Context(), servers[0].URL+path, target) }
	hash, address := common.Hash{1}.Hex(), common.Address{1}.Hex()

	var payment Payment
	assert.NoError(t, fetch("/status/cluster/payments/"+hash, &payment))
	assert.Equal(t, []Slot{Slot(voidedSlot)}, payment.Voided)
	var account Account
	assert.NoError(t, fetch("/status/cluster/addresses/"+address, &account))
	assert.Equal(t, wire.Gateway(lightCount).String(), account.Node)

	// A node of an earlier release asks light gateways too.
	assert.ErrorContains(t, fetch(nodePaymentPath+hash, &payment), "gateway-0 is a light gateway")
	assert.ErrorContains(t, fetch(nodeAddressPath+address, &account), "gateway-0 is a light gateway")
}
