/**
 * Authenticated links between all pairs of validators. Everything here runs on the loop.
 *
 * <p><b>Who is there.</b> A link is TLS 1.3 with a certificate on both sides. Each process makes a
 * P-256 key and certificate of its own when it starts. TLS proves that the other side holds its
 * certificate's key, and the first frame, a {@link tollgate.node.link.Hello}, proves that a member
 * of this network's committee vouches for that certificate. Nothing else is read until then.
 *
 * <p><b>Frames</b> are a four-byte big-endian length and that many bytes. All frames queued for a
 * peer during one turn of the loop leave in one TLS record and one system call.
 *
 * <p><b>Releases.</b> Having accepted a hello, each side first states its {@link
 * tollgate.node.link.Features}. Frames that start with a tilde are the link's own.
 *
 * <p><b>Staying linked.</b> A validator that starts dials everyone, and whoever misses a link dials
 * again. A new link replaces the old one, which may be half dead; of two that crossed, both sides
 * keep the one that the pair's <em>caller</em> dialed, and read the other a while longer, so that
 * no frame is lost. The kernel breaks a link whose bytes go unacknowledged. Peers are pinged in
 * turn, which shows one that is paused, and breaks no link. Dials keep to a {@link
 * tollgate.node.link.DialPace}, and patience grows with the committee ({@link
 * tollgate.node.link.Deadlines}).
 *
 * <p><b>Epochs.</b> A link outlives a handover. Each side says farewell as it moves on, and then a
 * hello for the new epoch. Frames are delivered only between a hello and a farewell of the same
 * epoch, so none crosses. Those of an epoch that we have yet to reach wait unread. A member that
 * has missed a handover is sent it as {@link tollgate.node.link.Tidings}.
 *
 * <p><b>Twins.</b> A link from another process with the same key closes the old one at once. If
 * both live they take turns, which {@link tollgate.node.link.Processes} notices.
 *
 * <p><b>Time.</b> Each member, and all strangers together, have an {@link
 * tollgate.node.link.Allowance} of the loop's time.
 *
 * <p><b>Memory</b> is bounded for each link and for all together, in both directions: see {@link
 * tollgate.node.link.Outbox} and {@link tollgate.node.link.Inbox}.
 */
package tollgate.node.link;
