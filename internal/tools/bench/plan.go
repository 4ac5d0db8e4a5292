package bench

import (
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// transfer holds what the generator needs of a payment beyond its record. It holds no pointer.
type transfer struct {
	// The signed bytes are plan.signed[offset:offset+length].
	offset uint64
	length uint32
	// sender and receiver index plan.wallets.
	sender, receiver uint32
	value, memoBytes uint32
	// endpoint indexes the nodes that get payments.
	endpoint uint8
	// isTwin is set if the previous transfer has the same sender and nonce, and isDuplicate if it
	// has the same bytes too. A twin is sent once.
	isTwin, isDuplicate bool
}

// plan is the whole schedule of a run, in order of time. payments and transfers are parallel.
type plan struct {
	payments  []checker.Payment
	transfers []transfer
	signed    []byte
	// extraReceivers holds, for each payment in turn, the accounts of its calls after the first.
	extraReceivers []uint32
	// wallets holds the number of each devnet wallet that the plan names. An account is an index into it. All other
	// tables are indexed by account, so that a wallet without a part in the run costs nothing.
	wallets []uint32
	// sendCounts holds the number of nonces that each account uses.
	sendCounts []uint32
	// merchantAccounts holds the accounts that each merchant watches.
	merchantAccounts [][]uint32
}

// listSenders returns the accounts that use a nonce.
func (p *plan) listSenders() []uint32 {
	var senders []uint32
	for account, count := range p.sendCounts {
		if count > 0 {
			senders = append(senders, uint32(account))
		}
	}
	return senders
}

func (p *plan) getSigned(index uint32) []byte {
	transfer := &p.transfers[index]
	return p.signed[transfer.offset : transfer.offset+uint64(transfer.length)]
}

// walletSampler draws wallets of a range by rank. An affine permutation scatters the ranks.
type walletSampler struct {
	random *rand.Rand
	// zipf is nil for the uniform distribution.
	zipf                        *rand.Zipf
	first, count, stride, shift uint64
}

func newWalletSampler(random *rand.Rand, exponent float64, first, count uint64) *walletSampler {
	stride := 1 + random.Uint64N(count)
	for new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(stride), new(big.Int).SetUint64(count)).Uint64() != 1 {
		stride++
	}
	sampler := &walletSampler{random: random, first: first, count: count, stride: stride, shift: random.Uint64N(count)}
	if exponent != 0 {
		sampler.zipf = rand.NewZipf(random, exponent, 1, count-1)
	}
	return sampler
}

func (s *walletSampler) drawRank() uint64 {
	if s.zipf == nil {
		return s.random.Uint64N(s.count)
	}
	return s.zipf.Uint64()
}

func (s *walletSampler) getWallet(rank uint64) uint32 {
	return uint32(s.first + (rank*s.stride+s.shift)%s.count)
}

type planner struct {
	plan
	workload           *Workload
	endpoints          []uint8
	random             *rand.Rand
	senders, receivers *walletSampler
	accountsByWallet   map[uint32]uint32
}

// resolveAccount returns the account of wallet, and adds it if it is new.
func (p *planner) resolveAccount(wallet uint32) uint32 {
	account, isKnown := p.accountsByWallet[wallet]
	if !isKnown {
		account = uint32(len(p.wallets))
		p.accountsByWallet[wallet] = account
		p.wallets = append(p.wallets, wallet)
		p.sendCounts = append(p.sendCounts, 0)
	}
	return account
}

// buildPlan draws the schedule. endpoints holds the indexes of the nodes that get payments.
// Nonces start at 0 for every sender, and nothing is signed yet.
func buildPlan(workload *Workload, endpoints []uint8) *plan {
	random := rand.New(rand.NewPCG(workload.Seed, uint64(workload.ShardIndex)))
	shardSize := uint64(workload.WalletCount / workload.ShardCount)
	p := &planner{
		workload: workload, endpoints: endpoints, random: random, accountsByWallet: map[uint32]uint32{},
		senders:   newWalletSampler(random, workload.ZipfExponent, uint64(workload.ShardIndex)*shardSize, shardSize),
		receivers: newWalletSampler(random, workload.ZipfExponent, 0, uint64(workload.WalletCount)),
	}
	capacity := int(workload.estimatePaymentCount()*1.01) + maxBatchSize
	p.payments, p.transfers = make([]checker.Payment, 0, capacity), make([]transfer, 0, capacity)
	p.merchantAccounts = make([][]uint32, workload.MerchantCount)
	for rank := range min(workload.MerchantCount*workload.AddressesPerMerchant, workload.WalletCount) {
		merchant := rank % workload.MerchantCount
		account := p.resolveAccount(p.receivers.getWallet(uint64(rank)))
		p.merchantAccounts[merchant] = append(p.merchantAccounts[merchant], account)
	}

	nextBurstAt := workload.BurstInterval
	for batchIndex, now := 0, time.Duration(0); now < workload.Duration; batchIndex++ {
		for ; workload.BurstCount > 0 && nextBurstAt <= now; nextBurstAt += workload.BurstInterval {
			p.addBurst(nextBurstAt)
		}
		for range workload.BatchSize {
			p.addPayment(now, batchIndex)
		}
		meanInterval := float64(time.Second) * float64(workload.BatchSize) / workload.getRate(now)
		now += time.Duration(random.ExpFloat64() * meanInterval)
	}
	// A copy lets the collector free accountsByWallet.
	return new(p.plan)
}

