package allocation

// A row that was typed by hand can be valid CSV and still mean something else: a comma in a number splits it, and two
// stray quotes join what lies between them. Each check refuses a row that has such a second reading.

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	// addressPattern also matches an address with a few digits too few or too many.
	addressPattern = regexp.MustCompile(`^(0[xX])?[0-9a-fA-F]{32,48}$`)
	// leadingNumberPattern matches the start of 250, 250.50 or 250 USD, and not of a date or a time.
	leadingNumberPattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?($|[^-0-9/.:]|[-/.:]($|[^0-9]))`)
	// splitNumberPattern matches digits around a comma that can be a thousands separator or a decimal comma.
	splitNumberPattern = regexp.MustCompile(`^([0-9]+,([0-9]{1,3}|0[0-9]+)|0,[0-9]+)$`)

	errStrayQuotes = errors.New(
		`the quote (") encloses the cells or rows up to the next quote; remove both, or write a ditto mark as a word`)
)

const digits = "0123456789"

// checkForSplitNumber refuses a row in which a comma in a number may have shifted the amount, or a part of it, into
// the next column. The count of cells does not show that when the row omits a later cell, such as a note.
func (t *csvTable) checkForSplitNumber(cells []string) error {
	nextColumn := t.amountColumn + 1
	// A shift that moves the address makes that cell invalid.
	if t.addressColumn > t.amountColumn || nextColumn >= len(cells) ||
		!leadingNumberPattern.MatchString(cells[nextColumn]) {
		return nil
	}
	for column := t.addressColumn + 2; column <= nextColumn; column++ {
		if number := t.getDigitsAroundDelimiter(column); splitNumberPattern.MatchString(number) {
			return fmt.Errorf("%s may be one number or separate cells; write numbers without separators, "+
				"or if the cells are separate, quote them or make %s the last column", number, t.columnNames[t.amountColumn])
		}
	}
	return nil
}

// getDigitsAroundDelimiter returns the byte of the file before a cell of the last row, with the digits that adjoin it.
func (t *csvTable) getDigitsAroundDelimiter(column int) string {
	line := t.lines[t.getLineNumber(column)-1]
	_, position := t.reader.FieldPos(column)
	cellOffset := position - 1
	startOffset := len(strings.TrimRight(line[:cellOffset-1], digits))
	endOffset := len(line) - len(strings.TrimLeft(line[cellOffset:], digits))
	return line[startOffset:endOffset]
}

// checkForEnclosedRows refuses a row of several lines if another line than that of its address is an account by itself.
func (t *csvTable) checkForEnclosedRows(cells []string) error {
	addressLine := t.getLineNumber(min(t.addressColumn, len(cells)-1))
	lastColumn := len(cells) - 1
	lastLine := t.getLineNumber(lastColumn) + strings.Count(cells[lastColumn], "\n")
	for line := t.getLineNumber(0); line <= lastLine; line++ {
		if line != addressLine && t.isAccountLine(t.lines[line-1]) {
			return errStrayQuotes
		}
	}
	return nil
}

// checkForEnclosedCells refuses a row that lacks cells, if two ditto marks before its amount may have joined them.
func (t *csvTable) checkForEnclosedCells(cells []string) error {
	if len(cells) >= len(t.columnNames) {
		return nil
	}
	delimiter := string(t.reader.Comma)
	for _, cell := range cells[:min(t.amountColumn, len(cells))] {
		cell = strings.Trim(cell, " ")
		if strings.HasPrefix(cell, delimiter) && strings.HasSuffix(cell, delimiter) {
			return errStrayQuotes
		}
	}
	return nil
}

// isAccountLine reports whether line, with its quotes ignored, has an address and a number as far apart as the header.
func (t *csvTable) isAccountLine(line string) bool {
	cells := strings.Split(line, string(t.reader.Comma))
	for index, cell := range cells {
		amountIndex := index + t.amountColumn - t.addressColumn
		hasAmount := amountIndex >= 0 && amountIndex < len(cells) && strings.ContainsAny(cells[amountIndex], digits)
		if hasAmount && addressPattern.MatchString(strings.Trim(cell, "\" \t\n")) {
			return true
		}
	}
	return false
}
