# client-21: a leading zero made a flag octal

**Found by:** A reading of the code: `statement --from-block 0100` started at block 64.

**Cause.** pflag and package flag parse integers with base 0.

**Fix.** The root command wraps every integer flag of every subcommand, and strips the padding. `0x` still works. `cmd/simulate` parses base 10.

**Test.** `TestEveryIntegerFlagReadsLeadingZerosAsPadding`.

**Cost.** None.
