package walletapi

import (
	"encoding/json"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// getFinalityCertificate gives null for a block that is not final. Unlike a finality proof, it serves an empty block.
func (a *api) getFinalityCertificate(call *jsonrpc.Call) ([]byte, error) {
	reference, err := a.resolveBlockParams(call)
	if reference == nil || reference.status != chainview.StatusFinal {
		return nil, err
	}
	seal, err := a.loadReferencedSeal(call.Context(), reference)
	if err != nil {
		return nil, err
	}
	certificate, err := a.backend.GetFinalityCertificate(call.Context(), chain.SummarizeBlock(seal))
	if err != nil {
		return nil, err
	}
	return json.Marshal(proof.NewBlockCertificate(certificate))
}
