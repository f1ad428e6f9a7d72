# A guardian can take an account while its cancel waits for a sponsor's funds

- Ids: `revocation-refused-as-queue-full`
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`EarmarksTest.aFinishStaysBehindACancelWhoseSponsorWaitsForItsFunds`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.thoughTheThiefFillsThePursesRoomAmongTheDelayed`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A cancel was final in time, but its sponsor's tokens were earmarked, or about to be paid by a queued call. It waited in no line, and the `finish` passed it.
A model tester showed its sibling on a real network. A thief filled its purse's room among the delayed, the owner's change was refused as `queue-full`, and the queued theft ran.

**Cause.** Only a change that the account paid for was free of earmarks. And even that one was delayed by the merge, if the cut had accepted a queued call that it then put back.

**Fix.** An account's own change of keys never loses its place for funds, whoever pays. If it is short while anything earlier has a place, it waits in its account's line with its time. It holds up only that account. Guardians' proposals get none of this.

**Wrong guesses.** We first freed it of all earmarks. That was not enough: the test still failed by the merge's delay, and the cancel expired. And it was too much, as a model tester read: a sponsor, or one owner of a joint purse, could call a queued bid off by paying for a change. So it takes earmarks only in a purse that is the account's alone.
