# In a backlog of long calls, an entry seemed missing while a call that had it waited for other state

- Ids: none
- Status: fixed
- Found by: a model developer, with a variant of a model tester's find
- Test: [`LongSearchTest.soItDoesIfACallWaitsForOtherStateWhileItHasTheEntry`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java), [`PassedCallsTest`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

**How it showed.** The `else` of `until now()` ran for an entry that existed, so a one-time payment was made again.

**Cause.** Nothing waits for a long call for over 10 s, so old calls cut into one another. One then parked, with the entry in hand, for state that another had. [The check of the `else`](long-searches-pay-twice.md) looked for the entry in queued work. It could not see one in a parked receive, or on its way through a private contract.

**Fix (rules 5).** It no longer matters where the entry is. The `else` waits while any call that has begun could still lead to a send on that name: by itself, or by waking other code.
One pass over the program finds those bodies, and an index holds their tasks, wherever they are queued and in whichever version. Once there is none, a parked receive that has the entry waits for something outside the program, as it would with no long call.

A receive in doubt now parks again with no new search. Generated histories showed that such searches, one a second for each, could keep a holder that had waited for room from ever getting its turn.

That is not enough for [calls that have two entries, or send an empty one](two-lookups-pay-twice.md).

| Rejected | Why |
|---|---|
| Counting parked receives | One may wait for days, and `until now()` is also how a program asks whether its state is busy |
| Never passing a long call | A stranger's loop would hold every call and timer of any contract for as long as its tokens last |
| Passing a call only in its loops, and not in its searches | It leaves the loops, and needs a new order in every queue |
| A fault in place of the `else` | State that the receive has in hand would be lost |

**Cost.** Such an `else` can wait past 10 s: for as long as a call that could send the entry loops or waits for room, or a backlog of them stays over 10 s old. Each second's retry is an empty follow-up receipt. Other calls, and look-ups that find their entry, go on.
An upgradable contract counts every send on a name that it shares or was handed. No later deadline is held: [that was tried](first-fix-of-missing-entries.md).
