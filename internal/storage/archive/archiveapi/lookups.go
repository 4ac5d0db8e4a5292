package archiveapi

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Lookups are the answers of one producer, without its peers. A nil answer means that the object does not exist.
type Lookups interface {
	ReadEncodedBlock(number uint64) ([]byte, error)
	ReadSeal(number uint64) (*chain.Entry, error)
	ReadPaymentAt(slot chain.Slot) (*PaymentLocation, error)
	ReadPaymentPaths(slot chain.Slot, leafCounts []uint32) (*chain.PaymentPaths, error)
	FindLocalBlock(hash common.Hash, through uint64) (*BlockNumber, error)
	FindLocalPayment(hash common.Hash, through uint64) (*PaymentLocation, error)
	// IsForeignIntent is history.Index.IsForeignIntent for the indexes on the local disk.
	IsForeignIntent(key common.Hash, block uint64, senders []common.Address) (bool, error)
	FindLocalCertificates(slot chain.Slot, hash common.Hash) (*chain.BlockCertificates, error)
	FindLocalPageStart(address common.Address, end chain.Slot, limit int) (*chain.Slot, error)
	ReadPaymentPage(address common.Address, from chain.Slot, through uint64, limit int) (*PaymentPage, error)
	ReadVoids(from, to uint64) ([]chain.VoidMark, error)
	ReadFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, lastError error)
}

// TieredLookups answer from the local disk, and wrap chainview.ErrPruned if that does not suffice.
type TieredLookups interface {
	Lookups
	// GetColdLookups returns the lookups that also read the object storage, and so may be slow. It is nil without one.
	GetColdLookups() Lookups
}

// NeedsColdLookup reports whether a query that has failed on the local disk with err is to be repeated with the
// storage.
func NeedsColdLookup(store TieredLookups, err error) bool {
	return errors.Is(err, chainview.ErrPruned) && store.GetColdLookups() != nil
}

// LookUpInTiers returns the result of lookUp for the local disk, or else for the storage.
func LookUpInTiers[Result any](store TieredLookups, lookUp func(Lookups) (Result, error)) (Result, error) {
	result, err := lookUp(store)
	if NeedsColdLookup(store, err) {
		return lookUp(store.GetColdLookups())
	}
	return result, err
}

// AddBlock adds those of locations, which are of one block, that the listing of address includes. It returns their
// size.
func (p *PaymentPage) AddBlock(address common.Address, locations []PaymentLocation) (byteCount int) {
	for _, location := range locations {
		if history.IsIndexedUnder(location.Payment, address) {
			p.Locations = append(p.Locations, location)
			byteCount += len(location.Payment.Raw)
		}
		p.Next = chain.Slot{Block: location.Slot.Block, Index: location.Slot.Index + 1}
	}
	return byteCount
}
