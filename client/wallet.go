package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	defaultMaxInFlight = 4096
	// maxMemoBytes leaves room for the other fields of a transaction.
	maxMemoBytes = chain.MaxPaymentBytes - 256
	// feeCapSpread is the range of a random addition to the fee cap, which is not charged. A rejection bans a
	// hash permanently and signatures are deterministic, so a repeated transfer must differ from a rejected one.
	feeCapSpread = 1 << 24
)

// Transfer is a payment before it is signed.
type Transfer struct {
	To    common.Address
	Value *big.Int
	// Memo becomes the transaction's calldata.
	Memo []byte
}

func (t Transfer) validate() error {
	if t.Value == nil || t.Value.Sign() < 0 || t.Value.BitLen() > 256 {
		return fmt.Errorf("transfer.Value is %v, expected 0 to 2^256-1", t.Value)
	}
	if len(t.Memo) > maxMemoBytes {
		return fmt.Errorf("transfer.Memo has %d bytes, expected at most %d", len(t.Memo), maxMemoBytes)
	}
	return nil
}

func signTransfer(
	key *accountKey, genesis *chain.Genesis, gasPrice, nonce uint64, transfer Transfer,
) (*types.Transaction, error) {
	return signWithFees(key, genesis, new(big.Int), new(big.Int).SetUint64(gasPrice+rand.Uint64N(feeCapSpread)), nonce, transfer)
}

func signWithFees(
	key *accountKey, genesis *chain.Genesis, tip, feeCap *big.Int, nonce uint64, transfer Transfer,
) (*types.Transaction, error) {
	chainID := new(big.Int).SetUint64(genesis.ChainID)
	unsigned := types.NewTx(&types.DynamicFeeTx{
		ChainID: chainID, Nonce: nonce, To: &transfer.To, Value: transfer.Value, Data: transfer.Memo,
		Gas: chain.ComputeGasUsed(transfer.Memo, 0, 0), GasTipCap: tip, GasFeeCap: feeCap,
	})
	scheme := types.LatestSignerForChainID(chainID)
	signature, err := key.signRecoverable(scheme.Hash(unsigned))
	if err != nil {
		return nil, err
	}
	return unsigned.WithSignature(scheme, signature)
}

// WalletOptions configures a Wallet. The zero value of each field selects its default.
type WalletOptions struct {
	// MaxInFlight bounds the payments that have no outcome yet. The default is 4,096.
	MaxInFlight int
	// ChainID is the only chain that the wallet signs for. The default is the devnet's. For another chain, take it
	// from the operator's genesis file, not from a gateway.
	ChainID uint64
}

// Wallet pays from one key, which nothing else may use meanwhile. It assigns the nonces, keeps many
// payments in flight, and signs each payment once. It is safe for concurrent use.
//
// A refused payment would block all later nonces, and a copy of it may still execute: behind a balancer or a light
// gateway, one request can be several attempts. So the wallet spends its nonce on a transfer of zero to itself, for one
// base fee, and reports the refusal only when that is final. To save that fee, it checks a payment before it sends it
// if no other is in flight.
type Wallet struct {
	client  *Client
	key     *accountKey
	address common.Address
	genesis *chain.Genesis
	// slots holds one token for each payment in flight.
	slots chan struct{}
	// wakeSender holds a token while mu.ready may have payments.
	wakeSender chan struct{}
	// ctx ends when the wallet stops. Its cause is the reason.
	ctx     context.Context
	stop    context.CancelCauseFunc
	senders sync.WaitGroup

	mu struct {
		sync.Mutex
		nextNonce uint64
		// isNonceStale is set after another user of the key took a nonce.
		isNonceStale bool
		// inFlight holds the nonces of the payments that have no outcome.
		inFlight map[uint64]struct{}
		// ready holds the payments that await an attempt, in nonce order.
		ready []*PendingPayment
		// No attempt starts before resumeTime. failureCount is the number of pauses since the last outcome.
		resumeTime   time.Time
		failureCount int
		// Until batchResumeTime, each request holds one payment.
		batchResumeTime time.Time
	}
}

// PendingPayment is a signed payment that a Wallet sends until it has an outcome.
type PendingPayment struct {
	// Transaction may be stored, and given to Client.SendAndWait after a crash.
	Transaction *types.Transaction

	wallet *Wallet
	// done is closed once receipt or err is set.
	done    chan struct{}
	receipt *Receipt
	err     error

	// The sender that holds the payment owns the fields below.

	// cancellation is sent in place of Transaction while it is set. err then holds the refusal.
	cancellation *types.Transaction
	// isNonceSpent is set when a cancellation found the nonce used.
	isNonceSpent bool
	// foreignGapTime is when the payment began to wait for a nonce that is not in flight, or zero.
	foreignGapTime time.Time
}

// NewWallet returns a Wallet for a secp256k1 key. Close it when it is no longer needed.
func (c *Client) NewWallet(ctx context.Context, signer Signer, options WalletOptions) (*Wallet, error) {
	key, err := newSecp256k1Key(signer)
	if err != nil {
		return nil, err
	}
	genesis, err := c.getGenesisForSigning(ctx, options.ChainID)
	if err != nil {
		return nil, err
	}
	if options.MaxInFlight <= 0 {
		options.MaxInFlight = defaultMaxInFlight
	}
	w := &Wallet{
		client: c, key: key, address: key.address, genesis: genesis,
		slots: make(chan struct{}, options.MaxInFlight), wakeSender: make(chan struct{}, 1),
	}
	w.mu.inFlight = map[uint64]struct{}{}
	if w.mu.nextNonce, err = c.GetNonce(ctx, w.address); err != nil {
		return nil, err
	}
	w.ctx, w.stop = context.WithCancelCause(context.Background())
	for range senderCount {
		w.senders.Go(w.runSender)
	}
	return w, nil
}

