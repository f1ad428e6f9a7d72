package tollgate.validator.epoch;

import static java.lang.System.Logger.Level.INFO;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;
import tollgate.host.Loop;

/**
 * Shows a follower, with no clock, that no earlier run of its key has voted in a later epoch. Its
 * disk cannot show that, since an image from before it joined looks the same.
 *
 * <p>It draws a nonce, which a member signs only {@linkplain Succession#isInOffice while in
 * office}: ready, and so forgetting nothing, and short of its epoch's last cut. A handover takes a
 * quorum that has run that cut, and any two quorums share an honest member. So if a quorum signs,
 * no handover existed when the nonce was drawn, and no later epoch had begun before this process
 * did. Stale sources, replayed answers and wrong clocks change nothing. The result is never written
 * down, or a restore would bring it back.
 *
 * <p>This assumes what a member's own readiness does: that the committee is within the fault limit,
 * and that the key does not run in two places at once.
 */
public final class Challenge {
  private static final System.Logger LOG = System.getLogger(Challenge.class.getName());
  private static final int ASKING_MAX = 16;
  private static final long RETRY_MICROS = 1_000_000;

  /** Where members may be reached. An answer counts by its signature, whoever brings it. */
  public interface Places {
    /** Answers once and within seconds, on the loop. */
    void ask(int place, byte[] frame, Consumer<Optional<byte[]>> answer);
  }

  /** Releases before 0.7.0 refuse it. */
  public record Request(Hash nonce) {
    private static final int KIND = 0x73;
    private static final int VERSION = 1;

    public static boolean isFrame(byte[] frame) {
      return frame.length > 0 && frame[0] == KIND;
    }

    public static Request fromFrame(byte[] frame) {
      return Decoder.whole(
          frame,
          in -> {
            in.version(KIND, "a challenge");
            in.version(VERSION, "a challenge");
            return new Request(in.hash());
          });
    }

    public byte[] toFrame() {
      return new Encoder().u8(KIND).u8(VERSION).hash(nonce).toArray();
    }

    /** Only for a member that was in office after the request had come. */
    public byte[] answer(Committee committee, Signer signer) {
      return new Encoder()
          .nat(committee.indexOf(signer.identity()).orElseThrow())
          .bytes(signer.sign(statementIn(committee)).array())
          .toArray();
    }

    private Hash statementIn(Committee committee) {
      return committee.domain().statement("in-office", nonce);
    }
  }

  private final Loop loop;
  private final Committee committee;
  private final Places places;
  private final Request request;
  private final Queue<Integer> unanswered = new ArrayDeque<>();
  private final BitSet signers = new BitSet();

  public Challenge(Loop loop, RandomGenerator random, Committee committee, Places places) {
    this.loop = loop;
    this.committee = committee;
    this.places = places;
    request =
        new Request(new Encoder().fixed64(random.nextLong()).fixed64(random.nextLong()).digest());
  }

  /** Asks so many places until a quorum has signed, or the loop ends. */
  public void start(int placeCount) {
    IntStream.range(0, placeCount).forEach(unanswered::add);
    IntStream.range(0, ASKING_MAX).forEach(_ -> askNext());
  }

  public boolean hasQuorum() {
    return signers.cardinality() >= committee.quorum();
  }

  private void askNext() {
    if (!hasQuorum() && !unanswered.isEmpty()) {
      int place = unanswered.remove();
      places.ask(place, request.toFrame(), answer -> onAnswer(place, answer));
    }
  }

  private void onAnswer(int place, Optional<byte[]> answer) {
    if (hasQuorum()) {
      return;
    }
    Optional<Integer> signer = answer.flatMap(this::signerOf);
    if (signer.isEmpty()) {
      unanswered.add(place);
      loop.after(RETRY_MICROS, this::askNext);
      return;
    }
    signers.set(signer.get());
    if (hasQuorum()) {
      LOG.log(INFO, "a quorum has shown that this key has no seat yet, so it can join at once");
    }
    askNext();
  }

  private Optional<Integer> signerOf(byte[] answer) {
    try {
      Decoder in = new Decoder(answer);
      int seat = in.natUpTo(committee.size() - 1);
      Bytes signature = Bytes.wrap(in.bytes(PublicKey.SIGNATURE_BYTES));
      return Optional.of(seat)
          .filter(
              it -> committee.scheme().isSignedBy(it, request.statementIn(committee), signature));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
