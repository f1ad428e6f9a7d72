package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;

/**
 * What one receipt's work did to the supply, in its own cut alone. Replaying these over the genesis
 * gives every balance.
 *
 * @param debits the demand, in the cut that accepted the deployment
 * @param credits all that the work put into purses, whoever's tokens they were
 * @param burnt one token for each reduction
 * @param assets the same for each asset that it touched. The three above are of tokens alone
 * @param legs absent if the sums {@linkplain Legs imply them}, and before rules 6. Read them with
 *     {@link Receipt#items}
 */
public record Movements(
    List<Amount> debits,
    List<Amount> credits,
    long burnt,
    List<AssetFlow> assets,
    @Nullable List<Leg> legs) {
  /** What stands for the network's own token where an asset is asked for. */
  public static final Hash TOKEN = Hash.ZERO;

  public static final Movements NONE = new Movements(List.of(), List.of(), 0);

  public Movements(List<Amount> debits, List<Amount> credits, long burnt) {
    this(debits, credits, burnt, List.of(), null);
  }

  public Movements(List<Amount> debits, List<Amount> credits, long burnt, List<AssetFlow> assets) {
    this(debits, credits, burnt, assets, assets.isEmpty() ? null : List.of());
  }

  public AssetFlow tokens() {
    return new AssetFlow(TOKEN, debits, credits, 0, burnt);
  }

  /** The token's, and then each asset's. */
  public List<AssetFlow> flows() {
    List<AssetFlow> flows = new ArrayList<>(1 + assets.size());
    flows.add(tokens());
    flows.addAll(assets);
    return flows;
  }

  /** Each purse that is debited or credited, in the order in which the flows first name them. */
  NumberedPurses purses() {
    int countMax = debits.size() + credits.size();
    for (int i = 0; i < assets.size(); i++) {
      countMax += assets.get(i).debits().size() + assets.get(i).credits().size();
    }
    NumberedPurses purses = new NumberedPurses(countMax);
    number(debits, purses);
    number(credits, purses);
    for (int i = 0; i < assets.size(); i++) {
      number(assets.get(i).debits(), purses);
      number(assets.get(i).credits(), purses);
    }
    return purses;
  }

  private static void number(List<Amount> amounts, NumberedPurses purses) {
    for (int i = 0; i < amounts.size(); i++) {
      purses.number(amounts.get(i).purse());
    }
  }

  /**
   * The same with a credit of 0 for each party that it does not name. That moves nothing, and puts
   * the receipt into their histories.
   */
  public Movements naming(Parties parties) {
    return naming(parties.signers()).naming(parties.purses());
  }

  public Movements naming(List<Hash> addresses) {
    Movements named = this;
    for (int i = 0; i < addresses.size(); i++) {
      if (!named.names(addresses.get(i))) {
        List<Amount> more = new ArrayList<>(named.credits);
        more.add(new Amount(addresses.get(i), 0));
        named = new Movements(debits, more, burnt, assets, legs);
      }
    }
    return named;
  }

  boolean namesInTokens(Hash purse) {
    return has(debits, purse) || has(credits, purse);
  }

  private boolean names(Hash purse) {
    boolean isNamed = namesInTokens(purse);
    for (int i = 0; !isNamed && i < assets.size(); i++) {
      isNamed = has(assets.get(i).debits(), purse) || has(assets.get(i).credits(), purse);
    }
    return isNamed;
  }

  private static boolean has(List<Amount> amounts, Hash purse) {
    for (int i = 0; i < amounts.size(); i++) {
      if (amounts.get(i).purse().equals(purse)) {
        return true;
      }
    }
    return false;
  }

  public Movements withLegs(List<Leg> stored) {
    return new Movements(debits, credits, burnt, assets, stored);
  }

  static Movements decode(Decoder in) {
    return new Movements(
        in.list(Intent.PURSES_MAX, Amount::decode),
        in.list(in.remaining(), Amount::decode),
        in.nat());
  }

  Encoder encode(Encoder out) {
    return Amount.encodeAll(credits, Amount.encodeAll(debits, out)).nat(burnt);
  }
}
