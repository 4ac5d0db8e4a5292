package entrytree

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// forest is a naive model of a tree: each entry with its whole chain from the root.
type forest struct {
	entries []*chain.Entry
	chains  map[*chain.Entry][]*chain.Entry
}

// buildForest returns random chains with forks, long enough for ancestor searches to skip.
func buildForest(random *rand.Rand) *forest {
	root := chain.NewDefaultGenesis().BuildSeal()
	model := &forest{entries: []*chain.Entry{root}, chains: map[*chain.Entry][]*chain.Entry{root: {root}}}
	for index := range 50 + random.IntN(500) {
		parent, kind := model.entries[index], []chain.Kind{chain.KindNotice, chain.KindSeal}[random.IntN(2)]
		if random.IntN(12) == 0 {
			parent, kind = model.entries[max(0, index-random.IntN(8))], chain.KindOpen
		}
		header := chain.NewChildHeader(parent, kind)
		if kind == chain.KindOpen {
			if header.Solo = random.IntN(3) == 0; !header.Solo {
				header.Epoch = uint64(index + 1)
			}
		}
		entry := &chain.Entry{EntryHeader: header, Hash: sha256.Sum256(fmt.Append(nil, index))}
		model.entries, model.chains[entry] = append(model.entries, entry), append(slices.Clone(model.chains[parent]), entry)
	}
	return model
}

func (f *forest) contains(tip, entry *chain.Entry) bool { return slices.Contains(f.chains[tip], entry) }

// buildTree inserts every entry twice, in random order, and checks that each connects once, after its parent.
func (f *forest) buildTree(t *testing.T, random *rand.Rand) *Tree {
	tree, connected := NewRooted(f.entries[0]), map[*chain.Entry]bool{f.entries[0]: true}
	for _, index := range random.Perm(2 * len(f.entries)) {
		for _, entry := range tree.Insert(f.entries[index/2]) {
			if connected[entry] || !connected[f.chains[entry][entry.Sequence-1]] {
				t.Fatalf("%s was connected twice or before its parent", entry.Position())
			}
			connected[entry] = true
		}
	}
	if len(connected) != len(f.entries) {
		t.Fatalf("%d entries are connected, expected %d", len(connected), len(f.entries))
	}
	return tree
}

// compare checks the queries of tree for random entries at or after its final seal.
func (f *forest) compare(t *testing.T, random *rand.Rand, tree *Tree) {
	final, best := tree.Final(), tree.Final()
	live := slices.DeleteFunc(slices.Clone(f.entries), func(entry *chain.Entry) bool { return !f.contains(entry, final) })
	for _, entry := range live[1:] {
		if !entry.Solo && (best == final || entry.Position().Outranks(best.Position())) {
			best = entry
		}
	}
	if tree.Best() != best {
		t.Fatalf("Best is %s, expected %s", tree.Best().Position(), best.Position())
	}
	for range 50 {
		first, second := live[random.IntN(len(live))], live[random.IntN(len(live))]
		var common, lastSeal *chain.Entry
		for _, entry := range f.chains[first] {
			if int(entry.Sequence) < len(f.chains[second]) && f.chains[second][entry.Sequence] == entry {
				common = entry
			}
			if entry.Kind == chain.KindSeal {
				lastSeal = entry
			}
		}
		switch {
		case tree.FindCommonAncestor(first, second) != common:
			t.Fatalf("FindCommonAncestor(%s, %s) is not %s", first.Position(), second.Position(), common.Position())
		case tree.Contains(first, second.Position()) != (common == second):
			t.Fatalf("Contains(%s, %s) is not %t", first.Position(), second.Position(), common == second)
		case tree.GetLastSeal(first) != lastSeal:
			t.Fatalf("GetLastSeal(%s) is not %s", first.Position(), lastSeal.Position())
		case !slices.Equal(tree.GetPath(common.Sequence, first), f.chains[first][common.Sequence+1:]):
			t.Fatalf("GetPath(%d, %s) differs from the model", common.Sequence, first.Position())
		}
	}
}

func TestTreeMatchesModel(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := buildForest(random)
		tree := model.buildTree(t, random)
		model.compare(t, random, tree)
		for _, seal := range model.entries {
			previous := tree.Final()
			if seal.Kind != chain.KindSeal || seal == previous || !model.contains(seal, previous) || random.IntN(40) != 0 {
				continue
			}
			abandoned := tree.Finalize(seal)
			for _, entry := range model.entries {
				isConflicting := model.contains(entry, previous) && !model.contains(entry, seal) && !model.contains(seal, entry)
				if slices.Contains(abandoned, entry) != isConflicting || isConflicting && tree.Get(entry.Hash) != nil {
					t.Fatalf("seed %d: %s conflicts with the final %s: %t, but Finalize disagrees", seed, entry.Position(), seal.Position(), isConflicting)
				}
			}
			tree.Prune(seal.Block - min(seal.Block, uint64(random.IntN(RetainedFinalBlockCount))))
			model.compare(t, random, tree)
		}
	}
}

func TestFetchCopiesAChain(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := buildForest(random)
		for _, entry := range model.entries[1:] {
			entry.Encoded = sharedBody
		}
		source, target := model.buildTree(t, random), model.entries[1+random.IntN(len(model.entries)-1)]
		// The requester starts on another fork.
		requester, head := NewRooted(model.entries[0]), model.entries[random.IntN(len(model.entries))]
		for _, entry := range model.chains[head] {
			requester.Insert(entry)
		}
		var fetcher Fetcher
		for requestCount := 0; requester.Lacks(target.Position()); requestCount++ {
			var requests requestRecorder
			fetcher.Step(monotime.Origin, requester, &requests, func() (Attempt, bool) {
				return Attempt{Target: target.Position(), Head: head}, true
			})
			result := source.AnswerFetch(requests[0])
			if count := len(result.Entries); count == 0 || count*len(sharedBody) > maxFetchBytes || requestCount > len(model.entries) {
				t.Fatalf("seed %d: request %d got %d entries", seed, requestCount, count)
			}
			fetcher.HandleResult(monotime.Origin, result, func(entry *chain.Entry) int { return len(requester.Insert(entry)) })
		}
	}
}

// sharedBody makes a long fetch take several results.
var sharedBody = make([]byte, maxFetchBytes/20)
