# Statements, and the first start on empty volumes

## Statements

Nodes keep balances for at most 32 blocks, and a statement needs one from a month ago.

| Option | Result |
| --- | --- |
| Store historical balances | Not built: it adds a write for every payment. |
| Sum forward from the genesis | Not built: it needs the allocation file, and fails on every pruned chain. |
| Subtract backward from a recent balance | Chosen. It needs only the blocks from the start of the range. |

Fees are not listed as payments of the fee account, and that account may change, so they come from the headers. The first plan used
`eth_getBlockByNumber`, but that loads every payment of the block. `eth_getHeaderByNumber` reads only the seal. A month is still 2.6 million
headers, so an account whose payments add up to its balance skips them: fee income cannot be negative, so it had none.
Accounts that the genesis funds, and those with pruned payments, still read every header. A list of the chain's fee accounts would spare them too.

On a devnet under 20,000 payments/s, statements of 12 blocks took 0.19 s for a wallet and 0.09 s for the fee account. Computed backward, their opening
balances were exactly the genesis allocations, 10^24 and 0. A range of days has not been timed.

A memo always gets an apostrophe. Guarding only `=`, `+`, `-` and `@` would leave `007` and `Jan 5` to be converted.

## First start

A first data directory says that its producer has never voted, and that is false after a lost disk.

| Option | Result |
| --- | --- |
| A flag or a field for a new cluster | Rejected: it stays in the manifest, and applies again to the next empty volume. |
| Producers that all start empty agree that the chain is new | Rejected: three unmounted volumes would silently restart the chain at block 0. |
| A separate command with guards | Chosen. It refuses a volume with data, a running peer, and a genesis over 24 hours old. |

One gap remains: someone runs the command on a lost disk within 24 hours of the genesis, while both peers are out of reach.

## Decimal commas

`0x…,2500,50` in every row is also what a column of branch numbers looks like, so the rows cannot decide. The header does: the file is refused if the
column after the balance is named for text. Under any other name the row still funds 2500, and `init` prints the total supply.

## macOS

The cross-compilation takes 230 core-seconds with an empty cache, so CI overlaps it with its downloads. Nothing has been run on macOS.
