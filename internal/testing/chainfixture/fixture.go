// Package chainfixture builds valid chains, forks and an in-memory backend for the tests of
// proofs, readers, the auditor and the SDK.
package chainfixture

import (
	"crypto/ed25519"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// WalletCount is the number of funded devnet wallets.
const WalletCount = 16

const brokerCount = 5

// Network is a genesis with the private keys of its nodes.
type Network struct {
	Genesis   *chain.Genesis
	Producers []chain.Signer
	Brokers   []chain.Signer
	// Approvers are the producers that approve the changes of ChangeSetting.
	Approvers []uint8
	accounts  *ledger.Ledger
	changes   []chain.ConfigChange
}

// must returns value, and panics on an error, which is a mistake in the calling test.
func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// NewNetwork returns a network whose keys derive from seed.
func NewNetwork(seed byte) *Network { return NewNetworkOfSize(seed, membership.DefaultSize) }

// NewNetworkOfSize is NewNetwork with producerCount producers.
func NewNetworkOfSize(seed byte, producerCount int) *Network {
	return newNetwork(seed, chain.NewDefaultGenesis(), producerCount)
}

// NewVersion1Network is NewNetwork with the default genesis of the releases that had only chain.ProtocolVersion1.
func NewVersion1Network(seed byte) *Network {
	genesis := chain.NewDefaultGenesis()
	genesis.SetProtocolVersion(chain.ProtocolVersion1)
	genesis.BlockGasLimit, genesis.BlockByteLimit = 10_000_000_000, 64<<20
	return newNetwork(seed, genesis, membership.DefaultSize)
}

func newNetwork(seed byte, genesis *chain.Genesis, producerCount int) *Network {
	network := &Network{Genesis: genesis, accounts: must(allocation.Build(genesis, WalletCount, nil, func(int, int) {}))}
	for producer := 0; producer < producerCount; producer += 2 {
		network.Approvers = append(network.Approvers, uint8(producer))
	}
	var seeds [][ed25519.SeedSize]byte
	var keys []chain.PublicKey
	for index := range byte(producerCount + brokerCount) {
		seeds = append(seeds, [ed25519.SeedSize]byte{seed, index})
		keys = append(keys, chain.PublicKey(ed25519.NewKeyFromSeed(seeds[index][:]).Public().(ed25519.PublicKey)))
	}
	genesis.ProducerKeys, genesis.BrokerKeys = keys[:producerCount], keys[producerCount:]
	var signers []chain.Signer
	for _, keySeed := range seeds {
		signers = append(signers, chain.NewSigner(genesis, keySeed))
	}
	network.Producers, network.Brokers = signers[:producerCount], signers[producerCount:]
	return network
}

// CloneAccounts returns the opening balances.
func (n *Network) CloneAccounts() *ledger.Ledger { return n.accounts.Clone() }

// SignPayment returns a payment from the devnet wallet with index sender.
func (n *Network) SignPayment(sender, nonce uint64, receiver common.Address, value int64, memo []byte) *chain.Payment {
	_, greatestBaseFee := n.GetSchedule().GetBaseFeeRange(0)
	chainID := new(big.Int).SetUint64(n.Genesis.ChainID)
	transaction := types.MustSignNewTx(allocation.DeriveDevnetKey(sender), types.LatestSignerForChainID(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: nonce, To: &receiver, Value: big.NewInt(value), Data: memo,
		Gas: chain.ComputeGasUsed(memo, 0, 0), GasFeeCap: new(big.Int).SetUint64(greatestBaseFee),
	})
	payment := must(chain.ParsePayment(n.Genesis, must(transaction.MarshalBinary())))
	payment.Sender = allocation.DeriveDevnetAddress(sender)
	return payment
}

// Certify returns a certificate for promised. Broker i acknowledges acknowledged[i].
func (n *Network) Certify(promised *chain.Entry, acknowledged ...*chain.Entry) *chain.Certificate {
	certificate := &chain.Certificate{Prefix: promised.Prefix()}
	owner := n.Genesis.Members().GetEpochOwner(promised.Epoch)
	certificate.Signature = n.Producers[owner].Sign(
		chain.DomainCertificate, promised.Block, promised.Prefix().Statement(owner),
	)
	for broker, entry := range acknowledged {
		certificate.Acks = append(certificate.Acks, chain.BrokerAck{
			Broker: uint8(broker), Prefix: entry.Prefix(),
			Signature: n.Brokers[broker].Sign(chain.DomainBrokerAck, entry.Block, entry.Prefix().Statement(uint8(broker))),
		})
	}
	return certificate
}

// SignFinality returns the certificate of block with the signatures of the producers with those indexes.
func (n *Network) SignFinality(block chain.BlockSummary, producers ...uint8) chain.FinalityCertificate {
	certificate := chain.FinalityCertificate{Block: block}
	for _, producer := range producers {
		certificate.Signatures = append(certificate.Signatures, chain.SignFinality(block, producer, n.Producers[producer]))
	}
	return certificate
}
