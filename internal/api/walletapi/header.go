package walletapi

import (
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
)

// getHeader reads only the seal, so its cost does not depend on the block's payments. The pending block has no header yet.
func (a *api) getHeader(call *jsonrpc.Call) ([]byte, error) {
	selector, err := parseBlockParams(call)
	if err != nil || selector.kind == selectPending {
		return nil, err
	}
	reference, err := a.resolveNewestBlock(call, selector)
	if reference == nil {
		return nil, err
	}
	entry, err := a.loadReferencedSeal(call.Context(), reference)
	if err != nil {
		return nil, err
	}
	seal := entry.Seal()
	return append(appendHeaderFields(nil, seal.Header, &seal.BlockHash), '}'), nil
}
