package allocation

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Row is one opening balance, or one amount of another file.
type Row struct {
	Address common.Address
	Balance uint256.Int
	// Memo is the cell of the column Columns.Memo, or empty.
	Memo string
	// Line is the row's line number in the CSV file, counted from 1.
	Line int
}

// Columns holds the names, in lower case, of the columns that ReadAmounts reads beside address.
type Columns struct {
	Amount string
	// Memo names a column that the file may lack. If it is empty, no memo is read.
	Memo string
}

const (
	addressColumnName = "address"
	balanceColumnName = "balance"
	delimiters        = ",;\t"
	// maxHeaderLine is the last line on which the header may start.
	maxHeaderLine = 1000
)

var scientificPattern = regexp.MustCompile(`^[0-9]+([.,][0-9]+)?[eE][+-]?[0-9]+$`)

// assetColumnPattern matches the names of a column that says in which asset the amount is.
var assetColumnPattern = regexp.MustCompile(
	`^(asset|token|currency|ccy|coin|symbol)s?([ _.-]?(address|contract|id|code|symbol|name|type))?$`)

// csvTable is a file whose header has been read.
type csvTable struct {
	// lines is the whole file. The reader starts after titleLineCount of them.
	lines          []string
	titleLineCount int
	reader         *csv.Reader
	// columnNames has the header's cells in lower case.
	columnNames []string
	// memoColumn is -1 if no memo is read.
	addressColumn, amountColumn, memoColumn int
	// assetColumns are those whose name matches assetColumnPattern.
	assetColumns []int
}

// ReadCSV reads opening balances from a file whose header names the columns address and balance.
func ReadCSV(input io.Reader) ([]Row, error) {
	rows, err := ReadAmounts(input, Columns{Amount: balanceColumnName})
	firstLines := make(map[common.Address]int, len(rows))
	for _, row := range rows {
		if firstLine, exists := firstLines[row.Address]; exists {
			return nil, fmt.Errorf("line %d: duplicate address %s, first on line %d", row.Line, row.Address, firstLine)
		}
		firstLines[row.Address] = row.Line
	}
	return rows, err
}

// ReadAmounts reads a file whose header names the columns address and columns.Amount.
//
// It accepts what spreadsheets save: UTF-8 or UTF-16 with a byte order mark; commas, semicolons or tabs;
// quotes and padding; blank rows; title rows; other named columns. An error names the line.
func ReadAmounts(input io.Reader, columns Columns) ([]Row, error) {
	contents, err := io.ReadAll(transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	if err != nil {
		return nil, fmt.Errorf("read %ss: %w", columns.Amount, err)
	}
	// Excel for Mac ends lines with a bare carriage return, which package csv does not recognize.
	table, err := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(contents)), columns)
	if err != nil {
		return nil, err
	}
	var rows []Row
	for {
		cells, err := table.readCells()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		if len(trimEmptyCells(cells)) == 0 {
			continue
		}
		row := Row{Line: table.getLineNumber(0)}
		if err := table.parseRow(cells, &row); err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
		rows = append(rows, row)
	}
}

// findHeader takes the first line that names both columns under one of the delimiters. The titles before it need not
// be valid CSV.
func findHeader(text string, columns Columns) (*csvTable, error) {
	lines := strings.SplitAfter(text, "\n")
	for index, line := range lines[:min(len(lines), maxHeaderLine)] {
		for _, delimiter := range delimiters {
			table := &csvTable{lines: lines, titleLineCount: index, reader: newCSVReader(text, delimiter)}
			cells, err := table.readCells()
			if err == nil && table.parseHeader(cells, columns) {
				return table, table.checkHeader(cells)
			}
		}
		text = text[len(line):]
	}
	return nil, fmt.Errorf("line 1: no header found, expected a row that names the columns address and %s", columns.Amount)
}

func newCSVReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	// TrimLeadingSpace would also consume a tab that delimits an empty cell.
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// parseHeader reports whether cells are the header.
func (t *csvTable) parseHeader(cells []string, columns Columns) bool {
	for _, cell := range trimEmptyCells(cells) {
		t.columnNames = append(t.columnNames, strings.ToLower(strings.TrimSpace(cell)))
	}
	t.addressColumn = slices.Index(t.columnNames, addressColumnName)
	t.amountColumn = slices.Index(t.columnNames, columns.Amount)
	for column, name := range t.columnNames {
		if assetColumnPattern.MatchString(name) {
			t.assetColumns = append(t.assetColumns, column)
		}
	}
	t.memoColumn = -1
	if columns.Memo != "" {
		t.memoColumn = slices.Index(t.columnNames, columns.Memo)
	}
	return t.addressColumn >= 0 && t.amountColumn >= 0
}

