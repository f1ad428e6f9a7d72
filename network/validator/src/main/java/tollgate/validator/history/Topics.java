package tollgate.validator.history;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.machine.Publication;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;

/** What receipts can be looked up by, beside their id: addresses and published names. */
public final class Topics {
  private Topics() {}

  public static Hash of(Name name) {
    return Publication.topic(name.publisher(), name.label());
  }

  /** The purses that a receipt moved or fell short in, its events' topics, and its names. */
  public static List<Hash> of(Receipt receipt) {
    List<Hash> topics = new ArrayList<>();
    receipt.movements().debits().forEach(amount -> topics.add(amount.purse()));
    receipt.movements().credits().forEach(amount -> topics.add(amount.purse()));
    receipt.effects().events().forEach(event -> topics.add(event.topic()));
    receipt.effects().names().forEach(name -> topics.add(of(name)));
    if (receipt.refusal() instanceof Refusal.ShortOfFunds refusal) {
      topics.add(refusal.purse());
    }
    return topics;
  }
}
