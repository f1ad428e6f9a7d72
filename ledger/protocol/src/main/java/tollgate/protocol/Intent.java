package tollgate.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;

/**
 * All that the signers of a deployment agree to. Its hash is the deployment's id.
 *
 * @param program the hash of the proved program's bytes
 * @param arguments ground data in the kernel's encoding, read only when the program is known
 * @param signers all must sign; the first is the deployer, and any that no purse needs only consent
 * @param purses the payer of the fuel, then the program's purse parameters
 */
public record Intent(
    Domain domain,
    Window window,
    long nonce,
    Hash program,
    Bytes arguments,
    List<PublicKey> signers,
    List<Purse> purses,
    List<Import> imports,
    Clauses clauses) {
  public static final int VERSION = 1;

  /** It ends in clauses, each with a tag. An intent that has none is written as version 1. */
  public static final int CLAUSES_VERSION = 2;

  public static final int NEWEST_VERSION = CLAUSES_VERSION;

  /** The signers of a deployment. */
  public static final int SIGNERS_MAX = 16;

  /** The purses of a deployment. */
  public static final int PURSES_MAX = 32;

  /** The imports of a deployment. */
  public static final int IMPORTS_MAX = 32;

  static final int HASH_TAG = 'D';

  public Intent {
    signers = List.copyOf(signers);
    purses = List.copyOf(purses);
    imports = List.copyOf(imports);
    Require.count(signers, 1, SIGNERS_MAX, "signers");
    Require.count(purses, 1, PURSES_MAX, "purses");
    Require.count(imports, 0, IMPORTS_MAX, "imports");
    Require.that(
        clauses.approvers().isEmpty() || clauses.approvers().size() == signers.size(),
        "approvers are listed for each signer");
    Require.count(clauses.keysFor(signers), 1, SIGNERS_MAX, "signatures");
    if (clauses.change().isPresent()) {
      Owners next = clauses.change().get();
      Require.that(
          next.name().equals(signers.getFirst())
              && next.version() > 0
              && program.equals(EmptyBlock.PROGRAM.hash()),
          "a change of owners is the first signer's, and runs the empty block");
    }
    for (int i = 1; i < signers.size(); i++) {
      Require.that(signers.indexOf(signers.get(i)) == i, "a signer is listed twice");
    }
  }

  public static Builder builder(Domain domain, Hash program, Window window, long nonce) {
    return new Builder(domain, program, window, nonce);
  }

  public static Intent decode(Decoder in) {
    int version = in.u8();
    if (version != VERSION && version != CLAUSES_VERSION) {
      throw new MalformedException(
          "the deployment has version " + version + ", and only versions 1 and 2 are known");
    }
    Domain domain = new Domain(in.hash(), in.nat());
    Window window = Window.decode(in);
    long nonce = in.fixed64();
    Hash program = in.hash();
    Bytes arguments = Bytes.wrap(in.bytes(Deployment.BYTES_MAX));
    List<PublicKey> signers = in.list(SIGNERS_MAX, PublicKey::decode);
    List<Purse> purses = decodePurses(in, signers);
    List<Import> imports = in.list(IMPORTS_MAX, Import::decode);
    Clauses clauses = version == VERSION ? Clauses.NONE : Clauses.decode(in);
    return new Intent(domain, window, nonce, program, arguments, signers, purses, imports, clauses);
  }

  /** The purse that pays is often the next one too, and the two then share their objects. */
  private static List<Purse> decodePurses(Decoder in, List<PublicKey> signers) {
    Purse[] purses = new Purse[in.listCount(PURSES_MAX)];
    for (int i = 0, last = 0; i < purses.length; i++) {
      int start = in.position();
      purses[i] = i > 0 && in.skipRepeat(last) ? purses[i - 1] : Purse.decode(in, signers);
      last = start;
    }
    return List.of(purses);
  }

  /** Reads no further than the hash of the program, in one that is known to decode. */
  static Hash programIn(Decoder in) {
    in.skip(1 + Hash.BYTES);
    in.nat();
    Window.decode(in);
    in.skip(Long.BYTES);
    return in.hash();
  }

  public int version() {
    return clauses.count() > 0 ? CLAUSES_VERSION : VERSION;
  }

  public OptionalLong ceiling() {
    return clauses.ceiling();
  }

  /** The first signer's next owners, if it replaces them. */
  public Optional<Owners> change() {
    return clauses.change();
  }

  /** Whether it names any account's owners, who sign for it or are to. */
  public boolean concernsOwners() {
    return !clauses.approvers().isEmpty() || change().isPresent();
  }

  /** The owners who sign for the signer at an index. */
  public List<Owner> approversOf(int signer) {
    return clauses.approversOf(signer, signers);
  }

  /** The keys whose signatures it needs. They are its signers, unless it concerns owners. */
  public List<PublicKey> keys() {
    return clauses.keysFor(signers);
  }

  /** The signers for which a key's signature counts. */
  public List<PublicKey> signersBehind(PublicKey key) {
    return IntStream.range(0, signers.size())
        .filter(i -> clauses.keysBehind(signers.get(i), approversOf(i)).contains(key))
        .mapToObj(signers::get)
        .toList();
  }

  /** The same with a ceiling, and so with another id. Every clause needs rules 8. */
  public Intent withCeiling(long tokens) {
    return with(
        new Clauses(
            OptionalLong.of(tokens), clauses.approvers(), change(), clauses.seats(), role()));
  }

  /** The same, with some of a signer's owners signing for it. */
  public Intent approvedBy(PublicKey signer, Collection<Owner> owners) {
    Require.that(signers.contains(signer) && !owners.isEmpty(), "owners sign for a signer");
    List<Owner> sorted = owners.stream().sorted(Comparator.comparing(Owner::key)).toList();
    if (sorted.equals(approversOf(signers.indexOf(signer)))) {
      return this;
    }
    List<List<Owner>> all =
        new ArrayList<>(
            clauses.approvers().isEmpty()
                ? Collections.nCopies(signers.size(), List.of())
                : clauses.approvers());
    all.set(signers.indexOf(signer), sorted);
    return with(new Clauses(ceiling(), all, change(), clauses.seats(), role()));
  }

  /**
   * The same, with a replaced owner's own owners in its place. Add a seat after those that name it.
   */
  public Intent through(PublicKey owner, Collection<Owner> owners) {
    List<Seat> seats = new ArrayList<>(clauses.seats());
    seats.removeIf(it -> it.name().equals(owner));
    seats.add(new Seat(owner, owners.stream().sorted(Comparator.comparing(Owner::key)).toList()));
    return with(new Clauses(ceiling(), clauses.approvers(), change(), seats, role()));
  }

  /** The same, replacing its first signer's owners. Its program must be the {@link EmptyBlock}. */
  public Intent changingTo(Owners next) {
    return with(
        new Clauses(ceiling(), clauses.approvers(), Optional.of(next), clauses.seats(), role()));
  }

  /** The same, with one of a signer's limited keys signing for it. */
  public Intent limitedTo(PublicKey signer, Owner key) {
    return approvedAs(Role.LIMITED, signer, List.of(key));
  }

  /**
   * The same, with keys that are not its owners signing for the first signer. For a recovery, give
   * the change first.
   */
  public Intent approvedAs(Role role, PublicKey signer, List<Owner> keys) {
    Require.that(signer.equals(signers.getFirst()), "only owners sign for another than the caller");
    return with(
        new Clauses(
            ceiling(),
            approvedBy(signer, keys).clauses.approvers(),
            change(),
            clauses.seats(),
            role));
  }

  /** Whether a limited key signs for its first signer. */
  public boolean isLimited() {
    return role() == Role.LIMITED;
  }

  public Role role() {
    return clauses.role();
  }

  private Intent with(Clauses other) {
    return new Intent(domain, window, nonce, program, arguments, signers, purses, imports, other);
  }

  /** Whether its signers agreed that the paying purse may put up so many tokens. */
  public boolean letsPayerPutUp(long tokens) {
    return tokens <= ceiling().orElse(Long.MAX_VALUE);
  }

  public Encoder encode(Encoder out) {
    out.u8(version()).hash(domain.networkId()).nat(domain.epoch());
    window
        .encode(out)
        .fixed64(nonce)
        .hash(program)
        .bytes(arguments.array())
        .list(signers, PublicKey::encode)
        .list(purses, (purse, next) -> purse.encode(next, signers))
        .list(imports, Import::encode);
    return version() == VERSION ? out : clauses.encode(out);
  }

  public Bytes toBytes() {
    return Bytes.wrap(Encoder.bytesOf(this::encode));
  }

  /** Throws {@link tollgate.codec.MalformedException} if they are not a list of ground data. */
  public List<Data> readArguments() {
    return Decoder.whole(arguments.array(), in -> in.list(Limits.HEADER_ENTRIES_MAX, Data::read));
  }

  /**
   * Whether it speaks for its payer: two or more sign, and all of them own that purse. One owner
   * alone speaks only for themself, and so does a signer whose fuel others pay.
   */
  public boolean isJoint() {
    return signers.size() > 1 && purses.getFirst().policy().keys().containsAll(signers);
  }

  /** Computed at each call; {@link Deployment#id} remembers it. */
  public Hash id() {
    return Encoder.hashOf(out -> encode(out.u8(HASH_TAG)));
  }

  /** The same for all intents that differ only in which keys sign for their signers. */
  public Hash bareId() {
    return with(new Clauses(ceiling(), List.of(), change(), List.of(), Role.OWNERS)).id();
  }

  /** Collects an intent's lists in order. */
  public static final class Builder {
    private final Domain domain;
    private final Hash program;
    private final Window window;
    private final long nonce;
    private final List<PublicKey> signers = new ArrayList<>();
    private final List<Purse> purses = new ArrayList<>();
    private final List<Import> imports = new ArrayList<>();
    private Bytes arguments = Bytes.wrap(new byte[] {0});

    private Builder(Domain domain, Hash program, Window window, long nonce) {
      this.domain = domain;
      this.program = program;
      this.window = window;
      this.nonce = nonce;
    }

    /** Adds a signer, unless it is already one. The first is the caller. */
    public Builder signer(PublicKey key) {
      if (!signers.contains(key)) {
        signers.add(key);
      }
      return this;
    }

    /** Adds a purse. The first pays the fuel. */
    public Builder purse(Purse purse) {
      purses.add(purse);
      return this;
    }

    public Builder importing(Import name) {
      imports.add(name);
      return this;
    }

    public Builder arguments(Bytes encoded) {
      arguments = encoded;
      return this;
    }

    public Builder arguments(List<Data> values) {
      return arguments(Bytes.wrap(new Encoder().list(values, Data::write).toArray()));
    }

    public Intent build() {
      return new Intent(
          domain, window, nonce, program, arguments, signers, purses, imports, Clauses.NONE);
    }
  }
}
