package statuspage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	nodePaymentPath = "/status/node/payments/"
	// lookupTimeout bounds the wait for one node, and maxLookupGatewayCount the gateways that one lookup asks.
	lookupTimeout         = 3 * time.Second
	maxLookupGatewayCount = 16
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
	// Details is nil unless the node holds the payment.
	Details *PaymentDetails `json:"details,omitempty"`
	Assets  Assets          `json:"assets,omitzero"`
	// FinalHeight and HasQuorum describe the node's view, as in chainview.PaymentRecord.
	FinalHeight uint64 `json:"finalHeight"`
	HasQuorum   bool   `json:"hasQuorum"`
}

// isConclusive reports whether no other node can know more. A quorum does not know what only a solo producer holds.
func (p *Payment) isConclusive() bool {
	return p.HasQuorum && p.Status != chainview.StatusUnknown || p.Status == chainview.StatusFinal || p.Status == chainview.StatusRejected
}

// toStatus returns the fields that client.MergeStatus compares.
func (p *Payment) toStatus() *client.PaymentStatus {
	return &client.PaymentStatus{Status: client.Status(p.Status), FinalHeight: p.FinalHeight, HasQuorum: p.HasQuorum}
}

// mergePayments returns the better informed of two answers. known may be nil.
func mergePayments(known, next *Payment) *Payment {
	if status := next.toStatus(); known == nil || client.MergeStatus(known.toStatus(), status) == status {
		return next
	}
	return known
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
	return s.requireOperator(func(writer http.ResponseWriter, request *http.Request) {
		var hash common.Hash
		if text := request.PathValue("hash"); hash.UnmarshalText([]byte(text)) != nil {
			s.writeJSON(writer, request, http.StatusBadRequest, failure{fmt.Sprintf("the hash is %.80q, expected 0x and 64 hexadecimal digits", text)})
		} else if payment, err := find(request.Context(), hash); err != nil {
			s.writeLookupError(writer, request, err)
		} else {
			s.writeJSON(writer, request, http.StatusOK, payment)
		}
	})
}

func (s *server) findLocalPayment(ctx context.Context, hash common.Hash) (*Payment, error) {
	backend, err := s.getLookupBackend()
	if err != nil {
		return nil, err
	}
	record, err := backend.GetPayment(ctx, hash)
	if err != nil {
		return nil, err
	}
	payment := &Payment{Node: s.Node.String(), Status: record.Status, Reason: record.Reason, FinalHeight: record.FinalHeight, HasQuorum: record.HasQuorum}
	payment.Details = describePayment(&record)
	if payment.Details != nil {
		view, _ := backend.GetView()
		ledger := newLedgerReader(backend, view.GetSchedule(s.Genesis), view.Head(), view.Sealed())
		payment.Assets = ledger.describeAssets(nil, payment.Details)
	}
	if record.Payment != nil {
		payment.Slot = new(Slot(record.Slot))
	}
	for _, slot := range record.Voided {
		payment.Voided = append(payment.Voided, Slot(slot))
	}
	return payment, nil
}

// listLookupNodes returns the nodes with a ledger, with the freshest views first, and gateways before producers.
func (c *Cluster) listLookupNodes() []*Node {
	sortByFreshness := func(nodes []*Node) []*Node {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool {
			return node.getView() == nil || node.getView().IsLight
		})
		slices.SortStableFunc(nodes, func(first, second *Node) int { return cmp.Compare(second.getService(), first.getService()) })
		return nodes
	}
	gateways := sortByFreshness(c.Gateways)
	return sortByFreshness(slices.Concat(gateways[:min(len(gateways), maxLookupGatewayCount)], c.Producers))
}

// findPayment asks the node with the freshest view. Unless that answer is conclusive, it asks the others at once,
// because a node that is cut off may hold a final block that the freshest one lacks. It fails rather than report
// that a payment is unknown or only accepted without a quorum.
func (s *server) findPayment(ctx context.Context, hash common.Hash) (*Payment, error) {
	nodes := s.getCluster().listLookupNodes()
	if len(nodes) == 0 {
		return nil, errors.New("no gateway with a ledger and no producer is reachable")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		payment *Payment
		err     error
	}
	var merged *Payment
	var firstError, tokenError error
	answers := make(chan answer, len(nodes))
	for _, round := range [][]*Node{nodes[:1], nodes[1:]} {
		for _, node := range round {
			go func() {
				payment, err := s.askForPayment(ctx, node, hash)
				if err != nil && !errors.Is(err, errUnauthorized) {
					err = fmt.Errorf("%s: %w", node.Name, err)
				}
				answers <- answer{payment, err}
			}()
		}
		for range round {
			next := <-answers
			if errors.Is(next.err, errUnauthorized) {
				tokenError = next.err
			} else if next.err != nil {
				firstError = cmp.Or(firstError, next.err)
			} else if merged = mergePayments(merged, next.payment); merged.isConclusive() {
				return merged, nil
			}
		}
	}
	switch {
	case merged == nil && tokenError != nil:
		return nil, tokenError
	case merged == nil:
		return nil, fmt.Errorf("%d nodes were asked and none could answer; %w", len(nodes), firstError)
	case !merged.HasQuorum && (merged.Status == chainview.StatusUnknown || merged.Status == chainview.StatusAccepted):
		return nil, fmt.Errorf("the payment is not final up to block %d, but %s has no quorum, and producers out of reach may have made it final later",
			merged.FinalHeight, merged.Node)
	default:
		return merged, nil
	}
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
