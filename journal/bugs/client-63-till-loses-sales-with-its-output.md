# client-63: the till recorded sales that it had not reported

**Found by** a model testing the clients, with the till's log on a full disk: 10 of 10 sales. d2651fa has it too.

**Cause.** The till wrote the mark of a sale first, and ignored the error of the line that is its only action. A kill between the two lost the sale as well.

**Fix.** A mark is pending until its line is printed. If the print fails, the till removes the mark and exits. A mark that a crash left pending gives a line that asks for a check, since nobody can tell whether the goods were released. A tester then found the same mistake in the lines of a void, which now end the till before its cursor moves.

**Test.** `TestSaleIsNotLostWithItsOutput` and `TestVoidIsNotLostWithItsOutput` in `examples/till` failed without the fix, and the finder's script passes. **Cost:** none. The empty marks of earlier versions count as done.
