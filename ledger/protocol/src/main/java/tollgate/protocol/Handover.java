package tollgate.protocol;

import java.util.List;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Votes;

/**
 * A claim, not yet verified, that an epoch has ended and who comes next.
 *
 * @param cutHash of the epoch's last cut
 * @param last that cut's checkpoint, which shows the {@link Lineup#seal}
 * @param votes the outgoing committee's, for that very checkpoint
 */
public record Handover(Lineup next, Hash cutHash, Checkpoint last, Votes votes) {
  private static final int VERSION = 1;
  private static final int EPOCHS_MAX = 1 << 16;

  public static Handover decode(Decoder in) {
    in.version(VERSION, "a handover");
    return new Handover(Lineup.decode(in), in.hash(), Checkpoint.decode(in), Votes.decode(in));
  }

  public static List<Handover> listFrom(byte[] bytes) {
    return Decoder.whole(bytes, in -> in.list(EPOCHS_MAX, Handover::decode));
  }

  public static byte[] toBytes(List<Handover> handovers) {
    return new Encoder().list(handovers, Handover::encode).toArray();
  }

  public Encoder encode(Encoder out) {
    return votes.encode(last.encode(next.encode(out.u8(VERSION)).hash(cutHash)));
  }

  /** The next committee. Throws {@link tollgate.codec.MalformedException} if the claim is false. */
  public Committee follow(Committee outgoing) {
    Require.that(
        next.epoch() == outgoing.domain().epoch() + 1
            && last.height() > outgoing.start().height()
            && last.cutHash().equals(next.seal(cutHash))
            && new CertifiedCheckpoint(List.of(last), votes).isValid(outgoing),
        "the handover to epoch " + next.epoch() + " is not certified by the epoch before");
    return outgoing.followedBy(
        next.members(), new Committee.Start(last.height(), last.timeMs(), last.hash()));
  }
}
