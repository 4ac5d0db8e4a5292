# client-48: the payroll example took a key with a line end for another key

**Found by** a model testing the examples. d2651fa has it too.

**Symptom.** With a trailing space or carriage return, `PAYROLL_KEY` gave another valid key, and the errors suggested a new journal or funding that address.

**Cause.** `common.FromHex` pads an odd length and ignores errors. No other key or amount is parsed with it.

**Fix.** The example trims the text, and parses it strictly.

**Test.** `TestKeyIsParsedWholeOrRefused` in `examples/payroll` failed without the fix. **Cost:** none.
