package tollgate.crypto;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * What a vote says.
 *
 * @param number a view, or for a checkpoint a height
 * @param digest the hash of a cut or checkpoint; zero for a skip
 */
public record Ballot(Kind kind, long number, Hash digest) {
  public enum Kind {
    NOTARIZE,
    FINALIZE,
    SKIP,
    CHECKPOINT
  }

  private static final Kind[] KINDS = Kind.values();

  public static Ballot checkpoint(long height, Hash digest) {
    return new Ballot(Kind.CHECKPOINT, height, digest);
  }

  public static Ballot decode(Decoder in) {
    return new Ballot(in.tag(KINDS), in.nat(), in.hash());
  }

  /** A record's own methods are slow until they are hot. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Ballot it
        && number == it.number
        && kind == it.kind
        && digest.equals(it.digest);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * Long.hashCode(number) + kind.ordinal()) + digest.hashCode();
  }

  public Encoder encode(Encoder out) {
    return out.tag(kind).nat(number).hash(digest);
  }

  public Hash statement(Domain domain) {
    return domain.statement("vote", encode(new Encoder(64)).digest());
  }
}
