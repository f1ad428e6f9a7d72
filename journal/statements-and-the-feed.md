# Statements and the feed

**Problem.** An exchange must close its books each month, and keep a database of its own. It had pages of one purse's history, and nothing that tied them to a balance.

**A statement works backwards.** Validators prove only present balances, and a network file has only the hash of the genesis. So there is no certified opening balance to start from.

| Option | Why not |
|---|---|
| Keep old state roots, to prove old balances | A version of the tree for each period, on every validator |
| Put the new balance in each receipt | Credits are added after the cut, and it would cost bytes in every receipt |
| **Read back from a certified present** | An old period costs all that followed it. One anchor checks nothing but that no opening balance is negative, so the closing row says "follows from". With a saved balance as a second it says "reconciles" |

An apostrophe keeps a cell from being a formula, but changes the value for programs. Instead a stranger's text always follows its publisher's address, which a reader needs anyway.

**The feed** is `/v1/cuts`, which already proved that a cut is whole. It needs one answer and no agreement, and its cursor is a height.
The example uses `libsql`, which installs with no build step. Node.js 20 has no SQLite of its own.

**Times**, single runs against four validators on a machine with a load of about 50. A command's time includes its start, with no trained cache.

| | Small | Large |
|---|---|---|
| `statement` | 0.6 s for 7 rows | 1.9 s for 956 receipts of the workload; 5.7 s for 30,000 in a few hundred cuts; 3.2 s for 150 assets |
| `balance` | 0.5 to 1.3 s | 2.3 s for 100 assets |
| `GET /v1/purses/{address}/assets`, median of 9 | 1.2 ms for one | 3.0 ms for 100 |
| The feed, 31,731 receipts | | Java 1.0 s, and 0.5 s warm; TypeScript 1.6 s |
| The indexer | | 8.8 s for 66,000 receipts and 186,000 items |

Both commands asked for their assets' names one after another, and now ask for 16 at once. At 7,500 receipts a second the indexer is the slowest reader: it keeps up with the peak of 833, and not with 10,000.
Adding all of a cut's rows in one statement, through `json_each`, gained nothing: 6.1 s of CPU against 5.6 for 24,000 deployments. The largest share of its time is inside SQLite.
