# A call that has two entries, or sends an empty one with no state in hand, can make an entry seem missing

- Ids: `programs4/two-lookups-pay-twice`
- Status: open
- Found by: a model tester, and generated histories
- Test: [`PassedCallsTest.evenByAnotherSecondLookUp`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) and [`PassedCallsTest.aCallThatPassesALongOneDoesNotTakeItsEmptyEntry`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) are expected to fail, and so is [`GapsTest.norDoesAnElseWaitForStateThatAnotherCallKeepsWhileItWaits`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java). [`PassedCallsTest.soIsOneThatASecondLookUpHasInHand`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) passes
- Exposed: running contracts that wait `until now()` with another entry in hand, even on an idle network, or that send an empty entry with no state in hand, once a long call is passed. A one-time payment can be made again. The prover refuses many new ones. It still accepts an `else` that waits for other state, such as a pot, a pause flag or an approval, before it adds the entry; an empty entry that a join takes; an answer that may be the contract's own or an import's; and a wait in another version
- Meanwhile: prove the source again. Add a missing entry in the `else` itself, before any wait. Or take a turn first, and test with an empty entry, as `examples/large/registry.rho` does

**How it showed.** A bank's `transfer` took the sender's account and looked for the payee's, both with `until now()`. Three transfers to a missing payee and an `open` in one cut paid the sender's welcome gift again.

**Cause.** A look-up that finds nothing is parked until the next cut, with the first entry in hand, and other calls go on meanwhile. An empty entry is taken by any call that comes in between. The manual's forms have neither flaw.

**Refused.** The prover refuses both shapes as `caller-can-fault`, in a source or a built program ([`AbsencesTest`](../../calculus/prover/src/test/java/tollgate/prover/AbsencesTest.java)).
At first it missed keys that are only literals, an empty entry that a helper sends, and a second wait with a deadline such as `now() + 1`, or with none.
So where an `else` adds the entry or pays from the state, it now refuses any wait with that entry in hand that is not shown to end at once ([`GapsTest`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java)).
An empty entry is also known by the second `for`, which throws it away. None of some 1,700 sources that proved is refused for either.
A first version took a stack in a collection for such a wait in a built program, where its name is like any other.

It still does not see a wait that only another version makes, or an `else` that only answers "missing" or writes other state, beyond the two first shapes. It trusts that an entry is there under a key that came from the state, or under the key of the entry in hand.
A model tester then showed five plain programs that prove and pay a gift twice on four validators (`break-prover5/lookup-waits-the-prover-trusts`). The prover trusts that state which the root once sent is there, though another call may keep it,
and that a local name with a send of its own is answered at once. It does not check an empty entry that a join takes. There was no time left to mend these.

**A regression.** So that a contract could mark an entry as busy and take it again after an import's answer, any such answer was taken to set an entry apart from an empty one. The same tester had two calls paid through that.
It now counts only for an entry that was first found missing.

**Narrowed (rules 5).** A look-up with no entry in hand now waits for one that stands in the body of a `for` that took an entry, which ends the tester's case. Two of the second kind cannot wait for each other, since each may have what the other wants. Nor is an entry seen that a private contract was handed.

**Tried, and undone.** The machine found both shapes by their code, and gave such a contract a lock: no look-up began while another call was midway, and one that found nothing ran its `else` at once.
All of 168 generated histories then matched a serial run, with backlogs, upgrades and rationing. But [it changed what sound contracts mean](first-fix-of-missing-entries.md).

| Also failed | Why |
|---|---|
| An `else` at once only where nothing can come from outside | A first test found another way, by a timer. A wrong guess pays twice, in a contract that is already running |
| Putting calls aside, to ask again in each cut | Their asking starved the call that they waited for |
