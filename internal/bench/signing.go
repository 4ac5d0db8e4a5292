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
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/allocation"
	"github.com/zamora-pay/zanzibar/internal/checker"
)

const (
	// transferOverheadBytes bounds a signed transfer without its memo and its three chain-dependent integers.
	transferOverheadBytes = 120
	signingChunkSize      = 4096
)

// feeTerms are the fields that all transactions of a run share.
type feeTerms struct {
	chainID, feeCap, tipCap *big.Int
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

// deriveAddresses returns the address of every wallet that the plan names, by wallet index.
func (p *plan) deriveAddresses(ctx context.Context) ([]common.Address, error) {
	isUsed := make([]bool, len(p.sendCounts))
	for index := range p.payments {
		isUsed[p.payments[index].Sender], isUsed[p.transfers[index].receiver] = true, true
	}
	for _, wallets := range p.merchantWallets {
		for _, wallet := range wallets {
			isUsed[wallet] = true
		}
	}
	addresses := make([]common.Address, len(isUsed))
	return addresses, runInChunks(ctx, len(isUsed), signingChunkSize, runtime.GOMAXPROCS(0), func(start, end int) error {
		for wallet := start; wallet < end; wallet++ {
			if isUsed[wallet] {
				addresses[wallet] = allocation.DeriveDevnetAddress(uint64(wallet))
			}
		}
		return nil
	})
}

// sign adds firstNonces to the nonces of the plan, and fills in the signed bytes and the hashes.
func (p *plan) sign(ctx context.Context, terms *feeTerms, addresses []common.Address, firstNonces []uint32, onProgress func(signedCount int)) error {
	overheadBytes := uint64(transferOverheadBytes + len(terms.chainID.Bytes()) + len(terms.feeCap.Bytes()) + len(terms.tipCap.Bytes()))
	var totalBytes uint64
	for index := range p.transfers {
		p.transfers[index].offset = totalBytes
		totalBytes += overheadBytes + uint64(p.transfers[index].memoBytes)
	}
	p.signed = make([]byte, totalBytes)
	return runInChunks(ctx, len(p.payments), signingChunkSize, runtime.GOMAXPROCS(0), func(start, end int) error {
		for index := start; index < end; index++ {
			payment, transfer := &p.payments[index], &p.transfers[index]
			payment.Nonce += firstNonces[payment.Sender]
			signed, err := terms.signTransfer(deriveSigningKey(payment.Sender), uint64(payment.Nonce),
				addresses[transfer.receiver], big.NewInt(int64(transfer.value)), buildMemo(payment, transfer))
			if err != nil {
				return err
			}
			if uint64(len(signed)) > overheadBytes+uint64(transfer.memoBytes) {
				return fmt.Errorf("a transfer with a memo of %d bytes takes %d bytes", transfer.memoBytes, len(signed))
			}
			transfer.length = uint32(copy(p.signed[transfer.offset:], signed))
			payment.Hash = crypto.Keccak256Hash(signed)
		}
		onProgress(end - start)
		return nil
	})
}

// deriveSigningKey omits the public key, which signing does not use and which costs as much as a signature.
func deriveSigningKey(wallet uint32) *ecdsa.PrivateKey {
	secret := allocation.DeriveDevnetKeyBytes(uint64(wallet))
	//nolint:staticcheck // ecdsa.ParseRawPrivateKey does not support secp256k1, and go-ethereum reads D.
	return &ecdsa.PrivateKey{PublicKey: ecdsa.PublicKey{Curve: crypto.S256()}, D: new(big.Int).SetBytes(secret[:])}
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
