package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

type nodeError struct {
	code    int
	message string
	data    any
}

func (e nodeError) Error() string  { return e.message }
func (e nodeError) ErrorCode() int { return e.code }
func (e nodeError) ErrorData() any { return e.data }

// fakeCluster executes payments on a real ledger. Its exported methods are JSON-RPC methods.
type fakeCluster struct {
	mutex    sync.Mutex
	accounts *ledger.Ledger
	indexes  map[common.Hash]int
	// executed holds the payments in order. Each is final at once. The first prunedCount cannot be listed.
	executed         []executedPayment
	prunedCount      int
	hasPrunedHeaders bool
	// unavailableHeaderCount is the number of oldest headers that are refused as out of reach.
	unavailableHeaderCount int
	blockTimes             []uint64
	// leader is set on a gateway whose chain stands still. If isSolo is set too, it refuses what needs a quorum.
	leader *fakeCluster
	isSolo bool
	// isEarlierRelease makes the nodes refuse a BlockCondition.
	isEarlierRelease bool
	// intercept, if set, replaces the answer to a payment. It may call execute.
	intercept func(payment *chain.Payment) error
	// interceptStatus, if set, replaces a status with another or with an error, unless it returns neither.
	// A StatusUnknown from it is the answer of a node without a quorum.
	interceptStatus func(hash common.Hash, isExecuted bool) (client.Status, error)
	servesEstimates bool
	// frozen holds the receivers whose payments are refused.
	frozen map[common.Address]bool
	// isFinalityStopped keeps every nonce that is not pending at 0.
	isFinalityStopped atomic.Bool
}

type executedPayment struct {
	payment *chain.Payment
	block   hexutil.Uint64
}

// newInactiveCluster returns a chain that has only plain transfers.
func newInactiveCluster() *fakeCluster {
	return &fakeCluster{accounts: network.CloneAccounts(), indexes: map[common.Hash]int{}, blockTimes: []uint64{0, lastBlockTime.Add(1)}}
}

// newFakeCluster returns a chain that has activated the payment types.
func newFakeCluster() *fakeCluster {
	cluster := newInactiveCluster()
	cluster.applyChange(getActivation(), activationHeight)
	return cluster
}

// stateAt implements rule.State.
type stateAt struct {
	accounts *ledger.Ledger
	version  ledger.Version
}

func (s stateAt) GetAccount(address common.Address) (uint256.Int, uint64) {
	account, _ := s.accounts.GetAccount(address, s.version)
	return account.Balance, account.Nonce
}

func (s stateAt) GetRecord(key effects.Key) effects.Record {
	record, _ := s.accounts.GetRecord(key, s.version)
	return record
}

