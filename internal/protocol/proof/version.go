package proof

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// The versions of a proof of either kind. Its block and its fields decide which one it has.
const (
	// BaseFormatVersion is for a block of chain.ProtocolVersion1, whose statements name no members.
	BaseFormatVersion = 1
	// ChangedKeysFormatVersion is BaseFormatVersion with ConfigChanges.
	ChangedKeysFormatVersion = 2
	// MembersFormatVersion has Members, and may have ConfigChanges and Transfers.
	MembersFormatVersion = 3
	// TransactionFormatVersion is MembersFormatVersion with Transfers.Transaction.
	TransactionFormatVersion = 4
)

func selectVersion(members hexutil.Uint64, changes []chain.ConfigChange, transfers *Transfers) hexutil.Uint64 {
	switch {
	case members != 0 && transfers != nil && transfers.Transaction != nil:
		return TransactionFormatVersion
	case members != 0:
		return MembersFormatVersion
	case changes != nil:
		return ChangedKeysFormatVersion
	default:
		return BaseFormatVersion
	}
}

// versionedFields are the fields of a proof that depend on its version.
type versionedFields struct {
	version, block, members hexutil.Uint64
	changes                 []chain.ConfigChange
	transfers               *Transfers
}

// checkVersion learns the changes of a proof, and returns the producers of its block.
func (v *Verifier) checkVersion(fields versionedFields) (membership.Configuration, error) {
	var members membership.Configuration
	switch expected := selectVersion(fields.members, fields.changes, fields.transfers); {
	case fields.version != expected:
		return members, fmt.Errorf("version is %d with members %s and %d configChanges, expected %d",
			fields.version, fields.members, len(fields.changes), expected)
	case fields.changes != nil && len(fields.changes) == 0:
		return members, errors.New("configChanges is empty, expected at least one change or no such field")
	case fields.transfers != nil && fields.version < MembersFormatVersion:
		return members, fmt.Errorf("version is %d with transfers, expected %d", fields.version, MembersFormatVersion)
	}
	if err := v.LearnConfigChanges(fields.changes); err != nil {
		return members, err
	}
	members = v.signatures.GetMembers(uint64(fields.block))
	if expected := hexutil.Uint64(members.ID()); fields.members != 0 && fields.members != expected {
		return members, fmt.Errorf("members is %s, expected %s in block %d", fields.members, expected, fields.block)
	}
	return members, nil
}
