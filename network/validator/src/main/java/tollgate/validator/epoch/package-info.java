/**
 * Changes the committee. An <i>epoch</i> is the heights that one committee certifies.
 *
 * <ol>
 *   <li>A quorum of operators sign a {@link tollgate.protocol.CommitteeChange}, and any validator
 *       puts it in a block.
 *   <li>The first final cut that holds a valid one is the epoch's last. It runs as usual, but its
 *       checkpoint names the next committee. Later cuts of this epoch are never run, and hold no
 *       blocks: see {@code tollgate.consensus.Unrun}.
 *   <li>That checkpoint with its certificate is a {@link tollgate.protocol.Handover}. Each
 *       validator at once starts the next committee's consensus from that checkpoint, with an empty
 *       vote log. Its ledger, history, links, clients and pending deployments stay.
 *   <li>It saves the last state behind the new cuts. Only then does it <i>settle</i>: it records
 *       the new epoch for its next start, and deletes the old one's votes, and in time its cuts. It
 *       moves no further, and names no later snapshot, until it has. One that lacks the last state
 *       settles first, and then fetches it. That is the last resort of one that trails: first it
 *       tries to get there by a leap and the {@link tollgate.validator.epoch.LastCuts}.
 * </ol>
 *
 * <h2>Why it is safe</h2>
 *
 * Each committee must be within the fault limit during its own epoch.
 *
 * <ul>
 *   <li><b>One end.</b> Which cut is last, and which change counts in it, depend on final cuts
 *       alone. So honest validators sign one last checkpoint and none above it, and by induction
 *       each height has one committee. A checkpoint's votes are held to the committee of its
 *       height.
 *   <li><b>No receipt is lost.</b> Every receipt needs an honest signer, so none lies above the
 *       last checkpoint. The next epoch starts from that state, with its queue and its judged ids:
 *       a deployment that waits still runs, and one that ran cannot run twice.
 *   <li><b>No vote crosses.</b> All that validators sign names the epoch. Users sign the founding
 *       epoch for ever, so what they have signed stays valid.
 *   <li><b>No vote is forgotten.</b> An epoch's vote log is formatted only on the way from a disk
 *       that is not lost, and is used only once the move is recorded or noted. A wiped disk is lost
 *       in the epoch that it starts in, and so arrives lost in every later one.
 *   <li><b>A crash before settling</b> leads back to the old epoch, whose cuts are replayed. A
 *       {@link tollgate.validator.epoch.HandoverNote} was synced after the formatting and before
 *       any vote. With it the new vote log is kept as it is, lost or whole, and the process has
 *       none of the trust of one that ran through the handover. It also shows the end to a network
 *       that has wholly crashed, so that no one takes the old epoch for the present.
 *   <li><b>A follower</b> is under the same rule, and no clock or source bears on it. Its disk
 *       carries an empty vote log from epoch to epoch, if it was formatted while its key had never
 *       run, or left the committee whole. Whatever the key has signed since was signed from this
 *       disk, unless the disk is an old one, as a member's may be. Any other follower arrives lost.
 *       A follower's readiness shows no quorum, so a joiner always passes the fence.
 *   <li><b>No fence is needed</b> by a process that was ready, and ran the last cut just now. To
 *       become ready it saw a quorum still at work in the old epoch, which an old disk that replays
 *       the handover later cannot. So no earlier run of its key has voted in the new one.
 *   <li><b>The state arrives.</b> Too few may leave for all honest signers of the last checkpoint
 *       to be among them. Each settles, and syncs the last cut, before it signs, so one who stays
 *       has the state, or replays to it before it moves on. A snapshot is certified, so a single
 *       server is enough. An epoch's votes and cuts are deleted only once its last state, or a
 *       later, is on the disk.
 * </ul>
 *
 * <h2>After a disaster</h2>
 *
 * With too many disks lost, no quorum may vote. A <i>recovery</i> is a change that also names the
 * <i>survivors</i>: more than a quorum can leave out. Every validator is started with it, and links
 * only to others that were. One whose disk is lost takes the certificates of <i>all</i> survivors,
 * and then votes from the view after the highest. All propose the change, so the epoch soon ends in
 * the usual way, and its handover shows for ever that it was a recovery. None votes for any other
 * change. One that was notarized before may be final, and then stands: the lost disks arrive lost
 * in its epoch, which needs a recovery of its own.
 *
 * <p>A quorum voted to finalize any cut that a receipt rests on, so a survivor did, and had synced
 * its notarization first. No new vote is cast in that view or below, so it can never be skipped,
 * and all later cuts descend from it. In higher views a lost validator may contradict votes that it
 * has forgotten. Those were in no survivor's certificate, and no running process remembers them.
 *
 * <p>So a recovery assumes more than consensus does: that a survivor in every quorum is honest and
 * has a current disk, and that no one has kept the forgotten votes to use them before the handover.
 */
package tollgate.validator.epoch;
