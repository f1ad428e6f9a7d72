/**
 * Keeps a validator from trailing for long. One that is behind <i>leaps</i>: it fetches from one
 * peer what the cuts that it lacks have changed, and makes those changes in its open ledger, which
 * is far cheaper than checking and running the cuts. See journal/leaps.md.
 *
 * <p>Why this is safe, whatever the peer says:
 *
 * <ol>
 *   <li><b>It lands only on a certified state.</b> A quorum of the present committee has signed the
 *       checkpoint, and the changes are made in copies until they give that checkpoint's root. So
 *       it trusts what a fetched snapshot trusts, and no more.
 *   <li><b>It hides no drift.</b> The peer sends every checkpoint on the way, each named by the
 *       next. Our own last result must be among them, and must be the root of our state. If not, we
 *       run on, and the next certificate shows the drift or the fork.
 *   <li><b>It crosses no handover and no switch of rules.</b> Where it lands, the checkpoint names
 *       our rules, and its cut's plain hash, which an epoch's last does not, and a committee
 *       certifies nothing after its last. One that trails at a handover lands just before that cut,
 *       and runs it.
 *   <li><b>It signs nothing.</b> Checkpoints are signed only as cuts run. So the signers of the
 *       first certificate at or above any height had nowhere to leap past it, and have all run it.
 *   <li><b>It forgets no vote.</b> Consensus goes on as it was. Only where the leap passes the cuts
 *       that were delivered does it jump, as it does to a snapshot.
 * </ol>
 *
 * <p>Why it loses nothing and strands no one, through any number of power cuts:
 *
 * <ol>
 *   <li><b>No one skips the last copy.</b> Whoever may have signed a height has its receipts before
 *       it skips it: see {@link tollgate.validator.history.OwedReceipts}. Whoever had a cut only in
 *       its vote log has archived it.
 *   <li><b>A leap is saved before consensus jumps there.</b> So a validator's newest saved state is
 *       followed by an unbroken run of its cuts.
 *   <li><b>If the running validators' disks can reach the present, they do.</b> Each serves and
 *       replays all of its cuts, on both sides of a hole, and in a stall offers that newest state.
 * </ol>
 *
 * <p>A liar can waste one fetch, whose size and time are bounded, and is then asked last or not at
 * all. The receipts that were passed over are a gap in history, which is filled like any other.
 */
package tollgate.validator.leap;
