package bench

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

const (
	// mintedAmount covers more transfers of maxTransferValue than a run can have.
	mintedAmount = 1e18
	// mintWorkerCount envelopes of mints are in flight.
	mintWorkerCount = 16
	// callOverheadBytes bounds one call without its input, and envelopeOverheadBytes what an envelope adds to type 2.
	callOverheadBytes     = 32
	envelopeOverheadBytes = 16
	selectorBytes         = 4
	// assetInputBytes is the size of the input of transfer(address,uint256).
	assetInputBytes = selectorBytes + 2*common.HashLength
)

var transferSelector = contract.Asset.Methods["transfer"].ID

// validatePaymentTypes refuses the traffic that the generator or the checker has only for plain transfers.
func (w *Workload) validatePaymentTypes() error {
	for name, isSet := range map[string]bool{
		"wallet-calls": w.HasWalletCalls, "merchants": w.MerchantCount > 0,
		"burst": w.BurstCount > 0, "memo-bytes": w.MemoBytes > 0,
	} {
		if isSet && !w.isPlain() {
			return fmt.Errorf("--asset and --calls exclude --%s", name)
		}
	}
	return nil
}

func (w *Workload) isPlain() bool { return w.CallCount == 0 && !w.UsesAsset }

// describeTransfers returns no line for plain transfers.
func (w *Workload) describeTransfers() []string {
	if w.isPlain() {
		return nil
	}
	count := max(1, w.CallCount)
	return []string{fmt.Sprintf("each payment has 1 signature and %d transfers, so the load is %.0f signatures/s and "+
		"%.0f transfers/s", count, w.Rate, w.Rate*float64(count))}
}

// callEncoder encodes the payments of --asset and --calls. It is not safe for concurrent use.
type callEncoder struct {
	terms   *feeTerms
	content envelope.Envelope
	inputs  []byte
}

func newCallEncoder(terms *feeTerms) *callEncoder {
	encoder := &callEncoder{terms: terms, inputs: make([]byte, max(1, terms.callCount)*assetInputBytes)}
	encoder.content = envelope.Envelope{
		ChainID: terms.chainID.Uint64(), Calls: make([]envelope.Call, max(1, terms.callCount)),
		MaxFee: *uint256.MustFromBig(terms.feeCap), MaxPriorityFee: *uint256.MustFromBig(terms.tipCap),
	}
	return encoder
}

// getCallBytes bounds what --asset and --calls add to the size of a plain transfer.
func (f *feeTerms) getCallBytes() (byteCount uint64) {
	if f.callCount > 0 {
		byteCount = envelopeOverheadBytes + uint64(f.callCount)*callOverheadBytes
	}
	if f.asset != client.NativeAsset {
		byteCount += uint64(max(1, f.callCount)) * (assetInputBytes + 2)
	}
	return byteCount
}

// setTransfer sets the call at index of the next payment.
func (e *callEncoder) setTransfer(index int, to common.Address, value *uint256.Int) {
	if e.terms.asset == client.NativeAsset {
		e.content.Calls[index] = envelope.Call{To: to, Value: *value}
		return
	}
	input := e.inputs[index*assetInputBytes:][:assetInputBytes]
	copy(input, transferSelector)
	copy(input[selectorBytes+common.HashLength-common.AddressLength:], to[:])
	value.PutUint256(input[selectorBytes+common.HashLength:])
	e.content.Calls[index] = envelope.Call{To: e.terms.asset, Input: input}
}

// appendPayment is feeTerms.appendTransfer for the calls that setTransfer has set.
func (e *callEncoder) appendPayment(buffer []byte, nonce uint32, signature *allocation.Signature) []byte {
	content := &e.content
	if e.terms.callCount == 0 {
		call := &content.Calls[0]
		return e.terms.appendTransfer(buffer, nonce, call.To, &call.Value, call.Input, signature)
	}
	content.Nonce = uint64(nonce)
	content.Gas = chain.ComputeEnvelopeGas(content)
	if signature == nil {
		return content.AppendSenderMessage(buffer)
	}
	r, s := signature.R.Bytes32(), signature.S.Bytes32()
	content.SenderSignature = append(append(content.SenderSignature[:0], r[:]...), s[:]...)
	content.SenderSignature = append(content.SenderSignature, envelope.SenderVOffset+signature.RecoveryID)
	return append(buffer, content.Encode()...)
}

// preparePaymentTypes completes terms. For --asset, devnet wallet 0 creates one as the authority, and mints it to every
// account of the plan, so that the load creates no balance, just as with the native asset.
func (r *run) preparePaymentTypes(ctx context.Context, terms *feeTerms) error {
	terms.callCount = r.workload.CallCount
	if !r.workload.isPlain() && (r.history.Genesis == nil || r.options.FundingKey != nil) {
		return errors.New("--asset and --calls need a Zanzibar chain that funds the devnet wallets")
	}
	if !r.workload.UsesAsset {
		return nil
	}
	var urls []string
	for _, node := range r.sendNodes {
		urls = append(urls, r.cluster.Nodes[node].RPCURL)
	}
	cluster, err := client.New(urls, client.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	pay := func(calls ...client.Call) (*client.Receipt, error) {
		unsigned := client.Envelope{Calls: calls, ChainID: r.history.Genesis.ChainID}
		signed, err := cluster.SignEnvelope(ctx, allocation.DeriveDevnetKey(0), unsigned)
		if err != nil {
			return nil, err
		}
		result := cluster.SendEnvelope(ctx, signed)
		return result.Receipt, result.Err
	}
	creation, err := pay(client.NewCreateAssetCall("Benchmark", "BENCH", 2, allocation.DeriveDevnetAddress(0)))
	if err != nil {
		return fmt.Errorf("create an asset: %w", err)
	}
	terms.asset = creation.ListCreatedAssets()[0]
	r.logf("minting %s to %d accounts", terms.asset, len(r.addresses))
	err = runInChunks(ctx, len(r.addresses), envelope.MaxCallCount, mintWorkerCount, func(start, end int) error {
		var calls []client.Call
		for _, address := range r.addresses[start:end] {
			calls = append(calls, client.NewMintCall(terms.asset, address, big.NewInt(mintedAmount)))
		}
		_, err := pay(calls...)
		return err
	})
	if err != nil {
		return fmt.Errorf("mint the asset: %w", err)
	}
	// The run's first block must follow the mints.
	_, err = cluster.WaitForFinalView(ctx)
	return err
}
