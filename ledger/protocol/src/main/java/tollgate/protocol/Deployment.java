package tollgate.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Credential;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signed;
import tollgate.crypto.UserKey;

/**
 * An intent, the signatures gathered so far, and perhaps the program's bytes. Nothing here has been
 * checked beyond its form. It is immutable, and copies with other attachments share its id.
 */
public final class Deployment {
  /** The limit on the whole encoding, program included. */
  public static final int BYTES_MAX = 64 * 1024;

  /** What a sponsor puts up at most for one deployment, unless it names another sum. */
  public static final long SPONSORED_TOKENS = 10_000;

  /** The tag of a signature by a {@link Credential}. None has 0, and one by Ed25519 has 1. */
  private static final int ENVELOPE = 2;

  private enum Origin {
    OWN,
    /** Own, with a nonce of its sender's choice, so it may have been built before. */
    REPEATABLE,
    /** Read from bytes, which anyone may have written. */
    RECEIVED,
    /** Received, and its program has been checked since, or the checks were waived. */
    VOUCHED_FOR
  }

  private final Intent intent;
  // One for each of the intent's keys, and empty until that key has signed.
  private final List<Bytes> signatures;
  // Empty when the program goes by its hash alone.
  private final Bytes programBytes;
  private final Origin origin;

  // Known if it was decoded, and otherwise computed on demand. A race only repeats work.
  private @Nullable Hash id;

  private Deployment(
      Intent intent, List<Bytes> signatures, Bytes programBytes, @Nullable Hash id, Origin origin) {
    this.origin = origin;
    this.intent = intent;
    this.signatures = signatures;
    this.programBytes = programBytes;
    this.id = id;
  }

  public static Deployment unsigned(Intent intent) {
    return new Deployment(
        intent,
        Collections.nCopies(intent.keys().size(), Bytes.EMPTY),
        Bytes.EMPTY,
        null,
        Origin.OWN);
  }

  /**
   * Reads bytes from anyone. It hashes only the id, and does not look into program or arguments.
   */
  public static Verdict<Deployment> read(byte[] bytes) {
    return read(bytes, 0, bytes.length);
  }

  /** The same for a range of them. */
  public static Verdict<Deployment> read(byte[] bytes, int offset, int length) {
    if (length > BYTES_MAX) {
      return new Invalid.TooLarge(length).verdict();
    }
    try {
      Decoder in = new Decoder(bytes, offset, length);
      Deployment deployment = decode(in);
      in.finish();
      return new Verdict.Valid<>(deployment);
    } catch (MalformedException e) {
      return new Invalid.Malformed(String.valueOf(e.getMessage())).verdict();
    }
  }

  public static Deployment decode(Decoder in) {
    return decode(in, null);
  }

  static Deployment decode(Decoder in, @Nullable Hash knownId) {
    int start = in.position();
    Intent intent = Intent.decode(in);
    // An intent has only one encoding, so these are the bytes that it would write.
    Hash id = knownId != null ? knownId : in.hashSince(start, Intent.HASH_TAG);
    List<Bytes> signatures = in.items(intent.keys().size(), Deployment::decodeSignature);
    int programSize = in.count(BYTES_MAX);
    Bytes program = programSize == 0 ? Bytes.EMPTY : Bytes.wrap(in.raw(programSize));
    Require.that(in.position() - start <= BYTES_MAX, "a deployment has at most 65,536 bytes");
    return new Deployment(intent, signatures, program, id, Origin.RECEIVED);
  }

  private static Bytes decodeSignature(Decoder in) {
    int form = in.u8();
    Require.that(form <= ENVELOPE, "a signature has an unknown form");
    if (form != ENVELOPE) {
      return form == 0 ? Bytes.EMPTY : Bytes.wrap(in.raw(PublicKey.SIGNATURE_BYTES));
    }
    Bytes envelope = Bytes.wrap(in.bytes(Credential.ENVELOPE_BYTES_MAX));
    Require.that(Credential.isEnvelope(envelope), "a signature's envelope is too short");
    return envelope;
  }

  public Encoder encode(Encoder out) {
    intent.encode(out);
    for (Bytes signature : signatures) {
      if (Credential.isEnvelope(signature)) {
        out.u8(ENVELOPE).bytes(signature.array());
      } else {
        out.bool(signature.length() > 0).raw(signature.array());
      }
    }
    return out.bytes(programBytes.array());
  }

  public byte[] toBytes() {
    return Encoder.bytesOf(this::encode);
  }

  public Intent intent() {
    return intent;
  }

  public Hash id() {
    Hash known = id;
    if (known == null) {
      known = intent.id();
      id = known;
    }
    return known;
  }

  /** The address of the purse that pays the fuel. Anyone can claim any, until it is authorized. */
  public Hash payer() {
    return intent.purses().getFirst().address();
  }

  /** That of its intent, but only those who read version 2 can read an envelope. */
  public int version() {
    return envelopes() > 0 ? Intent.CLAUSES_VERSION : intent.version();
  }

  /** How many Ed25519 signatures take as long to verify as its own. */
  public int signatureWeight() {
    return signatures.size() + (Credential.WEIGHT - 1) * envelopes();
  }

  private int envelopes() {
    int count = 0;
    for (int i = 0; i < signatures.size(); i++) {
      count += Credential.isEnvelope(signatures.get(i)) ? 1 : 0;
    }
    return count;
  }

  public Window window() {
    return intent.window();
  }

  public Hash programHash() {
    return intent.program();
  }

  public Optional<Bytes> programBytes() {
    return programBytes.length() == 0 ? Optional.empty() : Optional.of(programBytes);
  }

  /** The bytes of the program that it carries, or 0. */
  public int programSize() {
    return programBytes.length();
  }

