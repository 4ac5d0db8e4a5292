package statuspage

import (
	"cmp"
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
	// Balance is decimal, because a JavaScript number cannot hold it.
	Balance string `json:"balance"`
	Nonce   uint64 `json:"nonce"`
	// Payments are the newest ones, newest first. HistoryError says why they are missing.
	Payments     []*PaymentDetails `json:"payments"`
	HistoryError string            `json:"historyError,omitempty"`
}

// PaymentDetails says who has paid what to whom.
type PaymentDetails struct {
	Hash common.Hash `json:"hash"`
	// Timestamp is that of the payment's block, in Unix seconds, or 0 until the block is sealed.
	Timestamp uint64     `json:"timestamp"`
	Transfers []Transfer `json:"transfers"`
}

// Transfer has addresses with their checksums, and a decimal value.
type Transfer struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Value string `json:"value"`
}

// describePayment returns nil unless record has the payment.
func describePayment(record *chainview.PaymentRecord) *PaymentDetails {
	payment := cmp.Or(record.Payment, record.Unplaced)
	if payment == nil {
		return nil
	}
	details := &PaymentDetails{Hash: payment.Hash, Timestamp: record.BlockTime}
	for _, transfer := range payment.Transfers() {
		details.Transfers = append(details.Transfers,
			Transfer{From: transfer.From.Hex(), To: transfer.To.Hex(), Value: transfer.Value.Dec()})
	}
	return details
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
	account.Payments, err = listRecentPayments(ctx, backend, address, chain.Slot{Block: view.Final.Block + 1})
	if err != nil {
		account.HistoryError = err.Error()
	}
	return account, nil
}

func listRecentPayments(
	ctx context.Context, backend chainview.Backend, address common.Address, end chain.Slot,
) ([]*PaymentDetails, error) {
	start, err := backend.FindPageStart(ctx, address, end, recentPaymentCount)
	if err != nil {
		return nil, err
	}
	if *start == end {
		// The address has no retained payment. A listing from the genesis fails if it has pruned ones.
		start = new(chain.Slot)
	}
	records, err := backend.ListPayments(ctx, address, *start, recentPaymentCount)
	if err != nil {
		return nil, err
	}
	var payments []*PaymentDetails
	for _, record := range slices.Backward(records) {
		if record.Slot.Compare(end) < 0 {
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
		lastError = fmt.Errorf("%s: %w", node.Name, err)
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
