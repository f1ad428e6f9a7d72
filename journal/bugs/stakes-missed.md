# The prover missed places where a fault loses something

- Ids: `contracts/close-in-a-contract-voided`, `contracts/item-payment-half-commits`, `contracts/private-join-bounces-entry`, `contracts/empty-entry-hides-custody`, `contracts/poisoned-state-locks-pot`, `break-prover/second-key-hides-custody`, `break-prover/full-log-locks-pot`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** In each, a stranger's ordinary value sent a pot home, erased a balance, or locked everyone's tokens, in a program that proved with no flag.

**Cause.** The prover took every message of the faulting activation for one that goes back, and took that for a cure. The machine's rule is narrower.

| Place | Why it is at stake |
|---|---|
| A close that both a timer and the owner can set off | A fault in the timer's run retires the program |
| The code that takes an item out of a collection | The collection has moved on in the activation before |
| A repeating join | The machine bounces its own messages that it does not send again, and all of them if the call's toll does not cover the steps |
| A private contract that is handed tokens from the state | Its call bounces. No tester found this: it showed when the test for an upgrade passed without its fix |
| An entry in hand, once an empty one has been sent under another key | That put nothing back |
| A fault that the state alone causes | The state goes back, and the fault comes again on every call |

**Fix.** `Chances` follows the machine's rule, and each of these gets the checks of a timer's close. The last gets them only for operations on which the present call has no bearing, or the manual's `owed.get(caller())` would be refused.

A second tester got round two of these. A key may now be any field, a literal or part of a tuple. And a call has no bearing on a divisor in the state, or on whether a full log takes one more entry, so a payout may not add to a collection that anyone can fill.

**Cost.** More safe programs are refused. Of some 300 sources (the examples, the manual's and every tester's), only these finds changed their verdicts for the worse, and one control that a stranger could indeed lock.

**What remains.** A stranger can fill a collection, so that no one can add to it. No payout needs that, and the manual says to keep a message for each entry.
An upgrade's body gets no check for a locked pot, and a name that is read from an import's answer is trusted: `BusinessTest` has sound programs that need both.
These leads were not tried: a caller's name opened as a stack, an upgrade's stamping of payments, pools in upgrades, and a close that is made `crowded`.
