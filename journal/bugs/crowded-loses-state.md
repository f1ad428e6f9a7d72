# What does not match on a contract's own name loses its state, or locks its entries

- Ids: `money/waiting-calls-crowd-out-state`, `money/tuple-key-locks-escrow`, `break-machine3/given-back-entry-loses-place`
- Status: fixed
- Found by: a model tester
- Test: [`LongSearchTest`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java), [`WholeCallsTest.anEntryThatGoesBackIsStillOlderThanTheEmptyOne`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java)

**How it showed.** 6,000 calls waited for a later phase of a fund, with a Bool first in its state. The next pledge's `state!(...)` bounced as `crowded`, and the pot went home.
And behind 3,000 escrows with tuples for keys, a release was dropped, its `else` did not run, and the pay stayed held.

**Cause.** A search could not be divided, so it had a limit, and past that the arriving term was turned away. Two earlier fixes only made [more](colliding-keys.md) [keys](long-keys-block-short-ones.md) good.

**Fix (rules 5).** On a fresh name a search stops with its slice, and goes on from the term that it had come to. It does so in the queue of the name's owner.
So a caller who piles receives on its own reply name holds up no contract: that search is set aside, as a stranger's code is.

A search goes by serials, so nothing may be filed behind the place where it stopped. A message that was held up on its way now gets a new serial as it arrives, as a receive always did.
State that a waiting call gives back keeps its place, and has the searches on its owner's names start again.

**What failed.** At first that state got a new serial too, and a model tester's entry fell behind an empty one. Long searches also [let calls cut into one another](long-searches-pay-twice.md).

| Rejected | Why |
|---|---|
| Keys for Bools and tuples | A phase in the second field, or a first field that strangers can repeat, crowds all the same |
| Having the prover refuse such receives | Running contracts would stay exposed |
| Parking the receive before its search ends | `until now()` would report an entry as missing that is there |

**Cost.** Such a call is long, by about the number of terms that it passes. Anyone can wait on an open name, so the limit stays there. A network keeps the bug until it switches to rules 5.
