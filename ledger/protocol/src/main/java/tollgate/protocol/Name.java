package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** A published name: a label under the address of the publishing deployment's first signer. */
public record Name(Hash publisher, String label) implements Comparable<Name> {
  /** The label of a published name, in UTF-8. */
  public static final int LABEL_BYTES_MAX = 128;

  public Name {
    Require.label(label, LABEL_BYTES_MAX);
  }

  public static Name decode(Decoder in) {
    return new Name(in.hash(), in.text(LABEL_BYTES_MAX));
  }

  public Encoder encode(Encoder out) {
    return out.hash(publisher).text(label);
  }

  // A record's own two go through method handles, which a validator's limits on inlining leave as
  // calls.
  @Override
  public boolean equals(Object other) {
    return other instanceof Name it && publisher.equals(it.publisher) && label.equals(it.label);
  }

  @Override
  public int hashCode() {
    return 31 * publisher.hashCode() + label.hashCode();
  }

  /** It has an order so that chosen collisions cannot slow a hash map. */
  @Override
  public int compareTo(Name other) {
    int order = publisher.compareTo(other.publisher);
    return order != 0 ? order : label.compareTo(other.label);
  }
}
