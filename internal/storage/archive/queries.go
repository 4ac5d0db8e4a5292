package archive

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
)

var _ archiveapi.Reader = (*Store)(nil)

// answerQuery returns the local answer, after a short wait for height, or else that of the peers. They may
// retain what this producer has pruned, or have a part of the pruned index that it lacks.
func answerQuery[Result any](
	ctx context.Context, s *Store, height uint64, local func(archiveapi.Lookups) (Result, error),
	remote func(*archiveclient.Client) (Result, error),
) (Result, error) {
	result, err := local(s)
	if err != nil && !errors.Is(err, chainview.ErrPruned) {
		s.WaitForStoredHeight(ctx, height)
		result, err = local(s)
	}
	if archiveapi.NeedsColdLookup(s, err) {
		result, err = local(s.GetColdLookups())
	}
	if err == nil || s.options.Remote == nil {
		return result, archiveapi.MarkUnavailable(err)
	}
	result, remoteErr := remote(s.options.Remote)
	return result, s.selectError(err, remoteErr)
}

// selectError returns the outcome of a query that failed locally with localErr, and that the peers ended with remoteErr.
// What is pruned here counts as pruned although a peer does not answer, unless a peer is known to retain more.
func (s *Store) selectError(localErr, remoteErr error) error {
	if errors.Is(remoteErr, chainview.ErrUnknownArchiveMethod) {
		return remoteErr
	}
	isLocalMoreExact := errors.Is(localErr, chainview.ErrPaymentPruned) && errors.Is(remoteErr, chainview.ErrPruned)
	if isLocalMoreExact || errors.Is(localErr, chainview.ErrPruned) && errors.Is(remoteErr, chainview.ErrUnavailable) && !s.isPeerRetentionLonger.Load() {
		return localErr
	}
	return remoteErr
}

// GetBlock implements Reader.
func (s *Store) GetBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	return answerQuery(ctx, s, number, func(local archiveapi.Lookups) (*chain.Block, error) {
		encoded, err := local.ReadEncodedBlock(number)
		if err != nil {
			return nil, err
		}
		return chain.DecodeBlock(encoded)
	}, func(remote *archiveclient.Client) (*chain.Block, error) { return remote.GetBlock(ctx, number) })
}

// GetSeal implements Reader.
func (s *Store) GetSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	return answerQuery(ctx, s, number,
		func(local archiveapi.Lookups) (*chain.Entry, error) {
			return local.ReadSeal(number)
		},
		func(remote *archiveclient.Client) (*chain.Entry, error) { return remote.GetSeal(ctx, number) })
}

// GetPaymentAt implements Reader.
func (s *Store) GetPaymentAt(ctx context.Context, slot chain.Slot) (*archiveapi.PaymentLocation, error) {
	return answerQuery(ctx, s, slot.Block,
		func(local archiveapi.Lookups) (*archiveapi.PaymentLocation, error) {
			return local.ReadPaymentAt(slot)
		},
		func(remote *archiveclient.Client) (*archiveapi.PaymentLocation, error) {
			return remote.GetPaymentAt(ctx, slot)
		})
}

// FindBlock implements Reader.
func (s *Store) FindBlock(ctx context.Context, hash common.Hash, through uint64) (uint64, bool, error) {
	found, err := answerQuery(ctx, s, through,
		func(local archiveapi.Lookups) (*archiveapi.BlockNumber, error) {
			return local.FindLocalBlock(hash, through)
		},
		func(remote *archiveclient.Client) (*archiveapi.BlockNumber, error) {
			return remote.FindBlockNumber(ctx, hash, through)
		})
	if found == nil {
		return 0, false, err
	}
	return found.Number, true, nil
}

// FindPayment implements Reader.
func (s *Store) FindPayment(ctx context.Context, hash common.Hash, through uint64) (*archiveapi.PaymentLocation, error) {
	return answerQuery(ctx, s, through,
		func(local archiveapi.Lookups) (*archiveapi.PaymentLocation, error) {
			return archiveapi.FindPaymentInScope(local, hash, through, chainview.GetIntentScope(ctx))
		},
		func(remote *archiveclient.Client) (*archiveapi.PaymentLocation, error) {
			return remote.FindPayment(ctx, hash, through)
		})
}

// GetVoids implements Reader.
func (s *Store) GetVoids(ctx context.Context, from, to uint64) ([]chain.VoidMark, error) {
	return answerQuery(ctx, s, to,
		func(local archiveapi.Lookups) ([]chain.VoidMark, error) {
			return local.ReadVoids(from, to)
		},
		func(remote *archiveclient.Client) ([]chain.VoidMark, error) { return remote.GetVoids(ctx, from, to) })
}

// ListPayments implements Reader.
func (s *Store) ListPayments(ctx context.Context, address common.Address, from chain.Slot, through uint64, limit int) ([]archiveapi.PaymentLocation, error) {
	return archiveapi.CollectPages(from, limit, func(from chain.Slot, limit int) (*archiveapi.PaymentPage, error) {
		// The local lookups take no context, and each page may wait for the object storage.
		if err := ctx.Err(); err != nil {
			return nil, archiveapi.MarkUnavailable(err)
		}
		return answerQuery(ctx, s, through,
			func(local archiveapi.Lookups) (*archiveapi.PaymentPage, error) {
				return local.ReadPaymentPage(address, from, through, limit)
			},
			func(remote *archiveclient.Client) (*archiveapi.PaymentPage, error) {
				return remote.FetchPaymentPage(ctx, address, from, through, limit)
			})
	})
}