// Call serves getNonce.
func (c *fakeCluster) Call(transaction struct{ Input hexutil.Bytes }, block string) (hexutil.Bytes, error) {
	if c.isSolo {
		return nil, errUnavailable
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.accounts.GetSchedule().GetProtocolVersion(chain.NewestBlock) < chain.ProtocolVersion2 {
		return hexutil.Bytes{}, nil
	}
	address, nonceKey := common.BytesToAddress(transaction.Input[:36]), new(uint256.Int).SetBytes(transaction.Input[36:])
	return common.BigToHash(new(big.Int).SetUint64(c.readNonceLocked(address, *nonceKey, block))).Bytes(), nil
}

func (c *fakeCluster) readNonceLocked(address common.Address, nonceKey uint256.Int, block string) uint64 {
	if block != "pending" && c.isFinalityStopped.Load() {
		return 0
	}
	nonce := rule.GetNonce(stateAt{c.accounts, c.accounts.Checkpoint()}, address, nonceKey)
	// A read by block hash excludes later payments.
	height := slices.Index(c.blockTimes, common.HexToHash(block).Big().Uint64())
	for _, executed := range c.executed {
		payment := executed.payment
		isInSequence := payment.Envelope == nil && nonceKey.IsZero() || payment.Envelope != nil && payment.Envelope.NonceKey == nonceKey
		if len(block) > 2*common.HashLength && height >= 0 && int(executed.block) > height && payment.Sender == address && isInSequence {
			nonce--
		}
	}
	return nonce
}

// GetConfigChanges reports that no key has changed.
func (c *fakeCluster) GetConfigChanges() []chain.ConfigChange { return []chain.ConfigChange{} }

// GetGenesis reports the shortest block interval, which shortens the client's waits.
func (c *fakeCluster) GetGenesis() *chain.Genesis {
	genesis := *network.Genesis
	genesis.BlockIntervalMilliseconds = 100
	return &genesis
}

func (c *fakeCluster) GetTransactionCount(address common.Address, block string) (hexutil.Uint64, error) {
	if c.isSolo {
		return 0, errUnavailable
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hexutil.Uint64(c.readNonceLocked(address, uint256.Int{}, block)), nil
}

func (c *fakeCluster) SendRawTransactionSync(raw hexutil.Bytes, timeout int) (any, error) {
	if c.isSolo {
		return nil, errUnavailable
	} else if c.leader != nil {
		return c.leader.SendRawTransactionSync(raw, timeout)
	}
	payment, err := chain.ParsePayment(network.Genesis, raw)
	if err == nil {
		err = payment.RecoverSender(network.Genesis.ChainID)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && c.intercept != nil {
		err = c.intercept(payment)
	}
	if err == nil {
		err = c.execute(payment)
	}
	if err != nil {
		return nil, err
	}
	return map[string]any{
		"transactionHash": payment.Hash, "confirmation": "preconfirmed", "blockNumber": "0x1", "transactionIndex": hexutil.Uint64(c.indexes[payment.Hash]),
	}, nil
}

func (c *fakeCluster) execute(payment *chain.Payment) error {
	if _, isExecuted := c.indexes[payment.Hash]; isExecuted {
		return nil
	}
	isFrozen := func(call envelope.Call) bool { return c.frozen[call.To] }
	if c.frozen[payment.To] || payment.Envelope != nil && slices.ContainsFunc(payment.Envelope.Calls, isFrozen) {
		return errFrozen
	}
	// Execute sets Effects, and other clusters may hold the same payment.
	err := c.accounts.Execute(new(*payment))
	if refusal, _ := errors.AsType[*ledger.RefusalError](err); errors.Is(err, ledger.ErrNonceTooHigh) {
		return nodeError{client.CodeNonceGap, err.Error(), hexutil.Uint64(refusal.ExpectedNonce)}
	} else if err != nil {
		return nodeError{client.CodeInvalidPayment, err.Error(), nil}
	}
	c.indexes[payment.Hash] = len(c.indexes)
	c.sealLocked()
	c.executed = append(c.executed, executedPayment{payment, c.getHeightLocked()})
	return nil
}

type estimatedCall struct {
	To    common.Address
	Value hexutil.Big
}

// EstimateGas checks the sender's balance and the receivers.
func (c *fakeCluster) EstimateGas(request struct {
	estimatedCall
	From  common.Address
	Calls []estimatedCall
}) (hexutil.Uint64, error) {
	account := c.getAccount(request.From)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.servesEstimates {
		return 0, nodeError{-32601, "method not found", nil}
	}
	for _, call := range append(request.Calls, request.estimatedCall) {
		if account.Balance.ToBig().Cmp(call.Value.ToInt()) < 0 {
			return 0, errInsufficientFunds
		}
		if c.frozen[call.To] {
			return 0, errFrozen
		}
	}
	return 21_000, nil
}

func (c *fakeCluster) getAccount(address common.Address) ledger.Account {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account, _ := c.accounts.GetAccount(address, c.accounts.Checkpoint())
	return account
}

func (c *fakeCluster) getMerchantBalance() uint64 {
	account := c.getAccount(merchant)
	return account.Balance.Uint64()
}

// startGateway serves the cluster. If dropResponse returns true, the request runs but its answer is lost.
func (c *fakeCluster) startGateway(t *testing.T, dropResponse func() bool) string {
	handler := c.newHandler(t)
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if dropResponse != nil && dropResponse() {
			handler.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(writer, request)
	})
}

func (c *fakeCluster) GetBalance(address common.Address, _ string) *hexutil.Big {
	account := c.getAccount(address)
	return (*hexutil.Big)(account.Balance.ToBig())
}

func (c *fakeCluster) GetTransactionStatus(hash common.Hash) (any, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isExecuted := c.indexes[hash]
	if c.isSolo && !isExecuted {
		return nil, errUnavailable
	}
	answer := map[string]any{"status": client.StatusUnknown, "hasQuorum": true, "finalHeight": c.getHeightLocked(), "finalTimestamp": hexutil.Uint64(c.blockTimes[c.getHeightLocked()])}
	if isExecuted {
		answer["status"], answer["blockNumber"], answer["transactionIndex"] = client.StatusFinal, c.executed[index].block, hexutil.Uint64(index)
	}
	if c.interceptStatus != nil {
		if status, err := c.interceptStatus(hash, isExecuted); err != nil || status != "" {
			return map[string]any{"status": status, "hasQuorum": status != client.StatusUnknown, "finalHeight": c.getHeightLocked()}, err
		}
	}
	return answer, nil
}

// lastBlockTime advances with every block of every fake cluster. It is also the block's hash.
var lastBlockTime atomic.Uint64

func (c *fakeCluster) sealLocked() { c.blockTimes = append(c.blockTimes, lastBlockTime.Add(1)) }

func (c *fakeCluster) getHeightLocked() hexutil.Uint64 { return hexutil.Uint64(len(c.blockTimes) - 1) }

// skipBlocks seals count empty blocks.
func (c *fakeCluster) skipBlocks(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range count {
		c.sealLocked()
	}
}

// clone returns the chain as it is now, as a backup or a frozen gateway has it.
func (c *fakeCluster) clone(t *testing.T) *fakeCluster {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cloned := newFakeCluster()
	cloned.isEarlierRelease = c.isEarlierRelease
	for _, executed := range c.executed {
		require.NoError(t, cloned.execute(executed.payment))
	}
	cloned.executed, cloned.blockTimes = slices.Clone(c.executed), slices.Clone(c.blockTimes)
	return cloned
}

// freeze returns a gateway that answers reads from the chain as it is now, with a quorum, and passes payments to leader.
func (c *fakeCluster) freeze(t *testing.T, leader *fakeCluster) *fakeCluster {
	frozen := c.clone(t)
	frozen.leader = leader
	return frozen
}

// GetHeaderByNumber seals a block for each request of the newest, unless the cluster is frozen.
func (c *fakeCluster) GetHeaderByNumber(number rpc.BlockNumber) (any, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isSolo && (number < 0 || int(number) >= len(c.blockTimes)) {
		return nil, errUnavailable
	}
	if number < 0 && c.leader == nil {
		c.sealLocked()
	}
	if number < 0 {
		number = rpc.BlockNumber(c.getHeightLocked())
	} else if int(number) >= len(c.blockTimes) {
		return nil, nil
	} else if int(number) < c.unavailableHeaderCount {
		return nil, errUnavailable
	} else if c.hasPrunedHeaders {
		return nil, nodeError{client.CodeExpired, "pruned: the block is no longer retained", nil}
	}
	blockTime := c.blockTimes[number]
	return map[string]any{"number": hexutil.Uint64(number), "timestamp": hexutil.Uint64(blockTime), "hash": common.BigToHash(new(big.Int).SetUint64(blockTime))}, nil
}

func (c *fakeCluster) GetRawTransactionByHash(hash common.Hash) *hexutil.Bytes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isExecuted := c.indexes[hash]; isExecuted {
		return (*hexutil.Bytes)(&c.executed[index].payment.Raw)
	}
	return nil
}

// ListPayments lists the payments from address, newest first. Its cursor is an index of executed.
func (c *fakeCluster) ListPayments(address common.Address, options struct {
	ToBlock hexutil.Uint64
	Limit   int
	Cursor  *hexutil.Uint64
}) (any, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	end, payments := len(c.executed), []any{}
	if options.Cursor != nil {
		end = min(end, int(*options.Cursor))
	}
	for ; end > 0 && len(payments) < options.Limit; end-- {
		if executed := c.executed[end-1]; executed.payment.Sender == address && executed.block <= options.ToBlock {
			if end <= c.prunedCount {
				return nil, errPrunedUnknown
			}
			payments = append(payments, map[string]any{
				"hash": executed.payment.Hash, "from": address, "to": executed.payment.To, "value": executed.payment.Value.Hex(), "blockNumber": executed.block,
				"transactionIndex": hexutil.Uint64(end - 1),
			})
		}
	}
	return map[string]any{"payments": payments, "cursor": hexutil.Uint64(end), "hasMore": end > 0}, nil
}

func (c *fakeCluster) newHandler(t *testing.T) http.Handler {
	handler := rpc.NewServer()
	require.NoError(t, errors.Join(handler.RegisterName("eth", c), handler.RegisterName("zanzibar", c)))
	if c.isEarlierRelease {
		return handler
	}
	return newCallHandler(func(call json.RawMessage) json.RawMessage {
		if hash := gjson.GetBytes(call, "params.@reverse.0.requireFinalBlock.hash"); hash.Exists() {
			c.mutex.Lock()
			isHeld := slices.Contains(c.blockTimes, common.HexToHash(hash.Str).Big().Uint64())
			c.mutex.Unlock()
			if !isHeld {
				return refuseCall(call, "null")
			}
			call = conditionPattern.ReplaceAll(call, nil)
		}
		return serveCall(handler, call)
	})
}

var conditionPattern = regexp.MustCompile(`,?\{"requireFinalBlock":.*?\}\}`)

// newCallHandler passes the calls of a request to answerCall, one by one.
func newCallHandler(answerCall func(call json.RawMessage) json.RawMessage) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var calls []json.RawMessage
		if json.Unmarshal(body, &calls) != nil {
			_, _ = writer.Write(answerCall(body))
			return
		}
		for index, call := range calls {
			calls[index] = answerCall(call)
		}
		_ = json.NewEncoder(writer).Encode(calls)
	}
}

