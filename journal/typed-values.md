# Typed values, in receipts that 0.3.0 can still read

## The problem

A receipt held each event as Rholang prints it, with nothing escaped. `("posted", load, price, note)` with a price of 10 and a crafted `load` had the same bytes as one with a price of
900,000. Bytes were ambiguous too: `10` was both an Int and one byte. The constraint was that released clients must decode and verify every receipt, and they refuse an unknown
version, trailing bytes, and a version higher than the receipt needs.

## Where the value goes

| Option | Why not |
|---|---|
| A third version of the receipt, with binary data | Released clients stop at the switch |
| An annex, whose hash is one more step of the Merkle path | The neatest: invisible to a released client that checks a path. But the released Java client rebuilds the whole tree for `/v1/cuts`, so its audits would fail, and batches, pages and streams would each need two forms |
| A marker and binary data in the text | Every released reader that compares `("outbid", "7")` breaks, the example bidder among them |
| **Rholang's text, with a backslash before whatever could be misread** | |

These were weighed by reading the released decoders, and only the last was built. It leaves the text of nearly every value as it was, addresses included, and one rule gives Rholang's form back, so `output` keeps it. I first meant to
write ambiguous bytes as `0x10`, but `Unforgeable(0x…)` made undoing that a parser's job. Values with names are escaped too: unescaped, `(a, *x, b)` with `a` ending in a backslash reads as data.
20,000 random values, built from quotes, commas and digits, read back equal.

The cost: a released client shows the backslashes in output that has quotes, and its `verify` calls the new API's JSON for such a receipt altered, since `output` differs from the bytes.

## Telling rules 3 apart

No text can prove by itself that it was escaped. The checkpoint shows the rules, but a bare receipt has no checkpoint (dry runs, cuts, `run`), and a run that crosses the switch ends under rules 4 with
lines from rules 3. So the receipt says `typed` itself, as a name under the zero address. Only a refused receipt can list a name that no one published, and it has no values. The price is 38 bytes on each receipt that prints or emits, and
an odd entry under `names` in JSON, where the released `verify` needs it.

## One emit, one event

An event was copied for each topic. A released client believes that a receipt belongs in a name's history if an event has that topic *or the receipt lists the name*. So there is one event, and the emitter's
names join the list. Released followers hear it unchanged.

## A run over several cuts

Making the final receipt cumulative would count each credit twice for whoever replays movements, released audits included. So receipts stay per cut and are linked. `reductions` is cumulative and `burnt` is
not, which already chains them, under rules 3 too. My first thought was that this was enough. But a cut can send tokens home without a step, and a server could drop that receipt unnoticed. So each also names the height before it.
Events had the same fault, and output past the kept-back limit was lost; both are now in the earlier receipts.

## Large numbers

Strings in place of large numbers would be simplest for JavaScript, but fields must keep their types. A twin beside each number (`tokensText`) fails another way: the released `verify` compares `supply`, `charge` and `events` whole, so
nothing may be added inside them. For the same reason the typed values are `eventData`, and not `events[].data`. The writer adds one top-level `exact`, only when it is needed, so no new field can be forgotten. It doubles a page of cuts on a network whose supply passes 2^53.

## A contract's state

Compiled code has no names, but a message knows where it was sent, and the word there in the source is its channel's name. To go from a word to a channel I first took a name's place in the outermost `new` as its index. That was wrong,
since published names are made first. It now tries the first 64 indexes at the arities with which the source sends on that word. The answer is one validator's word: a proof would have to cover the machine's records and that none was left out.
