package archiveclient

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// CountProducers returns the number of endpoints.
func (c *Client) CountProducers() int { return len(c.producers) }

// ListStatuses waits for every producer. The error is nil only if all answered. An element may be nil.
func (c *Client) ListStatuses(ctx context.Context) ([]*archiveapi.Status, error) {
	return askAll(ctx, c, archiveapi.StatusMethod, &archiveapi.Query{}, func(*archiveapi.Status) bool { return false })
}

// omissionKey is set in a context whose questions to all producers leave out source, and do not fail for it.
type omissionKey struct{ source *producer }

func (c *Client) listAskedProducers(ctx context.Context) []*producer {
	isOmitted := func(source *producer) bool { return ctx.Value(omissionKey{source}) != nil }
	return slices.DeleteFunc(slices.Clone(c.producers), isOmitted)
}

// CountAskedProducers returns the number of endpoints that ctx does not omit.
func (c *Client) CountAskedProducers(ctx context.Context) int { return len(c.listAskedProducers(ctx)) }

// ListSufficientStatuses is ListStatuses that also succeeds once minCompleteCount producers have reported a complete
// history. The context that it returns omits the producers that have not answered.
func (c *Client) ListSufficientStatuses(
	ctx context.Context, minCompleteCount int,
) ([]*archiveapi.Status, context.Context, error) {
	isEnough := func(*archiveapi.Status) bool { return false }
	statuses, failed := collectAnswers(ctx, c, archiveapi.StatusMethod, &archiveapi.Query{}, isEnough)
	completeCount := 0
	for _, status := range statuses {
		if status != nil && status.IsComplete {
			completeCount++
		}
	}
	if len(statuses) == 0 || len(failed.sources) > 0 && completeCount < minCompleteCount {
		return nil, ctx, failed.summarize()
	}
	for _, source := range failed.sources {
		ctx = context.WithValue(ctx, omissionKey{source}, true)
	}
	return statuses, ctx, nil
}

// ListInventories is ListStatuses for inventories.
func (c *Client) ListInventories(ctx context.Context) ([]*archiveapi.Inventory, error) {
	return askAll(ctx, c, archiveapi.InventoryMethod, &archiveapi.Query{}, func(*archiveapi.Inventory) bool { return false })
}

// ListReachableInventories returns the inventories that arrive, and a context whose requests wait for none of the other producers.
func (c *Client) ListReachableInventories(ctx context.Context) ([]*archiveapi.Inventory, context.Context) {
	inventories, failed := collectAnswers(ctx, c, archiveapi.InventoryMethod, &archiveapi.Query{}, func(*archiveapi.Inventory) bool { return false })
	for _, source := range failed.sources {
		ctx = context.WithValue(ctx, exclusionKey{source}, true)
	}
	return inventories, ctx
}

// ListCertificateCounts returns the counts for blocks, of each producer that answers promptly, or at all if waitsForAll is set. An element may be nil.
func (c *Client) ListCertificateCounts(ctx context.Context, blocks history.Range, waitsForAll bool) ([]*[]archiveapi.CertificateCount, error) {
	return askAll(ctx, c, archiveapi.CertificateCountsMethod, &archiveapi.Query{From: chain.Slot{Block: blocks.First}, Height: blocks.Last},
		func(*[]archiveapi.CertificateCount) bool { return !waitsForAll })
}

// CompareBlock asks one endpoint whether block is on its final chain.
func (c *Client) CompareBlock(ctx context.Context, producerIndex int, block archiveapi.BlockID) (*archiveapi.Comparison, error) {
	answer, err := c.producers[producerIndex].send(ctx, archiveapi.CompareMethod, &archiveapi.Query{Height: block.Number, Hash: block.Hash})
	if err != nil {
		return nil, err
	}
	defer answer.close()
	comparison, err := decodeAnswer[archiveapi.Comparison](answer)
	if comparison == nil && err == nil {
		return nil, errors.New("the answer has no comparison")
	}
	return comparison, err
}

// ReadIndex passes to consume a producer's index of blocks, and another one if consume fails.
func (c *Client) ReadIndex(ctx context.Context, blocks history.Range, consume func(io.Reader) error) error {
	return c.call(ctx, archiveapi.IndexMethod, &archiveapi.Query{From: chain.Slot{Block: blocks.First}, Height: blocks.Last}, func(answer *response) error { return consume(answer) })
}

// ReadSegment passes to consume a producer's segment of the first of blocks, and another one if consume fails.
func (c *Client) ReadSegment(
	ctx context.Context, blocks history.Range, consume func(history.Range, io.Reader) error,
) error {
	arguments := &archiveapi.Query{From: chain.Slot{Block: blocks.First}, Height: blocks.Last}
	return c.call(ctx, archiveapi.SegmentMethod, arguments, func(answer *response) error {
		received, err := archiveapi.ReadSegmentHeader(answer, blocks)
		if err != nil {
			return err
		}
		return consume(received, answer)
	})
}

// UploadCertificates sends uploaded, which is newest first and not empty, to one endpoint. It returns the blocks that need not be sent again.
func (c *Client) UploadCertificates(ctx context.Context, producerIndex int, uploaded []chain.BlockCertificates) ([]uint64, error) {
	body := append(chain.MustEncodeRLP(uploaded[0].Block), chain.MustEncodeRLP(uploaded)...)
	answer, err := c.producers[producerIndex].post(ctx, archiveapi.UploadMethod, body)
	if err != nil {
		return nil, err
	}
	defer answer.close()
	confirmed, err := decodeAnswer[[]uint64](answer)
	if confirmed == nil {
		return nil, err
	}
	return *confirmed, nil
}

// FetchVoidSet returns all that the producers in reach know of blocks. It fails only if none answers.
func (c *Client) FetchVoidSet(ctx context.Context, blocks history.Range) (merged history.VoidSet, _ error) {
	answers, err := askAll(ctx, c, archiveapi.VoidSetMethod, &archiveapi.Query{From: chain.Slot{Block: blocks.First}, Height: blocks.Last},
		func(answer *history.VoidSet) bool { return answer.Coverage.Covers(blocks.Last, blocks.Last) })
	for _, answer := range answers {
		if answer != nil {
			merged, err = merged.Merge(*answer), nil
		}
	}
	return merged, err
}
