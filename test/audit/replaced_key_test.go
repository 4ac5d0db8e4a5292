package audit_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// readGenesisKey returns the first key in the signing.key of node.
func (c *devnetCluster) readGenesisKey(t *testing.T, node string) ed25519.PrivateKey {
	data, err := os.ReadFile(filepath.Join(c.directory, "nodes", node, "signing.key"))
	require.NoError(t, err)
	block, _ := pem.Decode(data)
	require.NotNil(t, block)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	require.NoError(t, err)
	return key.(ed25519.PrivateKey)
}

// checkReplacedKey signs the finality of p, whose block follows a change of the key of producer-1, with the replaced key.
// A verifier that has the changes must refuse that proof. One that has none accepts it, which shows that the check can fail.
func (c *devnetCluster) checkReplacedKey(t *testing.T, p payment) {
	url := c.urls["gateway-0"]
	original := callMethod(t, url, record.MethodPaymentProof, p.hash).Get("result")
	require.True(t, original.Get("configChanges").Exists(), "the proof has no configChanges: %s", original)
	genesisHash := record.ParseHash(callMethod(t, url, "eth_getBlockByNumber", "0x0", false), "result.hash")
	const finalityTag, statementVersion = 7, 2
	block := slices.Concat(binary.BigEndian.AppendUint64(nil, record.ParseQuantity(original, "blockNumber")),
		record.ParseHash(original, "blockHash").Bytes(), binary.BigEndian.AppendUint32(nil, uint32(record.ParseQuantity(original, "transactionCount"))))
	members := binary.BigEndian.AppendUint16(nil, uint16(record.ParseQuantity(original, "members")))
	var signatures []any
	for producer := range uint64(*producerCount/2 + 1) {
		message := slices.Concat(genesisHash[:], []byte{finalityTag, statementVersion}, members, []byte{byte(producer)}, block)
		signature := ed25519.Sign(c.readGenesisKey(t, fmt.Sprint("producer-", producer)), message)
		signatures = append(signatures, map[string]any{"producer": hexutil.Uint64(producer), "signature": hexutil.Bytes(signature)})
	}
	proof := original.Value().(map[string]any)
	proof["signatures"] = signatures
	answer := substitution{record.MethodPaymentProof, p.hash, proof}
	require.NoError(t, c.requireRefusal(answer, p.hash), "the proof has the change and the replaced key")

	delete(proof, "configChanges")
	require.NoError(t, c.requireRefusal(answer, p.hash), "the proof omits the change, and no option is given")
	offlineDirectory := t.TempDir()
	genesisPath, proofPath := filepath.Join(offlineDirectory, "genesis.json"), filepath.Join(offlineDirectory, "proof.json")
	genesisJSON, err := os.ReadFile(filepath.Join(c.directory, "genesis.json"))
	require.NoError(t, err)
	proofJSON, err := json.Marshal(proof)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.WriteFile(genesisPath, genesisJSON, 0o644), os.WriteFile(proofPath, proofJSON, 0o644)))
	require.Contains(t, c.requireZanzibar(t, "verify", proofPath, "--genesis", genesisPath), "no list of changes was found")
	require.NoError(t, c.requireRefusal(answer, p.hash, "--genesis", genesisPath), "only the node has the change")
	changesPath := filepath.Join(c.parentDirectory, "changes.json")
	require.NoError(t, os.WriteFile(changesPath, []byte(c.requireZanzibar(t, "change", "list", "--json")), 0o644))
	require.NoError(t, c.requireRefusal(answer, p.hash, "--changes", changesPath), "the proof omits the change")
	c.requireZanzibar(t, "verify", p.hash, "--changes", changesPath)
}
