package commitment

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"lukechampine.com/blake3"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

type stateBuilder struct{ lattice chain.Lattice }

func (b *stateBuilder) reset(parent *chain.Lattice) { b.lattice = *parent }

func (b *stateBuilder) add(_ *chain.Entry, changes []ledger.Change) {
	for _, change := range changes {
		b.addAccount(&change.Address, &change.Before, 0xffff)
		b.addAccount(&change.Address, &change.After, 1)
	}
}

func (b *stateBuilder) addAccount(address *common.Address, account *ledger.Account, factor uint16) {
	if *account == (ledger.Account{}) {
		return
	}
	var element chain.Lattice
	hasher := blake3.New(32, nil)
	_, _ = hasher.Write(ledger.AppendAccount(nil, address, account))
	_, _ = hasher.XOF().Read(element[:])
	for offset := 0; offset < chain.LatticeBytes; offset += 2 {
		lane := binary.LittleEndian.Uint16(b.lattice[offset:]) + factor*binary.LittleEndian.Uint16(element[offset:])
		binary.LittleEndian.PutUint16(b.lattice[offset:], lane)
	}
}

func (b *stateBuilder) finish() chain.Lattice { return b.lattice }

// ComputeLattice returns the lattice hash of the newest state of accounts, which must not change meanwhile.
func ComputeLattice(accounts *ledger.Ledger) chain.Lattice {
	var builder stateBuilder
	for index := range accounts.AccountCount() {
		address, account := accounts.GetAccountByIndex(index)
		builder.addAccount(&address, &account, 1)
	}
	return builder.lattice
}
