package archiveclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// MergeFilterCursor offers a cursor to node, and returns the one that it then has.
func (c *Client) MergeFilterCursor(
	ctx context.Context, node wire.NodeID, offer archiveapi.FilterCursorOffer,
) (held chainview.FilterCursor, _ error) {
	index := slices.IndexFunc(c.producers, func(source *producer) bool { return source.Node == node })
	if index < 0 {
		return held, fmt.Errorf("%s has no endpoint", node)
	}
	response, err := c.producers[index].post(ctx, archiveapi.FilterCursorMethod, chain.MustEncodeRLP(&offer))
	if errors.Is(err, chainview.ErrUnknownArchiveMethod) {
		return held, chainview.ErrNoFilterCursors
	}
	if err != nil {
		return held, err
	}
	defer response.close()
	answer, err := decodeAnswer[chainview.FilterCursor](response)
	if answer == nil || err != nil {
		return held, fmt.Errorf("decode the answer of %s: %w", node, err)
	}
	return *answer, nil
}
