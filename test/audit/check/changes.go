package check

import (
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/zamora-pay/zanzibar/test/audit/proof"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

func (c *checker) checkChangeList(verifier proof.Verifier) {
	c.Counts["configuration changes"] = int64(len(c.Chain.Changes))
	if err := verifier.VerifyChanges(c.Chain.Changes); err != nil {
		c.expectf(KeyChanges, false, "the final configuration changes are invalid: %v", err)
	}
}

// checkProofKeys requires that a proof leads to the keys that the final chain gives its block. With the checks of its
// signatures, it follows that a new key signs from its height on, and the replaced key only before.
func (c *checker) checkProofKeys(p probeCase) {
	var changes []record.Change
	var err error
	if list := p.result.Get("configChanges"); list.Exists() {
		err = json.Unmarshal([]byte(list.Raw), &changes)
	}
	genesis, block := c.Plan.Genesis, uint64(p.position.Block)
	actual, expected, original := proof.GetKeys(genesis, changes, block), proof.GetKeys(genesis, c.Chain.Changes, block), proof.GetKeys(genesis, nil, block)
	if isRight := err == nil && reflect.DeepEqual(actual, expected); !isRight || !reflect.DeepEqual(expected, original) {
		c.expect(KeyChanges, isRight, func() string {
			return fmt.Sprintf("%s: it has the keys %v, expected %v", p.describe(), actual, expected)
		})
	}
}
