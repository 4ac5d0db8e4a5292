# client-7: a CSV file lost rows, or digits of an amount

**Found by:** A model testing the clients, with ditto marks in a note column.

**Cause.** Two stray quotes are a valid quoted cell, which swallows the rows between them. A decimal comma was accepted if the next column held a number in every row.

**Fix.** A cell of several lines that holds a delimiter and an address is refused with its line, and so is one that starts and ends with the delimiter. `2500,50`, `2500,125` and `0,125` are refused whatever the header says. 105 rewritten forms of two payrolls gave no silent misreading.

**What failed.** Guessing from the next column's name was the earlier rule, and no name rules out a decimal comma.

**Test.** `TestReadCSVRefusesStrayQuotesThatEncloseCells`, `TestReadCSVRefusesANumberThatACommaSplits`.

**Cost.** A column of small numbers right after the amount must be quoted or moved.
