# Input that was read as something else

**Problem.** Several inputs were accepted with a meaning that their author did not intend, and nothing said so.

## A comma in a balance

Under the header `address,balance,note`, the row `0x…,250,000` funded 250. The count of cells was the only check, and it was right.

| Option | Verdict |
| --- | --- |
| Require every row to have all cells | The row has all cells. |
| Refuse other columns, or a balance that is not last | It breaks exports that were read correctly. |
| Refuse any number after the balance | It refuses every file with a column of customer numbers. |
| Refuse unquoted cells that spell one grouped number (chosen) | `250,100` with a real branch number of 100 is refused too. That row is ambiguous, and the error gives the fix. |

A decimal comma (`2500,50`) looks like any column of small numbers. It is refused if the digits are `00` or another row has no number there.
A file in which every row has a decimal comma, no `00`, and no note is still read as two columns. An earlier column can shift the balance
as well (`1,000,2500` under `limit,balance,note`), so the check starts at the first column.

Three sample files were rewritten in 143 ways, as editors and spreadsheets save them. None was misread; each refusal named its cause.

## Keys

go-toml and `encoding/json` both match keys in any case, and the last one wins. Honoring another case unless both spellings occur would have kept
more files working, but needs the target's field names for every table. All keys are in lower case, so one pass over the syntax tree refuses the rest.
JSON-RPC options go through `jsonrpc.ValidateOptions`. The transaction object of `eth_estimateGas` keeps accepting unknown keys, as in go-ethereum,
because it is not known which ones wallets add.

## Rules that must not become rules of the chain

The first idea was to refuse a cost above 256 bits in `ParsePayment`, and the zero fee account in `Topology.Validate`. The auditor parses stored
blocks with the former, and `init renew` reads stored topologies with the latter, so both would have refused what the last release wrote. The checks
are at submission and at creation instead.

## Newest first

| Option | Verdict |
| --- | --- |
| Read growing windows of blocks forward | No new query, but one block can hold 100,000 payments of a busy merchant. |
| A backward copy of the whole listing path | It repeats the checks for gaps and pruned payments, which must never disagree. |
| Search the index backward for the page's first slot, then read forward (chosen) | Three lookups a page instead of one. The third tells whether older or pruned payments exist. |
