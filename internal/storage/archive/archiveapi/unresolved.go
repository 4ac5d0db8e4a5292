package archiveapi

import "github.com/ethereum/go-ethereum/common"

// UnresolvedAnswer is the encoding of a chainview.HolderAnswer. Raw is empty if the producer lacks the payment.
type UnresolvedAnswer struct {
	Raw            []byte
	Sender         common.Address
	MayLackBatches bool
}
