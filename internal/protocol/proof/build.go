package proof

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Errors of Build.
var (
	// ErrNotCovered means that the certificate does not preconfirm the payment.
	ErrNotCovered = errors.New("the certificate does not cover the payment")
	// ErrEntriesMissing means that the certificate names entries beyond the given ones. A newer view may hold them.
	ErrEntriesMissing = errors.New("the certificate is ahead of the entries")
)

// maxCachedBlocks bounds a Cache. A tree takes 33 to 65 bytes per payment.
const maxCachedBlocks = 8

// Build returns the proof for the payment at index. entries are the entries of one block so far,
// from its first. Use a Cache for more than one proof.
func Build(entries []*chain.Entry, certificate *chain.Certificate, index uint32) (*Preconfirmation, error) {
	return new(Cache).Build(entries, certificate, index)
}

// Cache keeps the Merkle trees of the most recently used blocks. It is safe for concurrent use.
// The zero value is ready.
type Cache struct {
	mutex sync.Mutex
	trees *lru.BasicLRU[treeKey, *cachedTree]
}

// treeKey names the payments of a block, or with a non-zero root those of a detached certificate.
type treeKey struct {
	block    uint64
	root     common.Hash
	isSparse bool
}

type cachedTree struct {
	mutex sync.Mutex
	tree  tree
}

// Build is the function Build, but hashes only the payments that earlier calls have not seen.
func (c *Cache) Build(entries []*chain.Entry, certificate *chain.Certificate, index uint32) (*Preconfirmation, error) {
	err := checkCoverage(certificate, index)
	if err == nil {
		err = checkEntries(entries, certificate.Prefix.Position)
	}
	if err != nil {
		return nil, err
	}
	payments, release := c.lockSparseTree(entries)
	defer release()
	return assemble(payments, certificate, index)
}

// lockSparseTree returns the tree of entries, which are the start of a block. It is valid until release.
func (c *Cache) lockSparseTree(entries []*chain.Entry) (_ *tree, release func()) {
	cached := c.getTree(treeKey{block: entries[0].Block, isSparse: true})
	cached.mutex.Lock()
	cached.tree.attachEntries(entries)
	return &cached.tree, func() {
		cached.tree.detachEntries()
		cached.mutex.Unlock()
	}
}

func checkCoverage(certificate *chain.Certificate, index uint32) error {
	if certificate == nil || index >= certificate.Prefix.Position.Count {
		return fmt.Errorf("%w: index %d", ErrNotCovered, index)
	}
	return nil
}

// checkEntries fails unless entries are the start of the block of position, and have as many payments.
func checkEntries(entries []*chain.Entry, position chain.Position) error {
	if len(entries) == 0 || entries[len(entries)-1].Count < position.Count {
		return fmt.Errorf("%w: %s", ErrEntriesMissing, position)
	}
	first, last := entries[0], entries[len(entries)-1]
	if first.FirstIndex != 0 || first.Block != position.Block || last.Block != position.Block {
		return fmt.Errorf("%w: the entries are not a prefix of block %d", ErrNotCovered, position.Block)
	}
	return nil
}

// LoadAndBuild is Build for a block that is not in memory. It hashes all of it, and calls loadEntries only if the
// cached tree lacks a prefix of certificate. Concurrent calls share that load.
func (c *Cache) LoadAndBuild(certificate *chain.Certificate, index uint32, loadEntries func() ([]*chain.Entry, error)) (*Preconfirmation, error) {
	err := checkCoverage(certificate, index)
	if err != nil {
		return nil, err
	}
	position := certificate.Prefix.Position
	cached := c.getTree(treeKey{block: position.Block})
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.tree.hasPrefix(slices.MaxFunc(certificate.ListPrefixes(), compareCounts)) {
		return assemble(&cached.tree, certificate, index)
	}
	entries, err := loadEntries()
	if err == nil {
		err = checkEntries(entries, position)
	}
	if err != nil {
		return nil, err
	}
	cached.tree.update(entries, entries[len(entries)-1].Prefix())
	return assemble(&cached.tree, certificate, index)
}

