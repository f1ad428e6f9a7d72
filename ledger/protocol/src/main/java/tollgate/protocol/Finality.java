package tollgate.protocol;

import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Votes;

/**
 * A claim, not yet verified, that a quorum finalized a cut. With it, {@link
 * tollgate.crypto.Committee#overlap} votes for that cut's checkpoint certify a <i>short</i>
 * receipt.
 *
 * <h2>Why that is enough</h2>
 *
 * <ol>
 *   <li>The overlap, 2q - n, exceeds the n - q that may fail. So one signer is sound.
 *   <li>A sound validator signs only the checkpoint that it got by running final cuts. There is one
 *       final history and running it is deterministic, so every sound validator gets that
 *       checkpoint, and it is the one that a quorum will certify.
 *   <li>The cut is on a quorum's disks, since a quorum finalized it. So the receipt survives
 *       whatever a full one survives, although few have run the cut.
 *   <li>A false short receipt takes 2q - n signers, which is as many as a fork of full ones.
 *   <li>Forking also takes the network's help, where signing does not. So the proof holds the cut
 *       itself, whose time the quorum vouches for, and a client refuses a cut from before its
 *       deployment's window. Old keys and an old finalization then prove nothing.
 *   <li>Release 0.3.0 cannot see a switch of rules, and goes on to sign what the old rules give. Up
 *       to n - q sound validators may be left behind so. The form therefore needs a checkpoint of
 *       {@link #RULES_MIN} or later, whose signers stop at rules that they lack.
 * </ol>
 *
 * <h2>What is weaker</h2>
 *
 * Step 2 fails for a validator that drifts. A wrong full receipt takes q validators that lie or
 * drift alike, and a wrong short one 2q - n. So the validator that serves a short receipt must have
 * got the same checkpoint itself, and stops for good if a quorum then certifies another.
 *
 * @param cut the whole encoding that the votes are for. It begins with its version, its view, its
 *     parent's view and hash, its height and its time
 */
public record Finality(Bytes cut, Votes votes) {
  /** Room for a cut of the most blocks that one may name. */
  public static final int CUT_BYTES_MAX = 128 << 10;

  public static final int RULES_MIN = 4;

  private static final int CUT_VERSION = 1;

  private record Head(long view, long height, long timeMs) {}

  /** Refuses bytes that do not begin as a cut does. */
  public Finality {
    headOf(cut);
  }

  public static Finality decode(Decoder in) {
    return new Finality(Bytes.wrap(in.bytes(CUT_BYTES_MAX)), Votes.decode(in));
  }

  public Encoder encode(Encoder out) {
    return votes.encode(out.bytes(cut.array()));
  }

  public long timeMs() {
    return headOf(cut).timeMs;
  }

  /** Whether the votes say that the very cut of this checkpoint is final. They are not verified. */
  boolean isOf(Checkpoint checkpoint) {
    Head head = headOf(cut);
    return checkpoint.rules() >= RULES_MIN
        && head.height == checkpoint.height()
        && head.timeMs == checkpoint.timeMs()
        && votes.ballot().equals(new Ballot(Ballot.Kind.FINALIZE, head.view, checkpoint.cutHash()))
        && Hash.of(cut.array()).equals(checkpoint.cutHash());
  }

  private static Head headOf(Bytes cut) {
    Decoder in = new Decoder(cut.array());
    in.version(CUT_VERSION, "the cut");
    long view = in.nat();
    in.nat();
    in.hash();
    return new Head(view, in.nat(), in.nat());
  }
}
