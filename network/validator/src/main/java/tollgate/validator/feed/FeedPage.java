package tollgate.validator.feed;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.consensus.WholeCut;
import tollgate.crypto.Votes;
import tollgate.host.Network;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Handover;
import tollgate.validator.history.Backfill;

/**
 * The answer to a {@link FeedRequest}. Nothing in it has been verified.
 *
 * @param cuts consecutive, each a {@link WholeCut}'s bytes
 * @param proof of the last cut's checkpoint. Absent only if there are no cuts
 * @param handover present if the last cut ends its epoch, since its checkpoint then names a seal
 * @param newest the source's newest certificate in the asker's epoch, if that is above the proof's,
 *     or the source is catching up. Only a page without one shows the present
 * @param keptFromHeight if the source has gone past the first height and does not keep its cut,
 *     where to ask next, or the first height if it cannot tell. Otherwise 0
 */
public record FeedPage(
    long fromHeight,
    List<byte[]> cuts,
    Optional<CertifiedCheckpoint> proof,
    Optional<Handover> handover,
    Optional<Votes> newest,
    long keptFromHeight) {
  /** So that a follower has a certificate as often as history wants one. */
  static final int CUTS_MAX = Backfill.HEIGHTS_PER_CERTIFICATE;

  private static final int KIND = 0x71;
  private static final int VERSION = 1;

  /** Says that there is nothing to send just now. */
  static FeedPage empty(long fromHeight) {
    return new FeedPage(
        fromHeight, List.of(), Optional.empty(), Optional.empty(), Optional.empty(), 0);
  }

  static FeedPage gone(long fromHeight, long keptFromHeight, Optional<Votes> newest) {
    return new FeedPage(
        fromHeight,
        List.of(),
        Optional.empty(),
        Optional.empty(),
        newest,
        Math.max(fromHeight, keptFromHeight));
  }

  public static boolean isFrame(byte[] frame) {
    return frame.length > 0 && frame[0] == KIND;
  }

  public static FeedPage fromFrame(byte[] frame) {
    return Decoder.whole(
        frame,
        in -> {
          in.version(KIND, "a page of cuts");
          in.version(VERSION, "a page of cuts");
          return new FeedPage(
              in.nat(),
              in.list(CUTS_MAX, next -> next.bytes(Network.FRAME_BYTES_MAX)),
              optional(in, CertifiedCheckpoint::decode),
              optional(in, Handover::decode),
              optional(in, Votes::decode),
              in.nat());
        });
  }

  public byte[] toFrame() {
    Encoder out = new Encoder(1024 + cutBytes()).u8(KIND).u8(VERSION).nat(fromHeight);
    out.list(cuts, (cut, next) -> next.bytes(cut));
    out.list(proof.stream().toList(), CertifiedCheckpoint::encode);
    out.list(handover.stream().toList(), Handover::encode);
    return out.list(newest.stream().toList(), Votes::encode).nat(keptFromHeight).toArray();
  }

  /** Whether the source has gone past the first height, and does not keep its cut. */
  public boolean isGone() {
    return keptFromHeight > 0;
  }

  /** For one who wants only the cuts, and so need not check that certificate. */
  FeedPage withoutNewest() {
    return new FeedPage(fromHeight, cuts, proof, handover, Optional.empty(), keptFromHeight);
  }

  long toHeight() {
    return fromHeight + cuts.size() - 1;
  }

  /** Whether its source could not have sent more. */
  boolean isFull() {
    return cuts.size() == CUTS_MAX || cutBytes() >= WholeCut.BATCH_BYTES;
  }

  private int cutBytes() {
    return cuts.stream().mapToInt(cut -> cut.length).sum();
  }

  private static <T> Optional<T> optional(Decoder in, Function<Decoder, T> read) {
    return in.list(1, read).stream().findFirst();
  }
}