// BuildDetached returns the proof for the payment at index of detached.PaymentHashes.
func (c *Cache) BuildDetached(detached *chain.DetachedCertificate, index uint32) (*Preconfirmation, error) {
	// The longest prefix identifies all the leaves.
	longest := slices.MaxFunc(detached.Certificate.ListPrefixes(), compareCounts)
	cached := c.getTree(treeKey{block: longest.Position.Block, root: longest.PaymentsRoot})
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.tree.getLeafCount() == 0 {
		for _, hash := range detached.PaymentHashes {
			cached.tree.addLeaf(hash)
		}
	}
	if index >= cached.tree.getLeafCount() {
		return nil, fmt.Errorf("%w: index %d", ErrNotCovered, index)
	}
	return assemble(&cached.tree, detached.Certificate, index)
}

func compareCounts(a, b chain.Prefix) int { return cmp.Compare(a.Position.Count, b.Position.Count) }

func (c *Cache) getTree(key treeKey) *cachedTree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.trees == nil {
		trees := lru.NewBasicLRU[treeKey, *cachedTree](maxCachedBlocks)
		c.trees = &trees
	}
	cached, isCached := c.trees.Get(key)
	if !isCached {
		cached = new(cachedTree)
		if c.trees.Len() == maxCachedBlocks {
			// The new tree takes the memory of the oldest. A caller that still holds that one finds it empty, and fills it again.
			if _, oldest, _ := c.trees.RemoveOldest(); oldest.mutex.TryLock() {
				cached.tree, oldest.tree = oldest.tree, tree{}
				oldest.mutex.Unlock()
				cached.tree.clear()
			}
		}
		c.trees.Add(key, cached)
	}
	return cached
}

func assemble(payments pathSource, certificate *chain.Certificate, index uint32) (*Preconfirmation, error) {
	prefixes := certificate.ListPrefixes()
	members := hexutil.Uint64(certificate.Prefix.Members)
	preconfirmation := &Preconfirmation{
		Version:          selectVersion(members, nil, nil),
		Members:          members,
		TransactionHash:  payments.getLeaf(index),
		BlockNumber:      hexutil.Uint64(certificate.Prefix.Position.Block),
		TransactionIndex: hexutil.Uint64(index),
		Promise:          newStatement(certificate.Prefix, certificate.Signature),
	}
	if members != 0 {
		producers, err := membership.FromID(certificate.Prefix.Members)
		if err != nil {
			return nil, err
		}
		owner := producers.GetEpochOwner(certificate.Prefix.Position.Epoch)
		preconfirmation.Producer = OptionalIndex{Index: hexutil.Uint64(owner), IsSet: true}
	}
	preconfirmation.BrokerAcks = slices.Grow(preconfirmation.BrokerAcks, len(certificate.Acks))
	for index := range certificate.Acks {
		ack := &certificate.Acks[index]
		preconfirmation.BrokerAcks = append(preconfirmation.BrokerAcks,
			BrokerAck{Broker: hexutil.Uint64(ack.Broker), Statement: newStatement(ack.Prefix, ack.Signature)})
	}
	slices.SortFunc(preconfirmation.BrokerAcks, func(a, b BrokerAck) int { return cmp.Compare(a.Broker, b.Broker) })
	slices.SortFunc(prefixes, compareCounts)

	for prefixIndex, prefix := range prefixes {
		count := prefix.Position.Count
		if count > payments.getLeafCount() {
			return nil, fmt.Errorf("%w: %s", ErrEntriesMissing, prefix.Position)
		}
		if index >= count || !payments.hasPrefix(prefix) {
			return nil, fmt.Errorf("%w: %s is not a prefix of the entries with index %d", ErrNotCovered, prefix.Position, index)
		}
		if prefixIndex == 0 || count != prefixes[prefixIndex-1].Position.Count {
			preconfirmation.Paths = append(preconfirmation.Paths,
				Path{TransactionCount: hexutil.Uint64(count), Siblings: payments.buildPath(index, count)})
		}
	}
	return preconfirmation, nil
}

func newStatement(prefix chain.Prefix, signature chain.Signature) Statement {
	return Statement{
		EntryHash: prefix.Position.Hash, Epoch: hexutil.Uint64(prefix.Position.Epoch),
		Sequence: hexutil.Uint64(prefix.Position.Sequence), TransactionCount: hexutil.Uint64(prefix.Position.Count),
		Signature: signature[:],
	}
}
