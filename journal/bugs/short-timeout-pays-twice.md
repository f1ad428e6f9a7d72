# A look-up with a timeout misses an entry that a long call has in hand, and can pay twice

- Ids: `final4/short-timeout-pays-twice`
- Status: fixed
- Found by: a model tester, on four validators
- Test: [`GapsTest.aTimeoutShowsNothingIfACallMayKeepTheEntry`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`PassedCallsTest.noNewContractHasThoseFlaws`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

**How it shows.** A user calls three times, the second time with a long loop that has its row in hand. The third call gets the one-time gift again, after about 20 s. Release 0.4.0 does the same.

**Cause.** A later deadline is a real one, which no long call may hold for over 10 s. The machine cannot tell a timeout that asks about an entry from one that refunds an escrow.

**What failed.** Holding such a deadline while a call owes a message on that name. [A stranger could then keep an escrow open](other-row-holds-deadline.md), and have a late call paid.

**Refused in 0.5.0.** The prover tells them apart by what the `else` leads to. If that adds the awaited message, or pays from the state, no call may have the message out of the machine's sight. Otherwise it refuses the source or the built program as `caller-can-fault`,
and advises `until now()`, alone or as a second question in the `else`. It passes a receive that puts back and adds at once, which the machine waits for, and calls that all hold one turn.

**Rejected.** Refusing every `else` that adds what its `for` waits for. That is also how a default verdict and a waiting room are written, and both are safe.

**Cost.** Of some 1,700 sources that proved, from the manuals, the examples, the tests and the finds, only this bug's own is refused. A model tester was also refused a safe rental whose timeout refunds.
A refund out of the state cannot be told from a gift, so that stays. A rental proves if it keeps the payment in hand while it waits, and its `else` gives that back.

**What 0.5.0 left.** An `else` that answers "missing" cannot be told from one that answers "busy", nor one that credits a balance from one that puts a lock back. A timeout that pays and adds nothing is not checked against another version of its contract.

**Fixed, by [a blunt rule](../blunt-rules.md).** A later deadline may not wait for a message that lasts, whatever its `else` does. Contracts that already run [keep the flaw](old-bytes-keep-their-flaws.md).
