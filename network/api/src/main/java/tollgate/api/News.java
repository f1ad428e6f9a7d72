package tollgate.api;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.protocol.CertifiedReceipt;
import tollgate.schema.History;
import tollgate.validator.history.Cursor;

/** A receipt in its place. However many streams carry it, its event is written once. */
final class News {
  private final Cursor cursor;
  private final Supplier<CertifiedReceipt> proof;
  private byte @Nullable [] event;

  News(Cursor cursor, Supplier<CertifiedReceipt> proof) {
    this.cursor = cursor;
    this.proof = proof;
  }

  Cursor cursor() {
    return cursor;
  }

  History.Item toItem() {
    return new History.Item(Cursors.format(cursor), proof.get());
  }

  byte[] toEvent() {
    if (event == null) {
      History.Item item = toItem();
      event = EventText.event("receipt", item.toJson(), item.cursor());
    }
    return event;
  }
}
