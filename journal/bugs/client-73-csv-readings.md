# client-73 and client-75: the CSV reader guessed from the look of a cell

**Found by** models testing typed files and files from spreadsheets.

**Symptoms.** `ADDRESS,1,250 USD` under `address,amount,note` was read as 1. Valid files were refused: a title with the word "address" chose the delimiter, a title with the payer's address counted as an account, and a note of two lines with a hash counted as swallowed rows.

**Fix.** The reader asks whether the text has a second reading as a row of this table.

| Before | Now |
| --- | --- |
| A pattern chose the delimiter. | The header is the first line that names both columns under any delimiter. Titles are not parsed as CSV. |
| A title with `0x`, or a quoted cell with 32 hexadecimal digits, was refused. | Only a line with an address and a number, as far apart as in the header, is. |
| Patterns for grouped numbers and decimal commas applied to whole cells. | One pattern applies to the digits around each unquoted comma between the address and the cell after the amount, whatever text follows. |

**What cannot be removed.** `ADDRESS,1,250 USD` has as many cells as its header, so strict counting does not catch it. Refusing every number after the amount would refuse years, dates and staff numbers, which spreadsheets do not quote. So `250,2024` is still two cells: it is no thousands group, and as a decimal comma it differs by less than one unit.

**Tests.** Five new accepted files and six new refused rows in `internal/state/allocation` failed without the fix. 170 rewritten forms of three files gave no silent misreading.

**Cost.** A cell after the amount that starts with a number of up to three digits, such as `12 Main St`, needs quotes or another column order.
