package walletapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// maxConfigChangeBytes bounds the JSON of a change, which takes about 1 KiB with three approvals.
const maxConfigChangeBytes = 16 << 10

// getSchedule returns the configuration of the chain of record, which is right for all blocks up to its own.
// A final record may come from a peer's history, so the view's tail need not be its chain, and it may lie so far ahead that a change in between applies to it.
func (a *api) getSchedule(record *chainview.PaymentRecord) (chain.Schedule, error) {
	view := a.getHeldView()
	schedule, knownBlock := view.GetSchedule(a.genesis), view.Head().Block
	if record.Status == chainview.StatusFinal {
		schedule, knownBlock = view.GetFinalSchedule(a.genesis), view.Final.Block
	}
	if record.Slot.Block >= knownBlock+chain.MinNoticeBlockCount {
		return chain.Schedule{}, fmt.Errorf("%w: the answer depends on block %d, and this node is at block %d", chainview.ErrUnavailable, record.Slot.Block, knownBlock)
	}
	return schedule, nil
}

func (a *api) getBaseFee(record *chainview.PaymentRecord) (uint64, error) {
	schedule, err := a.getSchedule(record)
	if err != nil {
		return 0, err
	}
	return schedule.GetBaseFee(record.Slot.Block), nil
}

// requireLoadedState refuses a call that would answer from the genesis while the node loads its state.
func (a *api) requireLoadedState(handler jsonrpc.Handler) jsonrpc.Handler {
	return func(call *jsonrpc.Call) ([]byte, error) {
		if a.getHeldView().IsPlaceholder {
			return nil, jsonrpc.Errorf(jsonrpc.CodeUnavailable, "%v: this node is loading its state", chainview.ErrUnavailable)
		}
		return handler(call)
	}
}

// checkFeeCap refuses a payment that no block could ever hold. Any other is left to the leader, because it may be
// the duplicate of one from before a raise.
func (a *api) checkFeeCap(payment *chain.Payment) error {
	if payment.FeeCap >= a.genesis.BaseFee {
		return nil
	}
	view := a.getHeldView()
	schedule := view.GetSchedule(a.genesis)
	if least, _ := schedule.GetBaseFeeRange(0); payment.FeeCap >= least || !a.backend.GetFreshness().Final {
		return nil
	}
	return &jsonrpc.Error{Code: jsonrpc.CodeInvalidInput, Message: chain.NewFeeCapError(payment.FeeCap, schedule.GetBaseFee(view.Head().Block)).Error()}
}

// parsePayment refuses a gas limit only if no block has permitted it, so that a resend gets its original outcome.
// A stale view may lack a raise, and refuses none. The payment may lack its Hash.
func (a *api) parsePayment(raw []byte) (*chain.Payment, error) {
	payment, err := chain.ParseNewPayment(a.genesis, a.genesis.BlockGasLimit, raw)
	if !errors.Is(err, chain.ErrGasLimit) {
		return payment, err
	}
	var gasLimit uint64 = math.MaxUint64
	if a.backend.GetFreshness().Final {
		gasLimit = a.getHeldView().GetSchedule(a.genesis).GetGreatestBlockGasLimit()
	}
	return chain.ParseNewPayment(a.genesis, gasLimit, raw)
}

func (a *api) getGasPrice(*jsonrpc.Call) ([]byte, error) {
	return appendQuantity(nil, "", a.getFeeQuote().greatest), nil
}

func (a *api) getPriorityFee(*jsonrpc.Call) ([]byte, error) {
	return appendQuantity(nil, "", a.getFeeQuote().drawTip()), nil
}

func (a *api) getCoinbase(*jsonrpc.Call) ([]byte, error) {
	view := a.getHeldView()
	account := view.GetSchedule(a.genesis).GetFeeAccount(view.Final.Block)
	return appendData(nil, "", account[:]), nil
}

// getConfigChanges returns the final changes, from a view that holds every change that any node has reported as final.
// With a block number, any view in which that block is final suffices, so its proofs can be checked without a quorum.
func (a *api) getConfigChanges(call *jsonrpc.Call) ([]byte, error) {
	var value gjson.Result
	if err := call.ParseParams(0, &value); err != nil {
		return nil, err
	}
	blockNumber := uint64(chain.NewestBlock)
	var err error
	if value.Type != gjson.Null {
		blockNumber, err = hexutil.DecodeUint64(value.Str)
		if err != nil {
			return nil, newParamError("blockNumber", "a quantity in hex")
		}
	}
	view, _ := a.backend.GetView()
	if view == nil || view.Final.Block < blockNumber {
		view, err = a.backend.WaitForView(newRequest(call), chainview.Consistency{Barrier: true})
		if err != nil {
			return nil, err
		}
	}
	changes := view.GetFinalSchedule(a.genesis).Changes
	if len(changes) == 0 {
		return []byte("[]"), nil
	}
	return marshalInComputeSlot(call, changes)
}

// submitConfigChange passes an approved change to the producers once, and says how far it has come. The caller repeats it until it is final.
func (a *api) submitConfigChange(call *jsonrpc.Call) ([]byte, error) {
	var value gjson.Result
	if err := call.ParseParams(1, &value); err != nil {
		return nil, err
	}
	if len(value.Raw) > maxConfigChangeBytes {
		return nil, newParamError("change", fmt.Sprintf("at most %d bytes, got %d", maxConfigChangeBytes, len(value.Raw)))
	}
	change := new(chain.ConfigChange)
	decoder := json.NewDecoder(strings.NewReader(value.Raw))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(change); err != nil {
		return nil, newParamError("change", fmt.Sprintf("a configuration change: %.200v", err))
	}
	view, err := a.backend.WaitForView(newRequest(call), chainview.Consistency{Barrier: true})
	if err != nil {
		return nil, err
	}
	if err := call.AcquireComputeSlot(); err != nil {
		return nil, err
	}
	result := struct {
		Hash        common.Hash    `json:"hash"`
		IsFinal     bool           `json:"final"`
		FinalHeight hexutil.Uint64 `json:"finalHeight"`
	}{Hash: change.ComputeHash(), FinalHeight: hexutil.Uint64(view.Final.Block)}
	result.IsFinal = view.GetFinalSchedule(a.genesis).Contains(result.Hash)
	if schedule := view.GetSchedule(a.genesis); !schedule.Contains(result.Hash) {
		_, err := schedule.Extend(change)
		if err = cmp.Or(err, schedule.CheckRecord(change, view.Final.Block+1),
			change.GetRequiredVersion().CheckSupport(uint64(change.Height))); err != nil {
			return nil, &jsonrpc.Error{Code: jsonrpc.CodeInvalidInput, Message: err.Error()}
		}
		call.ReleaseComputeSlot()
		a.backend.ProposeConfigChange(change)
	}
	return json.Marshal(result)
}
