// Package payoutcsv reads payouts from a CSV file as people and spreadsheets save it.
package payoutcsv

import (
	"errors"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// Read returns one payout for each row of a file whose header names the columns address and amount.
// Amounts are whole numbers of the smallest unit. A column memo, if there is one, gives each payment its memo.
// A row whose column asset, token or currency names another asset than the native one is refused. An error names the
// line.
//
// A payout's ID is its address, followed by "#2" for the address's second row and so on. So sorting
// the file, or saving it in another dialect, does not make a new payout of an old one.
func Read(input io.Reader) ([]client.Payout, error) {
	rows, err := allocation.ReadAmounts(input, allocation.Columns{Amount: "amount", Memo: "memo"})
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("no row follows the header")
	}
	payouts, rowCounts := make([]client.Payout, len(rows)), map[common.Address]int{}
	for index, row := range rows {
		if err := chain.ValidateReceiver(row.Address); err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
		payouts[index] = client.Payout{ID: row.Address.Hex(), Transfer: client.Transfer{To: row.Address, Value: row.Balance.ToBig()}}
		if row.Memo != "" {
			payouts[index].Memo = []byte(row.Memo)
		}
		if rowCounts[row.Address]++; rowCounts[row.Address] > 1 {
			payouts[index].ID += fmt.Sprint("#", rowCounts[row.Address])
		}
	}
	return payouts, nil
}