func (t *csvTable) checkHeader(cells []string) error {
	for index, line := range t.lines[:t.titleLineCount] {
		if t.isAccountLine(line) {
			return fmt.Errorf("line %d: an account precedes the header, which is on line %d", index+1, t.getLineNumber(0))
		}
	}
	for _, column := range []int{t.addressColumn, t.amountColumn, t.memoColumn} {
		if column >= 0 && slices.Contains(t.columnNames[column+1:], t.columnNames[column]) {
			return fmt.Errorf("line %d: the header has two %s columns", t.getLineNumber(0), t.columnNames[column])
		}
	}
	if err := t.checkForEnclosedRows(cells); err != nil {
		return fmt.Errorf("line %d: %w", t.getLineNumber(0), err)
	}
	return nil
}

// readCells returns the cells of the next row.
func (t *csvTable) readCells() ([]string, error) {
	cells, err := t.reader.Read()
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		parseError.StartLine += t.titleLineCount
		parseError.Line += t.titleLineCount
	}
	return cells, err
}

// getLineNumber returns the line of the file on which a cell of the last row starts.
func (t *csvTable) getLineNumber(column int) int {
	line, _ := t.reader.FieldPos(column)
	return t.titleLineCount + line
}

func trimEmptyCells(cells []string) []string {
	for len(cells) > 0 && strings.TrimSpace(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

func (t *csvTable) parseRow(cells []string, row *Row) (err error) {
	amountName := t.columnNames[t.amountColumn]
	// An unquoted 1,000 would otherwise be read as 1.
	if usedCount := len(trimEmptyCells(cells)); usedCount > len(t.columnNames) {
		return fmt.Errorf("%d cells, but the header has %d; write %ss without separators, and quote text that contains %q",
			usedCount, len(t.columnNames), amountName, t.reader.Comma)
	}
	if err := cmp.Or(t.checkForEnclosedRows(cells), t.checkForEnclosedCells(cells)); err != nil {
		return err
	}
	getCell := func(column int) string {
		if column < 0 || column >= len(cells) {
			return ""
		}
		return strings.TrimSpace(cells[column])
	}
	if row.Address, err = chain.ParseAddress(getCell(t.addressColumn)); err != nil {
		return err
	}
	if err := parseAmount(amountName, getCell(t.amountColumn), &row.Balance); err != nil {
		return err
	}
	for _, column := range t.assetColumns {
		if err := checkNativeAsset(t.columnNames[column], getCell(column)); err != nil {
			return err
		}
	}
	row.Memo = getCell(t.memoColumn)
	if strings.ContainsRune(row.Memo, utf8.RuneError) {
		return fmt.Errorf("%s %q is not UTF-8; save the file as UTF-8", t.columnNames[t.memoColumn], row.Memo)
	}
	return t.checkForSplitNumber(cells)
}

// checkNativeAsset refuses a cell that names another asset, because every amount is read as one of the native asset.
func checkNativeAsset(columnName, cell string) error {
	if cell == "" || strings.EqualFold(cell, "native") || strings.EqualFold(cell, common.Address{}.Hex()) {
		return nil
	}
	return fmt.Errorf("%s is %q, but this file can hold only amounts of the native asset; "+
		"if that is meant, write native or remove the column", columnName, cell)
}

func parseAmount(name, cell string, amount *uint256.Int) error {
	switch {
	case cell == "":
		return fmt.Errorf("%s is empty", name)
	case strings.Trim(cell, "0123456789") == "":
		if err := amount.SetFromDecimal(cell); err != nil {
			return fmt.Errorf("%s %s exceeds 2^256-1", name, cell)
		}
		return nil
	case scientificPattern.MatchString(cell):
		return fmt.Errorf("%s %q is in scientific notation and may have lost digits; format the column as text and enter all digits", name, cell)
	}
	return fmt.Errorf("%s %q is invalid, expected a whole number of base units in decimal digits, with no sign or separator", name, cell)
}
