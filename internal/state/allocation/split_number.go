package allocation

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	numberPattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?$`)
	// groupedNumberPattern matches the start of cells that spell 250,000 or 1,250,000.50 or 2,50,000.
	groupedNumberPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}(,[0-9]{2})*,[0-9]{3}(\.[0-9]+)?(,|$)`)
	// decimalCommaPattern matches two cells that spell 250,5 or 250,50.
	decimalCommaPattern = regexp.MustCompile(`^[0-9]+,[0-9]{1,2}$`)
	// textColumnPattern matches the names of columns for free text, in which a bare small number is unusual.
	textColumnPattern = regexp.MustCompile(`(note|memo|comment|remark|description|detail|label|name|purpose|reason|message|text)s?$`)
)

// splitNumberCheck finds the rows in which the comma of an unquoted number has moved digits of the balance into the
// next column. The count of cells does not show that when the row omits a later cell, such as a note.
//
// A thousands separator is refused wherever it could be one. A decimal comma looks like any column of small
// numbers, so it is refused only if that column is named as one for text, or does not hold a number in every row.
type splitNumberCheck struct {
	balanceColumn int
	amountName    string
	// isNextColumnText is set if the header names the column after the balance as one for text.
	isNextColumnText bool
	// decimalCommaError describes the first row that may have a decimal comma.
	decimalCommaError error
	hasOtherCell      bool
}

// addRow takes the cells of a row and its text in the file.
func (c *splitNumberCheck) addRow(cells []string, text string, line int) error {
	nextColumn := c.balanceColumn + 1
	if nextColumn >= len(cells) || !numberPattern.MatchString(cells[nextColumn]) {
		c.hasOtherCell = true
		return c.decimalCommaError
	}
	// Cells that are quoted, padded or separated by another delimiter do not occur in text when joined.
	for column := range nextColumn {
		if number := groupedNumberPattern.FindString(strings.Join(cells[column:], ",")); number != "" {
			if number = strings.TrimSuffix(number, ","); strings.Contains(text, number) {
				return c.newError(line, number)
			}
		}
	}
	number := cells[c.balanceColumn] + "," + cells[nextColumn]
	if decimalCommaPattern.MatchString(number) && strings.Contains(text, number) {
		if cells[nextColumn] == "00" || c.isNextColumnText {
			return c.newError(line, number)
		}
		if c.decimalCommaError == nil {
			c.decimalCommaError = c.newError(line, number)
		}
	}
	if c.hasOtherCell {
		return c.decimalCommaError
	}
	return nil
}

func (c *splitNumberCheck) newError(line int, number string) error {
	return fmt.Errorf("line %d: %s may be one number or separate cells; write numbers without separators, "+
		"or if the cells are separate, quote them or make %s the last column", line, number, c.amountName)
}
