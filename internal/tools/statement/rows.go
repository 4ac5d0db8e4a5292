package statement

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/client"
)

// The values of the column "type".
const (
	kindOpening   = "opening"
	kindReceived  = "received"
	kindSent      = "sent"
	kindSelf      = "self"
	kindFee       = "fee"
	kindFeeIncome = "fee_income"
	kindClosing   = "closing"
)

var (
	columnNames = []string{"type", "time", "block", "index", "hash", "counterparty", "credit", "debit", "fee", "balance", "memo", "memo_hex"}
	// embeddedFormulaPattern matches what starts a formula in a spreadsheet that splits cells at semicolons.
	embeddedFormulaPattern = regexp.MustCompile(`;([\pZ"]*[=+\-@])`)
)

// movement changes a balance by credit - debit - fee.
type movement struct {
	kind               string
	blockNumber        uint64
	time               time.Time
	credit, debit, fee big.Int
	// payment is nil for fee income.
	payment      *client.Payment
	counterparty common.Address
	memo         []byte
}

// listPaymentMovements returns a movement for each transfer of asset from or to address. In the native asset the
// first bears the fee if address paid it. Without such a transfer, the fee has a movement of its own.
func listPaymentMovements(address, asset common.Address, payment *client.Payment) (movements []*movement) {
	feePayer := payment.FeePayer
	if payment.Transfers == nil {
		feePayer = payment.From
	}
	addMovement := func(kind string, counterparty common.Address) *movement {
		added := &movement{
			kind: kind, blockNumber: payment.BlockNumber, time: payment.Time, payment: payment, counterparty: counterparty,
		}
		movements = append(movements, added)
		return added
	}
	for _, transfer := range payment.ListTransfers() {
		if transfer.Asset == asset && (transfer.From == address || transfer.To == address) {
			addMovement(kindSelf, address).setTransfer(address, &transfer)
		}
	}
	if feePayer == address && asset == client.NativeAsset {
		if len(movements) == 0 {
			addMovement(kindFee, payment.From)
		}
		movements[0].fee.Set(payment.Fee)
	}
	return movements
}

func (m *movement) setTransfer(address common.Address, transfer *client.PaymentTransfer) {
	m.memo = transfer.Memo
	if transfer.To == address {
		m.credit.Set(transfer.Value)
	} else {
		m.kind, m.counterparty = kindSent, transfer.To
	}
	if transfer.From == address {
		m.debit.Set(transfer.Value)
	} else {
		m.kind, m.counterparty = kindReceived, transfer.From
	}
}

func newFeeMovement(block *header) *movement {
	m := &movement{kind: kindFeeIncome, blockNumber: uint64(block.Number), time: block.getTime()}
	m.credit.SetUint64(uint64(block.GasUsed)).Mul(&m.credit, block.BaseFeePerGas.ToInt())
	return m
}

func (m *movement) applyTo(balance *big.Int) {
	balance.Add(balance, &m.credit).Sub(balance, &m.debit).Sub(balance, &m.fee)
}

// formatMemo returns a cell that a spreadsheet takes neither for a formula nor for a number or a date.
func formatMemo(memo []byte) string {
	// The memo of an asset's transfer is padded with zeros.
	memo = bytes.TrimRight(memo, "\x00")
	if len(memo) == 0 {
		return ""
	}
	text := strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, string(memo))
	return "'" + embeddedFormulaPattern.ReplaceAllString(text, ";'$1")
}

// rowWriter writes the rows, and keeps the running balance.
type rowWriter struct {
	csv      *csv.Writer
	location *time.Location
	balance  big.Int
}

func newRowWriter(output io.Writer, location *time.Location) *rowWriter {
	return &rowWriter{csv: csv.NewWriter(output), location: location}
}

// writeRow takes the cells by the names of their columns, and adds the balance.
func (w *rowWriter) writeRow(kind string, blockNumber uint64, blockTime time.Time, cells map[string]string) error {
	if w.balance.Sign() < 0 {
		return fmt.Errorf("the statement does not reconcile: the balance in block %d would be %s", blockNumber, &w.balance)
	}
	cells["type"], cells["block"], cells["balance"] = kind, strconv.FormatUint(blockNumber, 10), w.balance.String()
	if !blockTime.IsZero() {
		cells["time"] = blockTime.In(w.location).Format(time.RFC3339)
	}
	row := make([]string, len(columnNames))
	for index, name := range columnNames {
		row[index] = cells[name]
	}
	return w.csv.Write(row)
}

// writeOpening writes no time, because the block before the range may be pruned.
func (w *rowWriter) writeOpening(blockNumber uint64, balance *big.Int) error {
	w.balance.Set(balance)
	if err := w.csv.Write(columnNames); err != nil {
		return err
	}
	return w.writeRow(kindOpening, blockNumber, time.Time{}, map[string]string{})
}

func (w *rowWriter) writeMovement(m *movement) error {
	m.applyTo(&w.balance)
	cells := map[string]string{"credit": m.credit.String(), "debit": m.debit.String(), "fee": m.fee.String()}
	if payment := m.payment; payment != nil {
		cells["index"], cells["hash"], cells["counterparty"] = strconv.FormatUint(payment.TransactionIndex, 10), payment.Hash.Hex(), m.counterparty.Hex()
		cells["memo"] = formatMemo(m.memo)
		if len(m.memo) > 0 {
			cells["memo_hex"] = hexutil.Encode(m.memo)
		}
	}
	return w.writeRow(m.kind, m.blockNumber, m.time, cells)
}

func (w *rowWriter) writeClosing(block *header, expected *big.Int) error {
	if w.balance.Cmp(expected) != 0 {
		return fmt.Errorf("the statement does not reconcile: its rows end at %s, expected %s", &w.balance, expected)
	}
	if err := w.writeRow(kindClosing, uint64(block.Number), block.getTime(), map[string]string{}); err != nil {
		return err
	}
	w.csv.Flush()
	return w.csv.Error()
}
