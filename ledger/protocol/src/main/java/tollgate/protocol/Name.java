package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** A published name: a label under the address of the publishing deployment's first signer. */
public record Name(Hash publisher, String label) {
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
}
