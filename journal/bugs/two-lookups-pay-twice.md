# A call that has two entries, or sends an empty one with no state in hand, can make an entry seem missing

- Ids: `programs4/two-lookups-pay-twice`, `break-prover5/lookup-waits-the-prover-trusts`
- Status: fixed
- Found by: a model tester, and generated histories
- Test: [`GapsTest.norDoesAnElseWaitForStateThatAMatchByShapeMayDrop`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`GapsTest.norForStateThatGoesBackOnASignalWhichMayNotBeSent`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`GapsTest.aTurnIsOneMessage`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`PassedCallsTest.noNewContractHasThoseFlaws`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

**How it showed.** A bank's `transfer` took the sender's account and looked for the payee's, both with `until now()`. Three transfers to a missing payee and an `open` in one cut paid the sender's welcome gift again.

**Cause.** A look-up that finds nothing is parked until the next cut, with the first entry in hand, and other calls go on meanwhile. An empty entry is taken by any call that comes in between. The manual's forms have neither flaw.

**Refused in 0.5.0.** The prover refuses both shapes as `caller-can-fault`, in a source or a built program ([`AbsencesTest`](../../calculus/prover/src/test/java/tollgate/prover/AbsencesTest.java)).
At first it missed keys that are only literals, an empty entry that a helper sends, and a second wait with a deadline such as `now() + 1`, or with none.
So where an `else` adds the entry or pays from the state, it now refuses any wait with that entry in hand that is not shown to end at once ([`GapsTest`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java)).
An empty entry is also known by the second `for`, which throws it away. None of some 1,700 sources that proved is refused for either.
A first version took a stack in a collection for such a wait in a built program, where its name is like any other.

**Waits that it trusted.** A model tester then showed five plain programs that proved and paid a gift twice on four validators. The prover listed the waits that may last, and trusted the rest:
state that the root once sent, though another call may keep it or it is a flag with the wrong value; an entry under a stored key or under the key in hand, such as an approval; and a local name with any send of its own.
Now a wait may last unless it is shown to end at once (`Stalls`), by the manual's four rules. Waits that need one another count as lasting. A contract's or a repeating join's wait is checked like any other.
An empty entry that a join takes is refused too, unless the join merges two entries with one key, or waits for something else and takes no second entry.

A first version refused a wait for state that is named after `keeps`, since the next version can get that name.

**Cost.** With such an entry in hand, a call may not wait for a pot that another call takes for good without `retire()`, or for a second entry that can be removed or has a stored key, even where the author knows that it is there.
A model tester was also refused safe programs that read settings by a list, map or nested tuple pattern, or put a phase back in a `match` with no case `_`. The manual says how to write those.
Of some 1,600 sources that proved, this bug's own is refused, and two generated ones that wait for an entry which another call posts.

**What 0.5.0 left.** The prover does not see a wait that only another version makes, or an `else` that only answers "missing" or writes other state, beyond the two first shapes. It takes any unkeyed state for a turn, though two messages there would let two calls in.
It takes a `match` by shape or type to find a case, since it cannot tell one that may not from a `let` that takes a value apart. It takes a call's own signal to come if each send of it is prompt. A wait [under another key](wider-trust-in-the-prover.md) is refused whatever it finds there.

**A regression.** So that a contract could mark an entry as busy and take it again after an import's answer, any such answer was taken to set an entry apart from an empty one. The same tester had two calls paid through that.
It now counts only for an entry that was first found missing.

**Narrowed (rules 5).** A look-up with no entry in hand now waits for one that stands in the body of a `for` that took an entry, which ends the tester's case. Two of the second kind cannot wait for each other, since each may have what the other wants. Nor is an entry seen that a private contract was handed.

**Tried, and undone.** The machine found both shapes by their code, and gave such a contract a lock: no look-up began while another call was midway, and one that found nothing ran its `else` at once.
All of 168 generated histories then matched a serial run, with backlogs, upgrades and rationing. But [it changed what sound contracts mean](first-fix-of-missing-entries.md).

| Also failed | Why |
|---|---|
| An `else` at once only where nothing can come from outside | A first test found another way, by a timer. A wrong guess pays twice, in a contract that is already running |
| Putting calls aside, to ask again in each cut | Their asking starved the call that they waited for |

**Fixed, by [a blunt rule](../blunt-rules.md).** With such an entry in hand a call may wait only for what is never missing, whatever the `else` does, and in every version. A turn must be one message. `Stalls` is deleted. Contracts that already run [keep the flaw](old-bytes-keep-their-flaws.md).