// Address returns the address that the wallet pays from.
func (w *Wallet) Address() common.Address { return w.address }

// Close stops the wallet. The payments in flight end with ErrOutcomeUnknown.
func (w *Wallet) Close() {
	w.stop(ErrWalletClosed)
	w.senders.Wait()
}

// Pay is Submit followed by Wait.
func (w *Wallet) Pay(ctx context.Context, transfer Transfer) (*Receipt, error) {
	payment, err := w.Submit(ctx, transfer)
	if err != nil {
		return nil, err
	}
	return payment.Wait(ctx)
}

// Submit signs transfer with the next nonce and starts to send it. It waits while MaxInFlight
// payments have no outcome. After an error, nothing was sent.
func (w *Wallet) Submit(ctx context.Context, transfer Transfer) (*PendingPayment, error) {
	if err := transfer.validate(); err != nil {
		return nil, err
	}
	if err := chain.ValidateReceiver(transfer.To); err != nil {
		return nil, fmt.Errorf("transfer.To: %w", err)
	}
	select {
	case w.slots <- struct{}{}:
	case <-w.ctx.Done():
		return nil, context.Cause(w.ctx)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	gasPrice := w.client.getGasPrice(ctx, w.genesis)
	nonce, err := w.reserveNonce(ctx)
	if err != nil {
		<-w.slots
		return nil, err
	}
	payment := &PendingPayment{wallet: w, done: make(chan struct{})}
	payment.Transaction, err = signTransfer(w.key, w.genesis, gasPrice, nonce, transfer)
	if err != nil {
		err = fmt.Errorf("sign nonce %d: %w", nonce, err)
		if !w.releaseNonce(nonce) {
			// The later payments would wait for this nonce.
			w.stop(err)
		}
		<-w.slots
		return nil, err
	}
	refusal := w.checkOnlyPayment(ctx, payment.Transaction)
	if refusal != nil && w.releaseNonce(nonce) {
		w.complete(payment, nil, refusal)
		return payment, nil
	}
	w.enqueue(payment)
	return payment, nil
}

// checkOnlyPayment returns the refusal of an estimate of transaction, if no other payment is in flight. It returns nil
// if one attempt gives no verdict, because the send then decides.
func (w *Wallet) checkOnlyPayment(ctx context.Context, transaction *types.Transaction) error {
	w.mu.Lock()
	isOnlyPayment := len(w.mu.inFlight) == 1
	w.mu.Unlock()
	if !isOnlyPayment {
		return nil
	}
	err := w.client.runAttempt(ctx, func(ctx context.Context, current *gateway) error {
		return convertError(current.rpc.CallContext(ctx, new(hexutil.Uint64), "eth_estimateGas", map[string]any{
			"from": w.address, "to": transaction.To(), "value": (*hexutil.Big)(transaction.Value()),
			"input": hexutil.Bytes(transaction.Data()), "maxFeePerGas": (*hexutil.Big)(transaction.GasFeeCap()),
		}))
	})
	if getCode(err) != CodeInvalidPayment {
		return nil
	}
	w.client.learnBaseFee(err)
	return err
}

func (w *Wallet) reserveNonce(ctx context.Context) (uint64, error) {
	if err := cmp.Or(context.Cause(w.ctx), context.Cause(ctx)); err != nil {
		return 0, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mu.isNonceStale {
		w.mu.Unlock()
		chainNonce, err := w.client.GetNonce(ctx, w.address)
		w.mu.Lock()
		if err != nil {
			return 0, err
		}
		w.mu.nextNonce, w.mu.isNonceStale = max(w.mu.nextNonce, chainNonce), false
	}
	nonce := w.mu.nextNonce
	w.mu.nextNonce++
	w.mu.inFlight[nonce] = struct{}{}
	return nonce, nil
}

// sign stops the wallet if it fails, because the nonce can then never be used.
func (w *Wallet) sign(gasPrice, nonce uint64, transfer Transfer) (*types.Transaction, error) {
	transaction, err := signTransfer(w.key, w.genesis, gasPrice, nonce, transfer)
	if err != nil {
		err = fmt.Errorf("sign nonce %d: %w", nonce, err)
		w.stop(err)
	}
	return transaction, err
}

// Wait returns the receipt once the payment is preconfirmed or final, or an *Error if it was refused, and the wallet
// has either never sent it or seen a final block cancel it. Any other error wraps ErrOutcomeUnknown. The payment goes
// on when ctx ends, and Wait may be called again.
func (p *PendingPayment) Wait(ctx context.Context) (*Receipt, error) {
	select {
	case <-p.done:
	case <-ctx.Done():
	case <-p.wallet.ctx.Done():
		ctx = p.wallet.ctx
	}
	select {
	case <-p.done:
		return p.receipt, p.err
	default:
		return nil, fmt.Errorf("%w: %s: %w", ErrOutcomeUnknown, p.Transaction.Hash(), context.Cause(ctx))
	}
}
