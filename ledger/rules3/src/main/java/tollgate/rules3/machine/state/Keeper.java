package tollgate.rules3.machine.state;

import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.value.Author;

/**
 * Whom a term's memory counts against.
 *
 * @param author the serial of the deployment whose code made the term
 * @param signer that deployment's first signer
 */
public record Keeper(long author, Hash signer) {
  static Keeper read(Decoder in) {
    return new Keeper(in.nat(), in.hash());
  }

  Encoder write(Encoder out) {
    return out.nat(author).hash(signer);
  }

  public static Keeper of(Author author) {
    return new Keeper(author.serial(), author.deployer());
  }
}
