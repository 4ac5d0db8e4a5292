package rule

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// reservedCode is the code of an address with functions: the EVM's INVALID, which wallets take for a contract.
const reservedCode = 0xfe

// Call answers eth_call: it returns the ABI-encoded output of one call by sender, which pays no fee. The output of a
// transfer is empty. An error wraps the reason for which the call would be refused. isReadable is as for DryRun.
func Call(
	state State, block Block, sender common.Address, call envelope.Call, isReadable func(common.Address) bool,
) ([]byte, error) {
	x := newQueryExecutor(state, block, sender, isReadable)
	if block.IsReserved(&call.To) {
		called, invoked, err := x.findFunction(&call)
		if err != nil {
			return nil, err
		}
		if called.isView {
			err = called.run(x, invoked)
			return x.output, err
		}
	}
	if err := x.executeCall(&call, effects.Span{}); err != nil {
		return nil, err
	}
	if err := x.getReadableError(isReadable); err != nil {
		return nil, err
	}
	return bytes.Clone(x.output), nil
}

// DryRun returns the effects that the calls of content would have, without memos. It ignores the signatures, the nonce,
// the validity window and the fee caps. It charges the fee to feePayer, unless that is nil. An error wraps the reason
// for which the payment would be refused. It reads nothing of an account of which isReadable is false, except its freeze,
// and takes the calls to fit the funds of such accounts. The logs of the effects are numbered from 0.
//
// For a payment of type 0 to 2, pass its one call and its access list: the gas is the same.
func DryRun(
	state State, block Block, content *envelope.Envelope, sender common.Address, feePayer *common.Address,
	isReadable func(common.Address) bool,
) (*effects.Effects, error) {
	x := newQueryExecutor(state, block, sender, isReadable)
	x.result.GasUsed = chain.ComputeEnvelopeGas(content)
	if feePayer != nil {
		x.result.FeePayer = *feePayer
		if err := x.chargeFee(); err != nil {
			return nil, err
		}
	}
	if err := x.executeCalls(content.Calls); err != nil {
		return nil, err
	}
	if err := x.finishResult(len(content.Encode())); err != nil {
		return nil, err
	}
	if err := x.getReadableError(isReadable); err != nil {
		return nil, err
	}
	return x.result.Clone(), nil
}

// GetCode answers eth_getCode. Only an address with functions has code.
func GetCode(state State, block Block, address common.Address) []byte {
	if !block.IsReserved(&address) {
		return nil
	}
	x := &Executor{State: state, Block: block}
	if functions, _ := x.selectFunctions(&address); functions == nil {
		return nil
	}
	return []byte{reservedCode}
}

// GetNonce returns the next nonce of a nonce key of account. It is 0 for envelope.ExpiringNonceKey.
func GetNonce(state State, account common.Address, nonceKey uint256.Int) uint64 {
	x := &Executor{State: state}
	return x.getNonce(account, nonceKey)
}