  public Deployment withProgram(Bytes bytes) {
    return new Deployment(intent, signatures, bytes, id, origin);
  }

  public Deployment withoutProgram() {
    return withProgram(Bytes.EMPTY);
  }

  /** The 32 bytes that each signer signs. */
  public Hash statement() {
    return intent.domain().statement("deployment", id());
  }

  /**
   * A key that pays for another's call signs only as {@link #sponsoredBy} does. To a deployment
   * that was read from bytes, any key gives only that, or its share in a joint purse.
   */
  public Deployment signedBy(UserKey key) {
    if (Sponsorship.isSponsor(intent, key.publicKey())) {
      return sponsoredBy(key);
    }
    if (!isOwn()) {
      requireOnlyFuel(Sponsorship.excessInAnyRole(this, key.publicKey()));
    }
    return fundedBy(key);
  }

  /** Signs for the fuel and the deposit alone, up to {@link #SPONSORED_TOKENS}. */
  public Deployment sponsoredBy(UserKey key) {
    return sponsoredBy(key, SPONSORED_TOKENS);
  }

  /**
   * Signs for at most so many tokens of fuel and deposit. No program can take more, so it need not
   * have been checked. Only {@code Long.MAX_VALUE} accepts a deployment with no ceiling.
   *
   * @throws MalformedException if it would draw on a purse of that key's, or speak for it, or has
   *     no ceiling as low as that
   */
  public Deployment sponsoredBy(UserKey key, long tokensMax) {
    requireOnlyFuel(Sponsorship.excess(this, key.publicKey()));
    Require.that(
        intent.ceiling().orElse(Long.MAX_VALUE) <= tokensMax,
        "the sponsor signs only a deployment with a ceiling of at most %d tokens. To give more, pass sponsoredBy the most that you will put up"
            .formatted(tokensMax));
    return withSignatureOf(key);
  }

  private static void requireOnlyFuel(Optional<String> excess) {
    if (excess.isPresent()) {
      throw new MalformedException(
          "a sponsor gives only fuel and deposit, but %s. To agree to that, sign with fundedBy"
              .formatted(excess.get()));
    }
  }

  /**
   * Signs for all that the program draws, even as a sponsor.
   *
   * @throws MalformedException if it was read from bytes, and its program has not been checked, or
   *     it has this key sign for several signers
   */
  public Deployment fundedBy(UserKey key) {
    return fundedBy(key, List.of(key.publicKey()));
  }

  /**
   * The same, for just these signers, as {@link Consent} judges it.
   *
   * @param meant the names of accounts, and the key itself if it is to sign for itself
   */
  public Deployment fundedBy(UserKey key, Collection<PublicKey> meant) {
    Require.that(
        origin != Origin.RECEIVED,
        "this deployment was written elsewhere, and its program may be unsafe. Sign what Draft.checked(deployment) returns, or waive the checks with allowingFaults()");
    Optional<String> excess =
        isOwn() ? Optional.empty() : Consent.excess(this, key.publicKey(), meant);
    if (excess.isPresent()) {
      throw new MalformedException(
          excess.get() + ". To agree to that, pass fundedBy all for whom it signs");
    }
    return withSignatureOf(key);
  }

  /** Lets a deployment that was read from bytes be signed, whatever checks its program fails. */
  public Deployment allowingFaults() {
    return origin == Origin.RECEIVED
        ? new Deployment(intent, signatures, programBytes, id, Origin.VOUCHED_FOR)
        : this;
  }

  /**
   * Marks one that may have been built before, and signed by other keys. Its bytes do not say so.
   */
  public Deployment repeatable() {
    return isOwn() ? new Deployment(intent, signatures, programBytes, id, Origin.REPEATABLE) : this;
  }

  /** False only if it was built here with a random nonce, so that no one else has built it. */
  public boolean mayHaveTwin() {
    return origin != Origin.OWN;
  }

  public boolean isRepeatable() {
    return origin == Origin.REPEATABLE;
  }

  private boolean isOwn() {
    return origin == Origin.OWN || isRepeatable();
  }

  private Deployment withSignatureOf(UserKey key) {
    return withSignature(
        key.publicKey(), Bytes.wrap(key.sign(statement().toBytes(), this::toBytes)));
  }

  /** Adds one signature that was made elsewhere, unchecked. */
  public Deployment withSignature(PublicKey signer, Bytes signature) {
    int index = intent.keys().indexOf(signer);
    if (index < 0) {
      throw new MalformedException("key " + signer + " is not a signer of this deployment");
    }
    Require.that(
        signature.length() >= PublicKey.SIGNATURE_BYTES
            && signature.length() <= Credential.ENVELOPE_BYTES_MAX,
        "a signature has from 64 to 1,024 bytes");
    List<Bytes> gathered = new ArrayList<>(signatures);
    gathered.set(index, signature);
    return new Deployment(intent, gathered, programBytes, id, origin);
  }

  /** The signers who have yet to sign. */
  public List<PublicKey> awaitedSigners() {
    return IntStream.range(0, signatures.size())
        .filter(i -> signatures.get(i).length() == 0)
        .mapToObj(intent.keys()::get)
        .toList();
  }

  /** The signers in whose place stands a signature that does not hold. */
  public List<PublicKey> falseSigners() {
    Bytes statement = Bytes.wrap(statement().toBytes());
    return IntStream.range(0, signatures.size())
        .filter(i -> signatures.get(i).length() > 0)
        .filter(i -> !new Signed(intent.keys().get(i), statement, signatures.get(i)).isValid())
        .mapToObj(intent.keys()::get)
        .toList();
  }

  Bytes signature(int signer) {
    return signatures.get(signer);
  }

  @Override
  public String toString() {
    return "deployment " + id();
  }
}
