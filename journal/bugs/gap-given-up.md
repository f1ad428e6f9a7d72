# Validators give up a gap while its only holder is away, and certified receipts are then lost

- Ids: `operator/gap-given-up-receipts-lost`, `record/gap-given-up-while-holder-is-down`
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.peersThatAreFillingOrReplayingDoNotSpeakForOneThatIsAway`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.whatAQuorumHasPrunedIsGivenUpAndAskedForAgainWhenAPeerReturns`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** After a recovery, or a growth from one validator to four, the one holder of old receipts restarted. The others became `ready` without them, and the next new disk lost them everywhere.

**Cause.** A gap was given up when a quorum less one had denied its top. Peers that were filling the same gap denied it to one another, and nothing asked again.

**Fix.** A denial now says why: the peer has pruned the height or given it up, is still seeking it, or has yet to reach the present. The reason rides in bytes that 0.4.0 ignores.
A gap is given up only if every other member has denied it in one round, and none is behind; or if a quorum less one have pruned it, and no linked peer is left to ask. An archive takes only the first.
A peer that returns takes the gap up again, and every validator now goes on asking slowly, as only archives did.

**Cost.** A validator that lacks receipts which no one in reach has stays `filling` while any member is away, unless a quorum has pruned them. It votes and serves meanwhile.
A peer of 0.4.0 gives no reason, and counts as having pruned.

**A first version forgot too much.** Where all lack the same heights, as after raising every budget, a restart of all left everyone seeking, and waiting for any member that was gone.
What was pruned or given up is therefore noted on the disk.

**Rejected.** Always waiting for every member. A new disk often wants a little more than its peers have kept, so one dead member would keep every replaced validator from being ready.
