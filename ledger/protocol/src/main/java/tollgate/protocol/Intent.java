package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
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
    List<Import> imports) {
  public static final int VERSION = 1;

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
    for (int i = 1; i < signers.size(); i++) {
      Require.that(signers.indexOf(signers.get(i)) == i, "a signer is listed twice");
    }
  }

  public static Builder builder(Domain domain, Hash program, Window window, long nonce) {
    return new Builder(domain, program, window, nonce);
  }

  public static Intent decode(Decoder in) {
    in.version(VERSION, "the deployment");
    Domain domain = new Domain(in.hash(), in.nat());
    Window window = Window.decode(in);
    long nonce = in.fixed64();
    Hash program = in.hash();
    Bytes arguments = Bytes.wrap(in.bytes(Deployment.BYTES_MAX));
    List<PublicKey> signers = in.list(SIGNERS_MAX, PublicKey::decode);
    List<Purse> purses = in.list(PURSES_MAX, next -> Purse.decode(next, signers));
    List<Import> imports = in.list(IMPORTS_MAX, Import::decode);
    return new Intent(domain, window, nonce, program, arguments, signers, purses, imports);
  }

  public Encoder encode(Encoder out) {
    out.u8(VERSION).hash(domain.networkId()).nat(domain.epoch());
    return window
        .encode(out)
        .fixed64(nonce)
        .hash(program)
        .bytes(arguments.array())
        .list(signers, PublicKey::encode)
        .list(purses, (purse, next) -> purse.encode(next, signers))
        .list(imports, Import::encode);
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
      return new Intent(domain, window, nonce, program, arguments, signers, purses, imports);
    }
  }
}
