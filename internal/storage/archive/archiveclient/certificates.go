package archiveclient

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// certificateLookupTimeout bounds the wait for a silent producer, which may have a better certificate.
	certificateLookupTimeout = time.Second
)

// FindCertificate implements Reader. It asks all producers, and reports an absence only if all of them do.
func (c *Client) FindCertificate(ctx context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error) {
	merged, _, err := c.mergeCertificates(ctx, slot, hash)
	if merged = merged.Select(slot.Index, hash); !merged.IsEmpty() {
		return merged, nil
	}
	return merged, err
}

// FetchCertificates merges the answers to CertificatesMethod. The error is nil if no producer can have more.
func (c *Client) FetchCertificates(ctx context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error) {
	merged, answerCount, err := c.mergeCertificates(ctx, slot, hash)
	if answerCount > 0 && errors.Is(err, chainview.ErrPruned) {
		return merged, nil
	}
	return merged, err
}

// mergeCertificates returns an error unless every producer answers. One that has pruned the block may have held the only certificate.
func (c *Client) mergeCertificates(ctx context.Context, slot chain.Slot, hash common.Hash) (merged chain.BlockCertificates, answerCount int, _ error) {
	release, err := c.certificates.Acquire(ctx)
	if err != nil {
		return merged, 0, err
	}
	defer release(0)
	ctx, cancel := context.WithTimeout(ctx, certificateLookupTimeout)
	defer cancel()
	answers, err := askAll(ctx, c, archiveapi.CertificatesMethod, &archiveapi.Query{Height: slot.Block, From: slot, Hash: hash},
		func(answer *chain.BlockCertificates) bool { return !answer.Select(slot.Index, hash).IsEmpty() })
	for _, answer := range answers {
		if answer != nil {
			merged = merged.Merge(*answer)
		}
	}
	return merged, len(answers), err
}
