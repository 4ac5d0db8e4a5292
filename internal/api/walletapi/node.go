package walletapi

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func (a *api) getNodeStatus(*jsonrpc.Call) ([]byte, error) {
	status := a.backend.GetStatus()
	if seal, _ := chainview.GetPublishedSeal(a.backend); seal != nil {
		status.SealedHeight = max(status.SealedHeight, seal.Block)
	}
	return json.Marshal(struct {
		Role          string         `json:"role"`
		Leader        string         `json:"leader"`
		SealedHeight  hexutil.Uint64 `json:"sealedHeight"`
		FinalHeight   hexutil.Uint64 `json:"finalHeight"`
		Preconfirming bool           `json:"preconfirming"`
		LogGateways   []string       `json:"logGateways"`
	}{
		status.Role, status.Leader, hexutil.Uint64(status.SealedHeight), hexutil.Uint64(status.FinalHeight),
		status.Preconfirming, append([]string{}, status.LogGateways...),
	})
}

// getSyncProgress reports a node that refuses reads at the head as syncing.
func (a *api) getSyncProgress(call *jsonrpc.Call) ([]byte, error) {
	if a.isFresh(call) {
		return []byte("false"), nil
	}
	view := a.getHeldView()
	buffer := appendQuantity(nil, `{"startingBlock":"0x0","currentBlock":`, getLatestSeal(view, call.IsProvisional()).Block)
	return append(appendQuantity(buffer, `,"highestBlock":`, view.Sealed().Block), '}'), nil
}
