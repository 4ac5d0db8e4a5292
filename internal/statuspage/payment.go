package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chainview"
)

const (
	nodePaymentPath = "/status/node/payments/"
	// lookupTimeout bounds the wait for one node, and maxLookupNodeCount the nodes that one lookup asks.
	lookupTimeout      = 3 * time.Second
	maxLookupNodeCount = 3
)

// Payment is the answer to a lookup.
type Payment struct {
	// Node is the node that answered.
	Node   string           `json:"node"`
	Status chainview.Status `json:"status"`
	// Slot is nil unless the chain holds the payment.
	Slot   *Slot  `json:"slot,omitempty"`
	Voided []Slot `json:"voided,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// Slot is chain.Slot with JSON names.
type Slot struct {
	Block uint64 `json:"block"`
	Index uint32 `json:"index"`
}

type failure struct {
	Error string `json:"error"`
}

func (s *server) newPaymentHandler(find func(context.Context, common.Hash) (*Payment, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var hash common.Hash
		if text := request.PathValue("hash"); hash.UnmarshalText([]byte(text)) != nil {
			s.writeJSON(writer, request, http.StatusBadRequest, failure{fmt.Sprintf("the hash is %.80q, expected 0x and 64 hexadecimal digits", text)})
		} else if payment, err := find(request.Context(), hash); err != nil {
			s.writeJSON(writer, request, http.StatusServiceUnavailable, failure{err.Error()})
		} else {
			s.writeJSON(writer, request, http.StatusOK, payment)
		}
	}
}

func (s *server) findLocalPayment(ctx context.Context, hash common.Hash) (*Payment, error) {
	record, err := s.GetPayment(ctx, hash)
	if err != nil {
		return nil, err
	}
	payment := &Payment{Node: s.Node.String(), Status: record.Status, Reason: record.Reason}
	if record.Payment != nil {
		payment.Slot = new(Slot(record.Slot))
	}
	for _, slot := range record.Voided {
		payment.Voided = append(payment.Voided, Slot(slot))
	}
	return payment, nil
}

// findPayment asks the nodes with the freshest views, gateways before producers.
func (s *server) findPayment(ctx context.Context, hash common.Hash) (*Payment, error) {
	cluster := s.getCluster()
	candidates := slices.DeleteFunc(slices.Concat(cluster.Gateways, cluster.Producers), func(node *Node) bool {
		return node.Report == nil || node.Report.Gateway == nil
	})
	rankFreshness := func(node *Node) int {
		view := node.Report.Gateway
		return slices.Index([]bool{view.IsPreconfirming, view.IsProvisionalFresh, node.Report.Producer != nil, true}, true)
	}
	slices.SortStableFunc(candidates, func(first, second *Node) int { return rankFreshness(first) - rankFreshness(second) })
	var failures []string
	for _, node := range candidates[:min(len(candidates), maxLookupNodeCount)] {
		payment, err := s.askForPayment(ctx, node, hash)
		if err == nil {
			return payment, nil
		}
		failures = append(failures, fmt.Sprintf("%s: %v", node.Name, err))
	}
	if failures == nil {
		return nil, errors.New("no gateway or producer is reachable")
	}
	return nil, errors.New(strings.Join(failures, "; "))
}

func (s *server) askForPayment(ctx context.Context, node *Node, hash common.Hash) (*Payment, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if node.Name == s.Node.String() {
		return s.findLocalPayment(ctx, hash)
	}
	payment := new(Payment)
	return payment, fetchJSON(ctx, node.URL+nodePaymentPath+hash.Hex(), payment)
}
