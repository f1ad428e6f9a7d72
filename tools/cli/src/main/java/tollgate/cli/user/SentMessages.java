package tollgate.cli.user;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tollgate.cli.Failure;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;
import tollgate.runtime.Letter;

/** The plain messages that a call's methods sent. Each runs on, with a receipt of its own. */
final class SentMessages {
  /** More than a cut can start. */
  private static final int SERIALS_MAX = 1 << 17;

  private static final Data SENT = new Data.Text("sent");

  private SentMessages() {}

  /** A method can emit such an event itself, so only an id that follows from the call's counts. */
  static List<Hash> idsIn(Receipt receipt) {
    Set<Hash> announced = new HashSet<>();
    for (Effects.Event event : receipt.effects().events()) {
      if (receipt.effects().dataOf(event).orElse(null) instanceof Data.Tuple(List<Data> items)
          && items.size() == 2
          && items.getFirst().equals(SENT)
          && items.getLast() instanceof Data.Blob id
          && id.size() == Hash.BYTES) {
        announced.add(Hash.read(id.value().array(), 0));
      }
    }
    return IntStream.range(0, SERIALS_MAX)
        .mapToObj(serial -> Letter.idOf(receipt.id(), receipt.height(), serial))
        .filter(announced::contains)
        .limit(announced.size())
        .toList();
  }

  /** Empty if it has no receipt in time. */
  static Optional<CertifiedReceipt> await(Hash id, Session session) {
    try {
      return Optional.of(ReceiptCommand.latest(id, session, true));
    } catch (Failure unanswered) {
      return Optional.empty();
    }
  }
}
