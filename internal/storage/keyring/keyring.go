// Package keyring reads the signing keys of a producer or a broker.
//
// A signing key file holds one or more PEM blocks: the key that the genesis lists, and the keys of configuration
// changes. The genesis cannot tell whose key one of those is, so its block names the chain and the node in PEM headers.
package keyring

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// File is the chain.Keyring of one node. It is safe for concurrent use.
type File struct {
	Path    string
	node    wire.NodeID
	genesis *chain.Genesis
	// mutex serializes the replacements of loaded.
	mutex  sync.Mutex
	loaded atomic.Pointer[loadedKeys]
}

// loadedKeys is immutable.
type loadedKeys struct {
	signers map[chain.PublicKey]chain.Signer
}

// GetSetting returns the setting that replaces the key of node, which is a producer or a broker.
func GetSetting(node wire.NodeID) chain.Setting {
	if node.Role == wire.RoleProducer {
		return chain.SettingProducerKey
	}
	return chain.SettingBrokerKey
}

// GetKey returns the public key with which node signs for block.
func GetKey(schedule chain.Schedule, node wire.NodeID, block uint64) chain.PublicKey {
	return schedule.GetKey(GetSetting(node), uint8(node.Index), block)
}

func buildHeaders(node wire.NodeID, genesis *chain.Genesis) map[string]string {
	return map[string]string{"Node": node.String(), "Genesis-Hash": genesis.ComputeHash().Hex()}
}

// Generate appends a new key for node to the file at path, which it creates if it is missing, and returns its public key.
func Generate(path string, node wire.NodeID, genesis *chain.Genesis) (chain.PublicKey, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return chain.PublicKey{}, err
	}
	return chain.PublicKey(publicKey), keyfile.Append(path, keyfile.Block{Key: key, Headers: buildHeaders(node, genesis)})
}

// Load reads the file at path, and checks that every key in it belongs to node.
func Load(path string, node wire.NodeID, genesis *chain.Genesis) (*File, error) {
	file := &File{Path: path, node: node, genesis: genesis}
	file.loaded.Store(&loadedKeys{signers: map[chain.PublicKey]chain.Signer{}})
	if err := file.Reload(); err != nil {
		return nil, err
	}
	return file, nil
}

// Reload adds the keys that the file has gained. On error nothing changes.
func (f *File) Reload() error {
	blocks, err := keyfile.ReadBlocks(f.Path)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	signers, headers := maps.Clone(f.loaded.Load().signers), buildHeaders(f.node, f.genesis)
	for index, block := range blocks {
		publicKey := chain.PublicKey(block.Key[ed25519.SeedSize:])
		if publicKey != GetKey(chain.Schedule{Genesis: f.genesis}, f.node, 0) && !maps.Equal(block.Headers, headers) {
			return fmt.Errorf("key %d in %s is not the key that the genesis lists for %s, nor one that was generated to replace it", index+1, f.Path, f.node)
		}
		if signers[publicKey] == nil {
			signers[publicKey] = chain.NewSigner(f.genesis, [ed25519.SeedSize]byte(block.Key.Seed()))
		}
	}
	f.loaded.Store(&loadedKeys{signers})
	return nil
}

// FindSigner implements chain.Keyring.
func (f *File) FindSigner(key chain.PublicKey) chain.Signer { return f.loaded.Load().signers[key] }

// FindMissingKey returns the first block from firstBlock on for which the file lacks the node's key, if there is one.
func (f *File) FindMissingKey(schedule chain.Schedule, firstBlock uint64) (block uint64, isMissing bool) {
	block = chain.NewestBlock
	checkBlock := func(number uint64) {
		if number <= block && f.FindSigner(GetKey(schedule, f.node, number)) == nil {
			block, isMissing = number, true
		}
	}
	checkBlock(firstBlock)
	for _, change := range schedule.Changes {
		checkBlock(max(uint64(change.Height), firstBlock))
	}
	return block, isMissing
}
