package tollgate.protocol;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * A published name that a deployment calls.
 *
 * @param pin the id of the deployment that published it, so that other code cannot take its place
 */
public record Import(Name name, Hash pin) {
  public Import(Hash publisher, String label, Hash pin) {
    this(new Name(publisher, label), pin);
  }

  static Import decode(Decoder in) {
    return new Import(Name.decode(in), in.hash());
  }

  void encode(Encoder out) {
    name.encode(out).hash(pin);
  }
}
