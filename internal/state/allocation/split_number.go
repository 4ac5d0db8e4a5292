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
	// decimalCommaPattern matches two cells that spell 250,5 or 2500,125 or 0,0125 or 7,0005.
	decimalCommaPattern = regexp.MustCompile(`^([0-9]+,([0-9]{1,3}|0[0-9]+)|0,[0-9]+)$`)
)

// checkForSplitNumber refuses a row in which the comma of an unquoted number may have moved digits of the balance into
// the next column. The count of cells does not show that when the row omits a later cell, such as a note.
// It takes the cells of the row and its text in the file.
func (l *csvLayout) checkForSplitNumber(cells []string, text string, line int) error {
	nextColumn := l.balanceColumn + 1
	if nextColumn >= len(cells) || !numberPattern.MatchString(cells[nextColumn]) {
		return nil
	}
	var candidates []string
	for column := range nextColumn {
		candidates = append(candidates, strings.TrimSuffix(groupedNumberPattern.FindString(strings.Join(cells[column:], ",")), ","))
	}
	for _, number := range append(candidates, decimalCommaPattern.FindString(cells[l.balanceColumn]+","+cells[nextColumn])) {
		// Cells that are quoted, padded or separated by another delimiter do not occur in text when joined.
		if number != "" && strings.Contains(text, number) {
			return fmt.Errorf("line %d: %s may be one number or separate cells; write numbers without separators, "+
				"or if the cells are separate, quote them or make %s the last column", line, number, l.columnNames[l.balanceColumn])
		}
	}
	return nil
}
