// Command marketplace runs one checkout on a devnet. The buyer signs one payment that names the order, expires with the
// quote, and splits the price between the seller and the marketplace. The marketplace pays the fee. The seller checks
// its own part offline, and later the order is refunded.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/big"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/client"
)

const (
	// quoteValidity is how long the price holds. A declined payment can execute until then, and never afterwards.
	quoteValidity = 3 * time.Second
	runTimeout    = time.Minute
	sellerShare   = 9500
	commission    = 500
)

var (
	gatewayURLs = flag.String("url", "http://127.0.0.1:8545", "comma-separated gateway URLs")
	genesisPath = flag.String("genesis", "devnet/genesis.json", "genesis file")
	tokenPath   = flag.String("token-file", "", "file with a token for a private chain (default: $ZANZIBAR_TOKEN)")
)

// party is an account with its key. Each would keep its own in a real system.
type party struct {
	key     client.Signer
	address common.Address
}

func newParty(seed string) party {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(seed)))
	return party{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

type marketplace struct {
	chain    *client.Client
	verifier *client.Verifier
	// operator takes the commission and pays every fee, so the buyer needs exactly the price.
	operator, buyer, seller party
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), runTimeout)
	err := runOrder(ctx)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
}

func runOrder(ctx context.Context) error {
	verifier, err := client.LoadVerifier(*genesisPath)
	if err != nil {
		return err
	}
	tokens, err := client.FindTokenSource(*tokenPath)
	if err != nil {
		return err
	}
	chain, err := client.New(strings.Split(*gatewayURLs, ","), client.Options{Token: tokens})
	if err != nil {
		return err
	}
	defer chain.Close()
	m := &marketplace{
		chain: chain, verifier: verifier,
		operator: newParty("zanzibar devnet wallet 2"), buyer: newParty(rand.Text()), seller: newParty(rand.Text()),
	}
	order := []byte("order " + rand.Text()[:8])

	// The buyer has no money yet. Payday comes only after the first attempt has expired, so that one stays unpaid.
	if _, err := m.checkOut(ctx, order); !errors.Is(err, errDeclined) {
		return errors.Join(errors.New("the first checkout was not declined"), err)
	}
	if _, err := m.pay(ctx, m.operator, newCall(m.buyer, sellerShare+commission, []byte("salary"))); err != nil {
		return err
	}
	hash, err := m.checkOut(ctx, order)
	if err != nil {
		return err
	}
	if err := m.checkSale(ctx, hash, order); err != nil {
		return err
	}
	if err := m.refund(ctx, order); err != nil {
		return err
	}
	balance, err := chain.GetBalance(ctx, m.buyer.address)
	if err == nil {
		fmt.Printf("refunded: the buyer has %s\n", balance)
	}
	return err
}

func newCall(receiver party, amount int64, memo []byte) client.Call {
	return client.NewTransferCall(client.NativeAsset, receiver.address, big.NewInt(amount), memo)
}

func (m *marketplace) checkOut(ctx context.Context, order []byte) (common.Hash, error) {
	return m.pay(ctx, m.buyer, newCall(m.seller, sellerShare, order), newCall(m.operator, commission, order))
}

// refund takes two payments, because each party signs for its own money.
func (m *marketplace) refund(ctx context.Context, order []byte) error {
	memo := append([]byte("refund of "), order...)
	if _, err := m.pay(ctx, m.seller, newCall(m.buyer, sellerShare, memo)); err != nil {
		return err
	}
	_, err := m.pay(ctx, m.operator, newCall(m.buyer, commission, memo))
	return err
}

var errDeclined = errors.New("the payment is declined, and will never execute")

// pay returns the hash of the payment. Only after errDeclined may the caller sign another for the same debt.
func (m *marketplace) pay(ctx context.Context, payer party, calls ...client.Call) (common.Hash, error) {
	chainID := m.verifier.GetChainID()
	signed, err := m.chain.SignEnvelope(ctx, payer.key, client.Envelope{
		Calls: calls, ValidBefore: time.Now().Add(quoteValidity), IsSponsored: true, ChainID: chainID,
	})
	if err != nil {
		return common.Hash{}, err
	}
	// A real marketplace compares signed.GetEnvelope() with its order here, and stores the result with the order.
	sponsored, err := signed.Sponsor(m.operator.key, chainID)
	if err != nil {
		return common.Hash{}, err
	}
	result := m.chain.SendEnvelope(ctx, sponsored)
	if result.MayExecute {
		fmt.Printf("open: %v\n", result.Err)
		result = m.chain.ResolveEnvelope(ctx, sponsored)
	}
	switch {
	case result.IsPaid:
		return result.Receipt.Hash, nil
	case result.IsSafeToSignAgain:
		fmt.Printf("declined: %v\n", result.Err)
		return common.Hash{}, errDeclined
	}
	return common.Hash{}, result.Err
}

// checkSale is the seller's check. It trusts only the genesis file. With the seller's own token on a private chain, the
// proof discloses only the seller's transfer.
func (m *marketplace) checkSale(ctx context.Context, hash common.Hash, order []byte) error {
	payment, _, err := m.chain.ProvePayment(ctx, m.verifier, hash)
	if err != nil {
		return err
	}
	received := payment.ComputeReceivedWithMemo(m.seller.address, client.NativeAsset, order)
	if received.Cmp(big.NewInt(sellerShare)) < 0 {
		return fmt.Errorf("payment %s pays the seller %s for %s, expected %d", hash, received, order, sellerShare)
	}
	fmt.Printf("sold: %s is %s, and the seller has %s\n", order, payment.Status, received)
	return nil
}
