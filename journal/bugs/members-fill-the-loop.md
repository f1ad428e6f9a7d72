# Two members that flooded a validator could keep its loop busy

- Ids: none
- Status: fixed
- Found by: a model developer, by reading
- Test: [`ThrottleTest.liarsTogetherLeaveTheLoopItsRestAndHonestMembersAllTheirs`](../../network/node/src/test/java/tollgate/node/link/ThrottleTest.java), [`PeersTest.allPeersTogetherGetNoMoreThanTheUploadRate`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java)

**How it showed.** Each member could take half of the loop's time. Over real links, with a receiver that spent 2 ms on each of their frames, two flooders took 95% of the loop, and eight took 93% and held an honest member's frames up for 487 ms.

**Cause.** [The allowances](peers-burn-the-loop.md) had no total. What they saved up had none either: 2 s for each liar.

**Fix.** All members together have 70% of a core. Each runs up a debt, and that time pays the debts off in equal parts, so whoever needs less than a part leaves the rest to others. No one waits until all debts come to 4 s, and then only those
above the mean of that. The same floods now take 69% and 68%, and the honest member waits 113 ms at most. In the test, 99 liars of 300 never make an honest member wait.

**Cost.** A validator whose loop would rightly spend over 70% of its time on reading is slowed to that. While 99 flood, an honest member is sure of only about 0.4% of a core, after 40 ms.

**Uploads stay as they are.** One member can keep a peer uploading 24 MiB a second. That is also the total for all members, who are served in turn, and `PeersTest` holds both.
A liar's requests are those of a member that has lost its disk, and an allowance for each [kept large states from being fetched](large-state-never-fetched.md).