func (p *planner) addPayment(now time.Duration, batchIndex int) {
	if share := p.workload.UnfundedShare; share > 0 && p.random.Float64() < share {
		sender := p.senders.getWallet(p.random.Uint64N(p.senders.count))
		payment := checker.Payment{ScheduledAt: now, Sender: sender, Nonce: p.getNonce(sender), Flags: checker.FlagUnfunded}
		unfunded := p.drawTransfer(&payment, p.workload.MemoBytes)
		p.add(payment, unfunded, int(sender))
		return
	}
	payment := checker.Payment{ScheduledAt: now, Sender: p.senders.getWallet(p.senders.drawRank())}
	// A wallet keeps to one endpoint, so that its nonces arrive in order.
	endpoint := int(payment.Sender)
	if p.random.Float64() < p.workload.HotSenderShare {
		payment.Sender, payment.Flags = p.senders.getWallet(0), checker.FlagHotSender
		endpoint = int(p.getNonce(payment.Sender))
	}
	if p.workload.BatchSize > 1 || p.workload.IsSpread {
		endpoint = batchIndex
	}
	payment.Nonce = p.takeNonce(payment.Sender)

	twinDraw := p.random.Float64()
	isDuplicated := twinDraw < p.workload.DuplicateShare
	isRaced := !isDuplicated && twinDraw < p.workload.DuplicateShare+p.workload.ConflictShare
	if isRaced {
		payment.Flags |= checker.FlagConflict
	}
	original := p.drawTransfer(&payment, p.workload.MemoBytes)
	p.add(payment, original, endpoint)
	if isDuplicated || isRaced {
		twin := original
		twin.isTwin, twin.isDuplicate = true, isDuplicated
		if isRaced {
			twin.value++
		}
		p.add(payment, twin, endpoint+1+p.random.IntN(max(1, len(p.endpoints)-1)))
	}
}

// addBurst adds large payments from uniformly drawn senders, and one payment over the size limit.
func (p *planner) addBurst(now time.Duration) {
	for index := range p.workload.BurstCount + 1 {
		payment := checker.Payment{ScheduledAt: now, Flags: checker.FlagLarge}
		payment.Sender = p.senders.getWallet(p.random.Uint64N(p.senders.count))
		memoBytes := p.workload.BurstMemoBytes
		if index == p.workload.BurstCount {
			payment.Nonce, memoBytes = p.getNonce(payment.Sender), chain.MaxPaymentBytes
			payment.Flags |= checker.FlagOversized
		} else {
			payment.Nonce = p.takeNonce(payment.Sender)
		}
		large := p.drawTransfer(&payment, memoBytes)
		p.add(payment, large, int(payment.Sender))
	}
}

func (p *planner) getNonce(wallet uint32) uint32 {
	account := p.resolveAccount(wallet)
	return p.sendCounts[account]
}

func (p *planner) takeNonce(wallet uint32) uint32 {
	account := p.resolveAccount(wallet)
	p.sendCounts[account]++
	return p.sendCounts[account] - 1
}

const maxTransferValue = 1_000_000

// drawTransfer draws the receiver and the value, and sets payment.Merchant.
func (p *planner) drawTransfer(payment *checker.Payment, memoBytes int) transfer {
	rank := p.receivers.drawRank()
	if p.random.Float64() < p.workload.HotReceiverShare {
		rank = 0
	}
	if merchantCount := uint64(p.workload.MerchantCount); rank < merchantCount*uint64(p.workload.AddressesPerMerchant) {
		payment.Merchant = uint32(1 + rank%merchantCount)
	}
	return transfer{
		sender: p.resolveAccount(payment.Sender), receiver: p.resolveAccount(p.receivers.getWallet(rank)),
		value: 1 + p.random.Uint32N(maxTransferValue-1), memoBytes: uint32(memoBytes),
	}
}

func (p *planner) add(payment checker.Payment, transfer transfer, endpoint int) {
	transfer.endpoint = uint8(endpoint % len(p.endpoints))
	payment.PlannedNode = p.endpoints[transfer.endpoint]
	payment.AnsweringNode = payment.PlannedNode
	p.payments, p.transfers = append(p.payments, payment), append(p.transfers, transfer)
	extraCount := max(0, p.workload.CallCount-1)
	if transfer.isDuplicate {
		p.extraReceivers = append(p.extraReceivers, p.extraReceivers[len(p.extraReceivers)-extraCount:]...)
		return
	}
	for range extraCount {
		p.extraReceivers = append(p.extraReceivers, p.resolveAccount(p.receivers.getWallet(p.receivers.drawRank())))
	}
}
