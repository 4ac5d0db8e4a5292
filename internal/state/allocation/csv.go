package allocation

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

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
	// Line is the row's line number in the CSV file, counted from 1.
	Line int
}

const (
	addressColumnName = "address"
	balanceColumnName = "balance"
)

var (
	// headerDelimiterPattern captures the delimiter beside the name of the address column.
	headerDelimiterPattern = regexp.MustCompile(`(?im)(?:^[" ]*address[" ]*([,;\t])|([,;\t])[" ]*address[" ]*(?:[,;\t]|$))`)
	// addressPattern also matches an address with a few digits too few.
	addressPattern    = regexp.MustCompile(`[0-9a-fA-F]{32}`)
	scientificPattern = regexp.MustCompile(`^[0-9]+([.,][0-9]+)?[eE][+-]?[0-9]+$`)
)

// csvLayout is what the header says about the rows.
type csvLayout struct {
	addressColumn, balanceColumn int
	// columnNames has the header's cells in lower case.
	columnNames []string
}

// ReadCSV reads opening balances from a file whose header names the columns address and balance.
func ReadCSV(input io.Reader) ([]Row, error) {
	rows, err := ReadAmounts(input, balanceColumnName)
	firstLines := make(map[common.Address]int, len(rows))
	for _, row := range rows {
		if firstLine, exists := firstLines[row.Address]; exists {
			return nil, fmt.Errorf("line %d: duplicate address %s, first on line %d", row.Line, row.Address, firstLine)
		}
		firstLines[row.Address] = row.Line
	}
	return rows, err
}

// ReadAmounts reads a file whose header names the columns address and amountName, which is in lower case.
//
// It accepts what spreadsheets save: UTF-8 or UTF-16 with a byte order mark; commas, semicolons or tabs;
// quotes and padding; blank rows; title rows; other named columns. An error names the line.
func ReadAmounts(input io.Reader, amountName string) ([]Row, error) {
	contents, err := io.ReadAll(transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	if err != nil {
		return nil, fmt.Errorf("read %ss: %w", amountName, err)
	}
	// Excel for Mac ends lines with a bare carriage return, which package csv does not recognize.
	contents = bytes.ReplaceAll(bytes.ReplaceAll(contents, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	reader := newCSVReader(contents)
	var layout *csvLayout
	var rows []Row
	for {
		rowOffset := reader.InputOffset()
		cells, line, err := readCells(reader)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if layout == nil {
			if layout, err = parseHeader(cells, amountName); err != nil {
				return nil, fmt.Errorf("line %d: %w", line, err)
			}
			continue
		}
		row := Row{Line: line}
		if err := layout.parseRow(cells, &row); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if err := layout.checkForSplitNumber(cells, string(contents[rowOffset:reader.InputOffset()]), line); err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	if layout == nil {
		return nil, fmt.Errorf("line 1: no header found, expected \"address,%s\"", amountName)
	}
	return rows, nil
}

func newCSVReader(contents []byte) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(contents))
	if match := headerDelimiterPattern.FindSubmatch(contents); match != nil {
		reader.Comma = rune(slices.Concat(match[1], match[2])[0])
	}
	// TrimLeadingSpace would also consume a tab that delimits an empty cell.
	reader.FieldsPerRecord, reader.ReuseRecord, reader.TrimLeadingSpace = -1, true, reader.Comma != '\t'
	return reader
}

// readCells returns the next row that is not blank, without padding and without empty cells at its end.
func readCells(reader *csv.Reader) (cells []string, line int, err error) {
	for len(cells) == 0 {
		if cells, err = reader.Read(); err != nil {
			return nil, 0, err
		}
		usedCount := 0
		for index := range cells {
			if hasEnclosedCells(cells[index], string(reader.Comma)) {
				line, _ = reader.FieldPos(index)
				return nil, 0, fmt.Errorf("line %d: the quote (\") in cell %d encloses the cells or rows up to the next quote; remove both, or write a ditto mark as a word", line, index+1)
			}
			if cells[index] = strings.TrimSpace(cells[index]); cells[index] != "" {
				usedCount = index + 1
			}
		}
		cells = cells[:usedCount]
	}
	line, _ = reader.FieldPos(0)
	return cells, line, nil
}

// hasEnclosedCells reports whether cell is what lies between two stray quotes, such as ditto marks, which is valid CSV.
func hasEnclosedCells(cell, delimiter string) bool {
	if strings.Contains(cell, "\n") {
		return strings.Contains(cell, delimiter) && addressPattern.MatchString(cell)
	}
	cell = strings.Trim(cell, " ")
	return strings.HasPrefix(cell, delimiter) && strings.HasSuffix(cell, delimiter)
}

// parseHeader returns nil for a title row. A row that holds an address is never skipped as a title.
func parseHeader(cells []string, amountName string) (*csvLayout, error) {
	layout := new(csvLayout)
	for _, cell := range cells {
		layout.columnNames = append(layout.columnNames, strings.ToLower(cell))
	}
	layout.addressColumn = slices.Index(layout.columnNames, addressColumnName)
	layout.balanceColumn = slices.Index(layout.columnNames, amountName)
	if layout.addressColumn < 0 || layout.balanceColumn < 0 {
		if slices.ContainsFunc(cells, func(cell string) bool { return strings.HasPrefix(cell, "0x") || common.IsHexAddress(cell) }) {
			return nil, fmt.Errorf("an account precedes the header, expected \"address,%s\" first", amountName)
		}
		return nil, nil
	}
	for _, column := range []int{layout.addressColumn, layout.balanceColumn} {
		if slices.Contains(layout.columnNames[column+1:], layout.columnNames[column]) {
			return nil, fmt.Errorf("the header has two %s columns", layout.columnNames[column])
		}
	}
	return layout, nil
}

func (l *csvLayout) parseRow(cells []string, row *Row) (err error) {
	amountName := l.columnNames[l.balanceColumn]
	// An unquoted 1,000 would otherwise be read as 1.
	if len(cells) > len(l.columnNames) {
		return fmt.Errorf("%d cells, but the header has %d; write %ss without separators", len(cells), len(l.columnNames), amountName)
	}
	cells = append(cells, make([]string, len(l.columnNames)-len(cells))...)
	if row.Address, err = chain.ParseAddress(cells[l.addressColumn]); err != nil {
		return err
	}
	return parseAmount(amountName, cells[l.balanceColumn], &row.Balance)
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
