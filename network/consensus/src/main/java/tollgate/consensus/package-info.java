/**
 * Orders payloads: every validator proposes blocks in its own lane, and all agree on a sequence of
 * cuts, each naming the blocks that come next.
 *
 * <h2>Assumptions</h2>
 *
 * A quorum is more than two-thirds. Fewer than a third may crash, pause, lose their disks or lie;
 * one with an old or empty disk counts among them until it is ready. Safety needs no clock.
 * Progress needs messages to arrive within the timeouts, which stretch to ten times their length.
 *
 * <h2>Agreement ({@link tollgate.consensus.Voter})</h2>
 *
 * The protocol is Simplex (Chan and Pass). The <i>current view</i> follows the highest certificate.
 *
 * <ol>
 *   <li><b>Notarize.</b> Vote for the first cut that a view's leader signs, once its blocks are on
 *       our disk, if its parent is notarized and skip certificates cover the views in between. Its
 *       blocks must also be sure to run: see {@link tollgate.consensus.Unrun}.
 *   <li><b>Finalize.</b> When the view before the current one is notarized, vote to finalize it,
 *       unless a skip vote of ours covers it. A finalized cut is final with all its ancestors. A
 *       quorum's own votes can show that before their sum is verified: see {@link
 *       tollgate.consensus.Rider}.
 *   <li><b>Skip.</b> When the leader fails, vote to skip the current view.
 * </ol>
 *
 * <p>No view can be both finalized and skipped, so every later notarized cut descends from a
 * finalized one. We depart from the paper in three ways.
 *
 * <ul>
 *   <li>A leader has a <i>term</i> of many views. A skip covers the rest of its term. Its voter
 *       casts no further vote in that term, until a finalization at or above the skipped view shows
 *       that the skip can never be certified.
 *   <li>Votes run up to k views <i>ahead</i> of the current one: our own vote for the parent, in
 *       the view just before, stands in for its notarization.
 *   <li>Votes are for availability. The application checks payloads, and drops what is invalid.
 * </ul>
 *
 * <h2>Coming back ({@link tollgate.consensus.Recovery})</h2>
 *
 * <ol>
 *   <li>A vote is synced before it leaves, after the cut, blocks and certificates that justify it.
 *   <li>A disk that is empty or damaged is <i>lost</i>. So is one that lacks a vote of ours which a
 *       certificate holds, or a peer has kept, or that falls short of a mark kept off the disk. So
 *       is one from before an epoch in which we have voted. A vote counts only with our signature,
 *       so no liar can make a sound disk lost.
 *   <li>On every start, ask all peers for their certificates, with a fresh nonce.
 *   <li>Once a quorum of ready peers has answered, and our current view is c, the <i>fence</i> is c
 *       + 2k + 1. Any certificate that existed was voted for by one of those peers, so it is at
 *       most c + k, and an earlier run of ours voted at most k + 1 further, or in the first k + 1
 *       views of a term opened by a skip. After 2 s, if we are not lost, it is enough that a quorum
 *       less one have answered that they are not lost.
 *   <li>Become <i>ready</i>, and vote, after a finalization at or past the fence and past those
 *       first views, once all up to it is synced and run.
 *   <li>If nothing has been finalized for 2 s, we hold every final cut that we know of, we are not
 *       lost, and a quorum less one have answered that they are not lost: vote from the current
 *       view on, bound by the log. This is how a network restarts after a power cut everywhere. It
 *       is also where old disks can fork history, so it also takes the answers of over a third that
 *       are ready, or of nine-tenths of all, or else consent: see {@link
 *       tollgate.consensus.DiskTrust}. Checkpoints alone are signed without those, since they
 *       follow from final cuts.
 *   <li>Do not begin to vote in an epoch whose handover we know.
 *   <li>On a sign that another process has our key, stop voting. After 10 s without one, start
 *       again from the third rule.
 *   <li>A process that was ready in the epoch before, and ran its last cut within the last 5 s, is
 *       ready at once. A fence guards against an earlier run's votes, and an earlier run cannot
 *       have reached an epoch that had not begun when this one saw the last epoch's present.
 * </ol>
 *
 * <h2>Time ({@link tollgate.consensus.Clocks})</h2>
 *
 * Vote for a cut only if its time is its parent's plus 1 ms, or is later and within 500 ms of our
 * own clock. No peer's word counts. So a notarized cut's time either creeps, or has been reached by
 * the clocks of a quorum; and since a cut that creeps is always valid, no clock can stop cuts. A
 * leader proposes what a quorum of voters' clocks is reported to have reached. Liars can report a
 * clock and then not vote, so for the first k + 1 final cuts after a skip it waits for the slowest.
 *
 * <h2>Past the limit ({@link tollgate.consensus.SafetyWatch})</h2>
 *
 * A final chain holds every finalized cut. So a finalization that our chain passes by, or whose
 * ancestors pass our tip by, proves that more have failed than may. We then stop and hand the
 * evidence to the application. It takes a quorum's signatures, so liars within the limit cannot.
 *
 * <h2>What a liar can make us keep or send</h2>
 *
 * Each has room in its own lane, 64 open ballots of a kind, and a share of our replies. A leader's
 * cuts are kept only near the current view, and dropped with its term if they cannot be notarized.
 * What we pass on is rebuilt from what the cut names, so it fits in a frame.
 *
 * <h2>Speed only</h2>
 *
 * Regions, relays ({@link tollgate.consensus.Relay}), crews ({@link tollgate.consensus.Crews}) and
 * attendance decide how fast things arrive. When they fail, votes go to a term's {@link
 * tollgate.consensus.Aggregators}, and at last votes and cuts go to everyone. The {@link
 * tollgate.consensus.Pacemaker} says when to skip, and {@link tollgate.consensus.Placement} when to
 * decline to lead. {@link tollgate.consensus.Objections} let one victim end a term, after an {@link
 * tollgate.consensus.Inquiry}. One that is not {@link tollgate.consensus.Fitness fit} has itself
 * excused from duties, which no one can do for another. When cores run short, the {@link
 * tollgate.consensus.Pace} slows, and at last the {@link tollgate.consensus.Brake} puts cuts off.
 *
 * <p>The voting rules hold whoever proposes, however often, and whenever a skip is cast. So the
 * order of leaders may change, an {@link tollgate.consensus.Election} may give a term to a
 * stand-in, and a cut may leave before its leader's sync. A relay may pass on a sum unverified,
 * since only {@link tollgate.crypto.Committee#certify} makes a certificate. A cut counts by its
 * leader's signature, whoever brings it, so relays also pass it to one another: a leader cannot
 * leave out a region that is too small to have it skipped.
 */
package tollgate.consensus;
