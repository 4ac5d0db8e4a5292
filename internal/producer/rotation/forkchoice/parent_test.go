package forkchoice

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// extendChain inserts one entry per letter after parent: o is a quorum open, O a solo open, b a batch, s a seal.
func extendChain(tree *entrytree.Tree, parent *chain.Entry, producer uint8, letters string) *chain.Entry {
	kinds := map[rune]chain.Kind{'o': chain.KindOpen, 'O': chain.KindOpen, 'b': chain.KindBatch, 's': chain.KindSeal}
	for _, letter := range letters {
		header := chain.NewChildHeader(parent, kinds[letter])
		header.Producer = producer
		switch letter {
		case 'o':
			header.Solo = false
			header.Epoch++
		case 'O':
			header.Solo = true
		}
		parent = &chain.Entry{EntryHeader: header, Hash: sha256.Sum256(fmt.Append(nil, header))}
		if letter == 's' {
			genesis := chain.NewDefaultGenesis()
			parameters := &chain.SealParameters{Genesis: genesis, Parent: genesis.BuildSeal().Seal()}
			parameters.Roots.State = parameters.Parent.State
			parent = chain.NewSeal(header, parameters, chain.NullSigner{})
		}
		tree.Insert(parent)
	}
	return parent
}

func TestSelectParent(t *testing.T) {
	// A branch leaves the quorum chain after sharedCount of its entries.
	type branch struct {
		sharedCount uint64
		letters     string
	}
	const best = -1
	for _, test := range []struct {
		name     string
		quorum   string
		branches []branch
		expected int
	}{
		{"no solo tip", "obb", nil, best},
		{"rule 1: contains best", "obb", []branch{{3, "Ob"}}, 0},
		{"one seal does not void", "obb", []branch{{2, "Osb"}}, best},
		{"rule 2: two seals and a mark", "obb", []branch{{2, "Oss"}}, 0},
		{"lacks the last seal of best", "obsb", []branch{{2, "Ossss"}}, best},
		{"the mark comes after the divergence", "obb", []branch{{2, "bOss"}}, best},
		{"needs no mark if it omits no batch", "obo", []branch{{2, "bOss"}}, 0},
		{"rule 1 beats a longer rule 2 tip", "obb", []branch{{2, "Osssss"}, {3, "O"}}, 1},
		{"shares more of best", "obbb", []branch{{2, "Ossss"}, {3, "Oss"}}, 1},
		{"a lead of two blocks wins", "ob", []branch{{2, "Os"}, {2, "Osss"}}, 1},
		{"a lead of one block does not", "ob", []branch{{2, "Oss"}, {2, "Osss"}}, 0},
		{"a first seal beats none", "ob", []branch{{2, "Ob"}, {2, "Os"}}, 1},
		{"heights h to h + 2", "ob", []branch{{2, "Oss"}, {2, "Osss"}, {2, "Ossss"}}, 1},
		{"a tip without a seal beside two with one", "ob", []branch{{2, "Ob"}, {2, "Os"}, {2, "Oss"}}, 1},
	} {
		tree := entrytree.NewRooted(chain.NewDefaultGenesis().BuildSeal())
		quorumTip := extendChain(tree, tree.Final(), 0, test.quorum)
		var tips []*chain.Entry
		for index, current := range test.branches {
			tips = append(tips, extendChain(tree, tree.GetAncestor(quorumTip, current.sharedCount), uint8(index+1), current.letters))
		}
		expected := quorumTip
		if test.expected != best {
			expected = tips[test.expected]
		}
		// The rotations of the list and of its reverse are all orders of up to three tips.
		for round := range 2 * max(1, len(tips)) {
			if parent := SelectParent(tree, quorumTip, tips); parent != expected {
				t.Errorf("%s: the parent is %s, expected %s", test.name, parent.Position(), expected.Position())
			}
			if len(tips) > 0 {
				tips = append(tips[1:], tips[0])
			}
			if round == len(tips)-1 {
				slices.Reverse(tips)
			}
		}
	}
}
