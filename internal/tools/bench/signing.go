package bench

import (
	"context"
	"crypto/ecdsa"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	// transferOverheadBytes bounds a signed transfer without its memo and its three chain-dependent integers.
	transferOverheadBytes = 120
	signingChunkSize      = 1024
	// unfundedValueExtraBytes lengthens the value of a checker.FlagUnfunded payment beyond the balance of a devnet wallet.
	unfundedValueExtraBytes = 16
)

// feeTerms are the fields that all transactions of a run share.
type feeTerms struct {
	chainID, feeCap, tipCap *big.Int
	// asset is zero for the native asset, and callCount is 0 for type 2.
	asset     common.Address
	callCount int
}

func getGasLimit(memoBytes uint32) uint64 {
	return params.TxGas + uint64(memoBytes)*params.TxTokenPerNonZeroByte*params.TxCostFloorPerToken
}

func (f *feeTerms) signTransfer(key *ecdsa.PrivateKey, nonce uint64, to common.Address, value *big.Int, memo []byte) ([]byte, error) {
	transaction, err := types.SignNewTx(key, types.NewLondonSigner(f.chainID), &types.DynamicFeeTx{
		ChainID: f.chainID, Nonce: nonce, GasTipCap: f.tipCap, GasFeeCap: f.feeCap,
		Gas: getGasLimit(uint32(len(memo))), To: &to, Value: value, Data: memo,
	})
	if err != nil {
		return nil, err
	}
	return transaction.MarshalBinary()
}

// runInChunks calls process on consecutive ranges of 0 to count, on at most workerCount goroutines.
func runInChunks(ctx context.Context, count, chunkSize, workerCount int, process func(start, end int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for start := 0; start < count && groupContext.Err() == nil; start += chunkSize {
		group.Go(func() error { return process(start, min(start+chunkSize, count)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// deriveAddresses returns the address of every account.
func (p *plan) deriveAddresses(ctx context.Context, keyring *allocation.DevnetKeyring) ([]common.Address, error) {
	addresses := make([]common.Address, len(p.wallets))
	err := runInChunks(ctx, len(p.wallets), signingChunkSize, runtime.GOMAXPROCS(0), func(start, end int) error {
		copy(addresses[start:end], keyring.DeriveAddresses(p.wallets[start:end]))
		return nil
	})
	return addresses, err
}

// appendTransfer appends the bytes of signTransfer without allocating, or the bytes to sign if signature is nil.
func (f *feeTerms) appendTransfer(buffer []byte, nonce uint32, to common.Address, value *uint256.Int, memo []byte, signature *allocation.Signature) []byte {
	encoder := rlp.NewEncoderBuffer(nil)
	defer encoder.Flush() // Without a writer, Flush only recycles the buffer.
	list := encoder.List()
	encoder.WriteBigInt(f.chainID)
	encoder.WriteUint64(uint64(nonce))
	encoder.WriteBigInt(f.tipCap)
	encoder.WriteBigInt(f.feeCap)
	encoder.WriteUint64(getGasLimit(uint32(len(memo))))
	encoder.WriteBytes(to[:])
	encoder.WriteUint256(value)
	encoder.WriteBytes(memo)
	encoder.ListEnd(encoder.List())
	if signature != nil {
		encoder.WriteUint64(uint64(signature.RecoveryID))
		encoder.WriteUint256(&signature.R)
		encoder.WriteUint256(&signature.S)
	}
	encoder.ListEnd(list)
	return encoder.AppendToBytes(append(buffer, types.DynamicFeeTxType))
}

// sign adds firstNonces to the nonces of the plan, and fills in the signed bytes and the hashes.
func (p *plan) sign(
	ctx context.Context, keyring *allocation.DevnetKeyring, terms *feeTerms, addresses []common.Address, firstNonces []uint32, onProgress func(signedCount int),
) error {
	overheadBytes := uint64(transferOverheadBytes + len(terms.chainID.Bytes()) + len(terms.feeCap.Bytes()) + len(terms.tipCap.Bytes()))
	overheadBytes += terms.getCallBytes()
	getMaxBytes := func(index int) uint64 {
		byteCount := overheadBytes + uint64(p.transfers[index].memoBytes)
		if p.payments[index].Flags&checker.FlagUnfunded != 0 {
			byteCount += unfundedValueExtraBytes
		}
		return byteCount
	}
	var totalBytes uint64
	for index := range p.transfers {
		p.transfers[index].offset = totalBytes
		totalBytes += getMaxBytes(index)
	}
	p.signed = make([]byte, totalBytes)
	return runInChunks(ctx, len(p.payments), signingChunkSize, runtime.GOMAXPROCS(0), func(start, end int) error {
		payments, transfers := p.payments[start:end], p.transfers[start:end]
		var encoded []byte
		calls, extraCount := newCallEncoder(terms), max(0, terms.callCount-1)
		encode := func(offset int, signature *allocation.Signature) common.Hash {
			payment, transfer := &payments[offset], &transfers[offset]
			value := uint256.NewInt(uint64(transfer.value))
			if payment.Flags&checker.FlagUnfunded != 0 {
				value.Lsh(value, 8*unfundedValueExtraBytes)
			}
			if terms.getCallBytes() == 0 {
				encoded = terms.appendTransfer(encoded[:0], payment.Nonce, addresses[transfer.receiver], value, buildMemo(payment, transfer), signature)
				return chain.ComputeKeccak(encoded)
			}
			calls.setTransfer(0, addresses[transfer.receiver], value)
			for index, receiver := range p.extraReceivers[(start+offset)*extraCount:][:extraCount] {
				calls.setTransfer(1+index, addresses[receiver], value.SetUint64(uint64(transfer.value)))
			}
			encoded = calls.appendPayment(encoded[:0], payment.Nonce, signature)
			return chain.ComputeKeccak(encoded)
		}
		senders, digests := make([]uint32, len(payments)), make([]common.Hash, len(payments))
		for offset := range payments {
			payments[offset].Nonce += firstNonces[transfers[offset].sender]
			senders[offset], digests[offset] = payments[offset].Sender, encode(offset, nil)
		}
		signatures := keyring.Sign(senders, digests)
		for offset := range payments {
			transfer := &transfers[offset]
			payments[offset].Hash = encode(offset, &signatures[offset])
			if uint64(len(encoded)) > getMaxBytes(start+offset) {
				return fmt.Errorf("a transfer with a memo of %d bytes takes %d bytes", transfer.memoBytes, len(encoded))
			}
			transfer.length = uint32(copy(p.signed[transfer.offset:], encoded))
		}
		onProgress(end - start)
		return nil
	})
}

// buildMemo returns incompressible bytes that are equal for duplicate submissions.
func buildMemo(payment *checker.Payment, transfer *transfer) []byte {
	if transfer.memoBytes == 0 {
		return nil
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(payment.Sender)<<32|uint64(payment.Nonce))
	memo := make([]byte, transfer.memoBytes)
	_, _ = rand.NewChaCha8(seed).Read(memo)
	return memo
}
