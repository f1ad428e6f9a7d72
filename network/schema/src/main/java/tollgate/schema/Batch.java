package tollgate.schema;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.EncodedProof;
import tollgate.protocol.Finality;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptPath;

/**
 * The binary form of several deployments in one request, and of the answers that stream back.
 *
 * <p>A response is a sequence of frames, each a four-byte length and some answers. Receipts that
 * follow each other in a frame and were certified together share one copy of their checkpoint, and
 * in the short form of their cut.
 */
public final class Batch {
  /** The deployments in one batch. */
  public static final int DEPLOYMENTS_MAX = 256;

  private static final int VERSION = 1;
  private static final int PENDING = 0;
  private static final int REJECTED = 1;
  private static final int CERTIFIED = 2;
  private static final int CERTIFIED_AS_BEFORE = 3;
  private static final int CERTIFIED_SHORT = 4;

  private Batch() {}

  public static byte[] encodeRequest(List<byte[]> deployments) {
    Encoder out = new Encoder(512 * deployments.size()).u8(VERSION);
    return out.list(deployments, (bytes, next) -> next.bytes(bytes)).toArray();
  }

  public static List<byte[]> decodeRequest(byte[] body) {
    return Decoder.whole(
        body,
        in -> {
          in.version(VERSION, "the batch");
          return in.list(DEPLOYMENTS_MAX, next -> next.bytes(body.length));
        });
  }

  /** A request that waits for receipts by id. Its response is a batch's, with receipts alone. */
  public static byte[] encodeIds(List<Hash> ids) {
    return Encoder.bytesOf(out -> out.u8(VERSION).list(ids, (id, next) -> next.hash(id)));
  }

  public static List<Hash> decodeIds(byte[] body) {
    List<Hash> ids =
        Decoder.whole(
            body,
            in -> {
              in.version(VERSION, "the list of ids");
              return in.list(DEPLOYMENTS_MAX, Decoder::hash);
            });
    if (ids.isEmpty()) {
      throw new MalformedException("a list of ids has 1 to " + DEPLOYMENTS_MAX);
    }
    return ids;
  }

  /** A frame, with its length. */
  public static byte[] encodeFrame(List<Answer> answers) {
    return encodeFrame(frame -> answers.forEach(frame::add));
  }

  /** The same, of the answers that {@code filler} adds. */
  public static byte[] encodeFrame(Consumer<Frame> filler) {
    byte[] frame =
        Encoder.bytesOf(
            out -> filler.accept(new Frame(out.raw(new byte[Integer.BYTES]).u8(VERSION))));
    return ByteBuffer.wrap(frame).putInt(frame.length - Integer.BYTES).array();
  }

  /** A frame that is being written. */
  public static final class Frame {
    private final Encoder out;
    private @Nullable EncodedProof last;

    private Frame(Encoder out) {
      this.out = out;
    }

    public void add(Answer answer) {
      switch (answer) {
        case Answer.Pending(int index) -> out.nat(index).u8(PENDING);
        case Answer.Rejected(int index, Problem problem) ->
            problem.encode(out.nat(index).u8(REJECTED));
        case Answer.Certified(int index, CertifiedReceipt proof) ->
            add(index, EncodedProof.of(proof));
      }
    }

    public void add(int index, EncodedProof proof) {
      Finality finality = proof.finality();
      out.nat(index);
      if (last != null
          && Objects.equals(proof.certified(), last.certified())
          && Objects.equals(finality, last.finality())) {
        out.u8(CERTIFIED_AS_BEFORE);
      } else if (finality == null) {
        proof.certified().encode(out.u8(CERTIFIED));
      } else {
        finality.encode(proof.certified().encode(out.u8(CERTIFIED_SHORT)));
      }
      last = proof;
      out.raw(proof.bytes().array());
    }
  }

  /** The answers in a frame that has lost its length. */
  public static List<Answer> decodeFrame(byte[] frame) {
    Decoder in = new Decoder(frame).withItemsMax(History.ANSWER_ITEMS_MAX);
    in.version(VERSION, "the answer");
    List<Answer> answers = new ArrayList<>();
    CertifiedCheckpoint last = null;
    Finality finality = null;
    while (in.remaining() > 0) {
      if (answers.size() == 2 * DEPLOYMENTS_MAX) {
        throw new MalformedException("a frame has at most two answers for each deployment");
      }
      int index = in.natUpTo(DEPLOYMENTS_MAX - 1);
      int kind = in.u8();
      if (kind == CERTIFIED || kind == CERTIFIED_SHORT) {
        last = CertifiedCheckpoint.decode(in);
        finality = kind == CERTIFIED ? null : Finality.decode(in);
      }
      if (kind == PENDING) {
        answers.add(new Answer.Pending(index));
      } else if (kind == REJECTED) {
        answers.add(new Answer.Rejected(index, Problem.decode(in)));
      } else if (kind <= CERTIFIED_SHORT && last != null) {
        CertifiedReceipt proved =
            new CertifiedReceipt(Receipt.decode(in), ReceiptPath.decode(in), last, finality);
        answers.add(new Answer.Certified(index, proved));
      } else {
        throw new MalformedException("unknown kind of answer");
      }
    }
    return answers;
  }
}
