package main

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestProposalNeedsAKeyThatHasAPrivateKey(t *testing.T) {
	schedule := chainfixture.NewNetwork(1).GetSchedule()
	generatedKey, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for name, testCase := range map[string]struct{ publicKey, expectedError string }{
		"generated":     {common.Hash(generatedKey).Hex(), ""},
		"order 1":       {"0x0100000000000000000000000000000000000000000000000000000000000000", "no Ed25519 private key"},
		"order 2":       {"0xecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", "no Ed25519 private key"},
		"order 4":       {"0x0000000000000000000000000000000000000000000000000000000000000000", "no Ed25519 private key"},
		"order 8":       {"0xc7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", "no Ed25519 private key"},
		"mixed order":   {"0x9599999999999999999999999999999999999999999999999999999999999999", "no Ed25519 private key"},
		"not canonical": {"0xf0ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", "no Ed25519 private key"},
		"not a point":   {"0x0200000000000000000000000000000000000000000000000000000000000000", "public key"},
	} {
		t.Run(name, func(t *testing.T) {
			change, err := (&proposeFlags{nodeName: "producer-1", publicKey: testCase.publicKey}).buildChange(schedule, defaultNoticeBlockCount)
			require.NoError(t, err)
			path := filepath.Join(t.TempDir(), "key.json")
			require.NoError(t, changefile.Write(path, []chain.ConfigChange{*change}))
			// "propose" makes the first check, and "approve" and "submit" the second.
			_, readError := changefile.ReadProposal(path, schedule.Genesis)
			for _, err := range []error{schedule.ValidateProposal(change), readError} {
				if testCase.expectedError == "" {
					assert.NoError(t, err)
				} else {
					assert.ErrorIs(t, err, chain.ErrInvalidConfigChange)
					assert.ErrorContains(t, err, testCase.expectedError)
				}
			}
		})
	}
}

func TestChangeListNamesEveryApprover(t *testing.T) {
	change := &chain.ConfigChange{Approvals: []chain.Approval{{Producer: 0}, {Producer: 2}}}
	assert.Equal(t, "producer-0 and producer-2", formatApprovers(change))
	change.Approvals = append(change.Approvals, chain.Approval{Producer: 4})
	assert.Equal(t, "producer-0, producer-2 and producer-4", formatApprovers(change))
}
