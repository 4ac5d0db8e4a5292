package chainview

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// BlockConditionKey is the only member of the parameter that carries a BlockCondition.
const BlockConditionKey = "requireFinalBlock"

// BlockCondition names a block that must be final on the node that answers a read.
type BlockCondition struct {
	Number    hexutil.Uint64 `json:"number"`
	Timestamp hexutil.Uint64 `json:"timestamp"`
	Hash      common.Hash    `json:"hash"`
}