func serveCall(handler http.Handler, body json.RawMessage) json.RawMessage {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	handler.ServeHTTP(recorder, request)
	return recorder.Body.Bytes()
}

// refuseCall answers with CodeUnavailable and data, which is JSON.
func refuseCall(call json.RawMessage, data string) json.RawMessage {
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":"refused","data":%s}}`, gjson.GetBytes(call, "id").Raw, client.CodeUnavailable, data)
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// balancer passes each request to the next of its backends.
type balancer struct {
	url string
	// splitsBatches makes each call of a batch a request of its own.
	splitsBatches atomic.Bool
	backends      atomic.Pointer[[]http.Handler]
	requestCount  atomic.Int64
}

func startBalancer(t *testing.T, clusters ...*fakeCluster) *balancer {
	b := new(balancer)
	b.setBackends(t, clusters...)
	forward := func(body json.RawMessage) json.RawMessage {
		backends := *b.backends.Load()
		return serveCall(backends[int(b.requestCount.Add(1))%len(backends)], body)
	}
	b.url = startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if b.splitsBatches.Load() {
			newCallHandler(forward)(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(forward(body))
	})
	return b
}

func (b *balancer) setBackends(t *testing.T, clusters ...*fakeCluster) {
	var backends []http.Handler
	for _, cluster := range clusters {
		backends = append(backends, cluster.newHandler(t))
	}
	b.backends.Store(&backends)
}

// runBehindBalancers runs test once for each kind of gateway that is behind. The balancer has that gateway and the current one.
func runBehindBalancers(t *testing.T, test func(t *testing.T, current *fakeCluster, url string)) {
	for name, configure := range map[string]func(t *testing.T, b *balancer, current *fakeCluster){
		"frozen gateway": func(t *testing.T, b *balancer, current *fakeCluster) {
			b.setBackends(t, current, current.freeze(t, current))
		},
		"frozen gateway and split batches": func(t *testing.T, b *balancer, current *fakeCluster) {
			b.setBackends(t, current, current.freeze(t, current), current, current, current.freeze(t, current))
			b.splitsBatches.Store(true)
		},
		"frozen gateway of an earlier release": func(t *testing.T, b *balancer, current *fakeCluster) {
			current.isEarlierRelease = true
			b.setBackends(t, current, current.freeze(t, current))
		},
		"gateway with a solo producer": func(t *testing.T, b *balancer, current *fakeCluster) {
			solo := current.freeze(t, current)
			solo.isSolo = true
			b.setBackends(t, current, solo)
		},
		"gateway from before a restore": func(t *testing.T, b *balancer, current *fakeCluster) {
			lost := current.clone(t)
			lost.skipBlocks(10_000)
			b.setBackends(t, current, lost.freeze(t, current))
		},
		"gateway from before a restore and split batches": func(t *testing.T, b *balancer, current *fakeCluster) {
			lost := current.clone(t)
			lost.skipBlocks(10_000)
			b.setBackends(t, current, lost.freeze(t, current), current, current, lost.freeze(t, current))
			b.splitsBatches.Store(true)
		},
	} {
		// An odd offset swaps the backends that a fixed sequence of calls reaches.
		for offset := range int64(2) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				current, b := newFakeCluster(), startBalancer(t)
				configure(t, b, current)
				b.requestCount.Store(offset)
				test(t, current, b.url)
			})
		}
	}
}
