package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** What receipts can be looked up by, beside their id: addresses, assets and published names. */
public final class Topics {
  private Topics() {}

  public static Hash of(Name name) {
    return Encoder.hashOf(name::encode);
  }

  /**
   * The purses that a receipt moved or was refused for, its assets, its events' topics, and its
   * names.
   */
  public static List<Hash> of(Receipt receipt) {
    return addTo(new ArrayList<>(), receipt);
  }

  static List<Hash> addTo(List<Hash> topics, Receipt receipt) {
    addApartFromAssets(topics, receipt);
    List<AssetFlow> flows = receipt.movements().assets();
    for (int i = 0; i < flows.size(); i++) {
      topics.add(flows.get(i).asset());
      topics.addAll(flows.get(i).changes().keySet());
    }
    if (receipt.refusal() instanceof Refusal.ShortOfAsset refusal) {
      topics.add(refusal.purse());
    } else if (receipt.refusal() instanceof Refusal.Frozen refusal) {
      topics.add(refusal.purse());
    }
    return topics;
  }

  /** Those that a client sees which knows nothing of assets. */
  public static List<Hash> apartFromAssets(Receipt receipt) {
    return addApartFromAssets(new ArrayList<>(), receipt);
  }

  private static List<Hash> addApartFromAssets(List<Hash> topics, Receipt receipt) {
    addPurses(receipt.movements().debits(), topics);
    addPurses(receipt.movements().credits(), topics);
    List<Effects.Event> events = receipt.effects().events();
    for (int i = 0; i < events.size(); i++) {
      topics.add(events.get(i).topic());
    }
    List<Name> names = receipt.effects().names();
    for (int i = 0; i < names.size(); i++) {
      topics.add(of(names.get(i)));
    }
    if (receipt.refusal() instanceof Refusal.ShortOfFunds refusal) {
      topics.add(refusal.purse());
    }
    return topics;
  }

  private static void addPurses(List<Amount> amounts, List<Hash> topics) {
    for (int i = 0; i < amounts.size(); i++) {
      topics.add(amounts.get(i).purse());
    }
  }
}
