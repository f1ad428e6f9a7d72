package tollgate.validator.rules;

import java.util.Arrays;
import java.util.OptionalInt;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;
import tollgate.validator.peers.Message;

/** One validator's signed word that it can run a version of the rules. It holds in one epoch. */
public record Announcement(PublicKey validator, Terms terms, Bytes signature) {
  /**
   * It travels as a piece of the snapshot at height 0. There is no such snapshot, so release 0.3.0
   * reads the frame and passes over it.
   */
  private static final byte[] FRAME_START = Arrays.copyOf(frameOf(Bytes.EMPTY), 4);

  /**
   * What is announced.
   *
   * @param untilMs the last cut time at which it counts
   * @param hasWaited whether the validator agrees to switch without those that have not announced
   */
  public record Terms(int rules, long untilMs, boolean hasWaited) {
    private static Terms decode(Decoder in) {
      return new Terms(in.natUpTo(Short.MAX_VALUE), in.nat(), in.bool());
    }

    private Encoder encode(Encoder out) {
      return out.nat(rules).nat(untilMs).bool(hasWaited);
    }

    private Hash statement(Domain domain) {
      return domain.statement("rules", encode(new Encoder()).digest());
    }
  }

  public static Announcement sign(Terms terms, Domain domain, Signer signer) {
    return new Announcement(signer.identity(), terms, signer.sign(terms.statement(domain)));
  }

  public static boolean isFrame(byte[] frame) {
    int length = FRAME_START.length;
    return frame.length > length && Arrays.equals(frame, 0, length, FRAME_START, 0, length);
  }

  /** For a frame that {@link #isFrame} accepts. */
  static Announcement fromFrame(byte[] frame) {
    Message.Piece piece = (Message.Piece) Decoder.whole(frame, Message::decode);
    return Decoder.whole(piece.bytes().array(), Announcement::decode);
  }

  public byte[] toFrame() {
    return frameOf(Bytes.wrap(encode(new Encoder()).toArray()));
  }

  static Announcement decode(Decoder in) {
    return new Announcement(
        PublicKey.decode(in), Terms.decode(in), Bytes.wrap(in.bytes(PublicKey.SIGNATURE_BYTES)));
  }

  Encoder encode(Encoder out) {
    validator.encode(out);
    return terms.encode(out).bytes(signature.array());
  }

  boolean isValid(Committee committee) {
    OptionalInt member = committee.indexOf(validator);
    Hash statement = terms.statement(committee.domain());
    return member.isPresent()
        && committee.scheme().isSignedBy(member.getAsInt(), statement, signature);
  }

  private static byte[] frameOf(Bytes bytes) {
    return new Message.Piece(0, 0, bytes).toFrame();
  }
}
