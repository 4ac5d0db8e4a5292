package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	nodeAddressPath    = "/status/node/addresses/"
	recentPaymentCount = 10
	// maxAddressNodeCount bounds the nodes that one lookup asks in turn, so that it ends before the page gives up.
	maxAddressNodeCount = 2
)

// Account is the answer to the lookup of an address, as of one final block.
type Account struct {
	// Node is the node that answered.
	Node        string `json:"node"`
	FinalHeight uint64 `json:"finalHeight"`
	// Balance is that of the native asset. It is decimal, because a JavaScript number cannot hold it.
	Balance string `json:"balance"`
	// AssetBalances holds the first maxAssetBalanceCount of the AssetBalanceCount other balances that are not 0.
	AssetBalances     []AssetBalance `json:"assetBalances,omitempty"`
	AssetBalanceCount int            `json:"assetBalanceCount"`
	Nonce             uint64         `json:"nonce"`
	IsFrozen          bool           `json:"isFrozen"`
	// Payments are the newest ones, newest first. HistoryError says why they are missing.
	Payments         []*PaymentDetails `json:"payments"`
	HistoryError     string            `json:"historyError,omitempty"`
	HasOlderPayments bool              `json:"hasOlderPayments"`
	Assets           Assets            `json:"assets"`
}

func (s *server) newAddressHandler(find func(context.Context, common.Address) (*Account, error)) http.HandlerFunc {
	return s.requireOperator(func(writer http.ResponseWriter, request *http.Request) {
		address, err := chain.ParseAddress(request.PathValue("address"))
		if err != nil {
			s.writeJSON(writer, request, http.StatusBadRequest, failure{err.Error()})
			return
		}
		account, err := find(request.Context(), address)
		if err != nil {
			s.writeLookupError(writer, request, err)
			return
		}
		s.writeJSON(writer, request, http.StatusOK, account)
	})
}

// findLocalAccount needs a view that a quorum has just vouched for, so that it shows no old balance as current.
func (s *server) findLocalAccount(ctx context.Context, address common.Address) (*Account, error) {
	backend, err := s.getLookupBackend()
	if err != nil {
		return nil, err
	}
	view, err := backend.WaitForView(ctx, chainview.Consistency{Barrier: true})
	if err != nil {
		return nil, err
	}
	state, err := backend.GetAccount(address, view.Final.Position())
	if err != nil {
		return nil, err
	}
	account := &Account{
		Node: s.Node.String(), FinalHeight: view.Final.Block, Balance: state.Balance.Dec(), Nonce: state.Nonce,
	}
	ledger := newLedgerReader(backend, view.GetFinalSchedule(s.Genesis), view.Final, view.Final)
	account.IsFrozen = ledger.isFrozen(address)
	account.AssetBalances, account.AssetBalanceCount = ledger.listAssetBalances(ctx, address)
	if ledger.err != nil {
		return nil, ledger.err
	}
	account.Payments, err = listRecentPayments(ctx, backend, address, chain.Slot{Block: view.Final.Block + 1})
	if err != nil {
		account.HistoryError = err.Error()
	}
	if len(account.Payments) > recentPaymentCount {
		account.Payments, account.HasOlderPayments = account.Payments[:recentPaymentCount], true
	}
	account.Assets = ledger.describeAssets(account.AssetBalances, account.Payments...)
	return account, nil
}

// listRecentPayments returns up to recentPaymentCount+1 payments. The last one shows that there are older ones.
func listRecentPayments(
	ctx context.Context, backend chainview.Backend, address common.Address, end chain.Slot,
) ([]*PaymentDetails, error) {
	start, err := backend.FindPageStart(ctx, address, end, recentPaymentCount+1)
	if err != nil {
		return nil, err
	}
	if *start == end {
		// The address has no retained payment. A listing from the genesis fails if it has pruned ones.
		start = new(chain.Slot)
	}
	records, err := backend.ListPayments(ctx, address, *start, recentPaymentCount+1)
	if err != nil {
		return nil, err
	}
	var payments []*PaymentDetails
	for _, record := range slices.Backward(records) {
		if record.Slot.Compare(end) < 0 && record.Payment.IsListedUnder(address) {
			payments = append(payments, describePayment(&record))
		}
	}
	return payments, nil
}

// findAccount asks the nodes with the freshest views in turn.
func (s *server) findAccount(ctx context.Context, address common.Address) (*Account, error) {
	nodes := s.getCluster().listLookupNodes()
	lastError := errors.New("no gateway with a ledger and no producer is reachable")
	for _, node := range nodes[:min(len(nodes), maxAddressNodeCount)] {
		account, err := s.askForAccount(ctx, node, address)
		if err == nil {
			return account, nil
		}
		if errors.Is(err, errUnauthorized) {
			lastError = err
		} else if !errors.Is(lastError, errUnauthorized) {
			lastError = fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return nil, lastError
}

func (s *server) askForAccount(ctx context.Context, node *Node, address common.Address) (*Account, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if node.Name == s.Node.String() {
		return s.findLocalAccount(ctx, address)
	}
	account := new(Account)
	return account, fetchJSON(ctx, node.URL+nodeAddressPath+address.Hex(), account)
}
