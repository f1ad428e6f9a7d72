package tollgate.protocol;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/**
 * The ledger at height 0: all the tokens that there will ever be.
 *
 * @param balances an address that appears twice gets the sum. They are not copied, since they may
 *     lie on a disk
 */
public record Genesis(Collection<Amount> balances, @Nullable DevelopmentPurses development) {
  public static final int VERSION = 1;

  /** A network's tokens. This leaves room to add any two amounts without overflow. */
  public static final long SUPPLY_MAX = (1L << 62) - 1;

  private static final int HASH_TAG = 'G';

  public Genesis {
    long room = SUPPLY_MAX - (development == null ? 0 : development.supply());
    for (Amount balance : balances) {
      room -= balance.tokens();
      Require.that(room >= 0, "the balances add up to more than " + SUPPLY_MAX);
    }
  }

  public static Genesis of(List<Amount> balances) {
    return new Genesis(balances, null);
  }

  public static Genesis forDevelopment(int purses) {
    return new Genesis(List.of(), new DevelopmentPurses(purses));
  }

  public static Genesis decode(Decoder in) {
    in.version(VERSION, "the genesis");
    return new Genesis(
        in.list(in.remaining(), Amount::decode),
        in.bool() ? new DevelopmentPurses(in.natUpTo(DevelopmentPurses.COUNT_MAX)) : null);
  }

  public Encoder encode(Encoder out) {
    out.u8(VERSION).list(balances, Amount::encode);
    return development == null ? out.bool(false) : out.bool(true).nat(development.count());
  }

  /** One ingredient of a network's id. It does not derive the development purses. */
  public Hash hash() {
    return encode(new Encoder().u8(HASH_TAG)).digest();
  }
}
