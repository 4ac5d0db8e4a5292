package proof

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// Keys has the signing keys of one block.
type Keys struct{ Producers, Brokers []hexutil.Bytes }

// GetKeys applies docs/changes.md: a key has the value of the last change whose height has come.
func GetKeys(genesis record.Genesis, changes []record.Change, block uint64) Keys {
	keys := Keys{Producers: slices.Clone(genesis.ProducerKeys), Brokers: slices.Clone(genesis.BrokerKeys)}
	for _, change := range changes {
		list := map[string][]hexutil.Bytes{"producerKey": keys.Producers, "brokerKey": keys.Brokers}[change.Setting]
		if uint64(change.Height) <= block && uint64(change.Index) < uint64(len(list)) {
			list[change.Index] = change.Value
		}
	}
	return keys
}

// VerifyChanges returns nil if each change names the previous one, and the newest keys of a majority approved it.
func (v Verifier) VerifyChanges(changes []record.Change) error {
	previousHash := v.GenesisHash
	for index, change := range changes {
		fields, err := rlp.EncodeToBytes([]any{change.Version, change.PreviousHash, change.Height, change.Setting, change.Index, change.Value})
		hash := sha256.Sum256(fields)
		err = errors.Join(
			err,
			v.verifyProducerSignatures(
				GetKeys(v.Genesis, changes[:index], math.MaxUint64), claim{}, change.Approvals, approvalTag, hash,
			),
		)
		if err != nil {
			return fmt.Errorf("change %d: %w", index, err)
		} else if change.Version != 1 || change.PreviousHash != previousHash {
			return fmt.Errorf("change %d has version %d and previousHash %v, expected 1 and %v", index, change.Version, change.PreviousHash, previousHash)
		}
		previousHash = hash
	}
	return nil
}

// verifyClaim checks the version and the changes of a proof, and returns the keys that must have signed it.
func (v Verifier) verifyClaim(c claim) (Keys, error) {
	expected := 1 + min(1, len(c.ConfigChanges))
	if c.Members != 0 {
		expected = 3
		if allProducers := hexutil.Uint64(1)<<len(v.Genesis.ProducerKeys) - 1; c.Members != allProducers {
			return Keys{}, fmt.Errorf("members is %s, expected %s", c.Members, allProducers)
		}
	} else if len(v.Genesis.ProducerKeys) != unnamedMemberCount {
		return Keys{}, fmt.Errorf("members is missing on a chain of %d producers", len(v.Genesis.ProducerKeys))
	}
	if c.Version != hexutil.Uint64(expected) {
		return Keys{}, fmt.Errorf("version %d with %d configChanges, expected version %d", c.Version, len(c.ConfigChanges), expected)
	}
	return GetKeys(v.Genesis, c.ConfigChanges, uint64(c.BlockNumber)), v.VerifyChanges(c.ConfigChanges)
}
