package tollgate.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.api.http.Draft;
import tollgate.api.http.Weight;
import tollgate.protocol.CertifiedReceipt;
import tollgate.schema.History;
import tollgate.validator.history.Cursor;

/** A receipt in its place. However many streams carry a small one, its event is written once. */
final class News {
  /** A receipt with its proof. Unlike the news, it does not keep the rest of its cut in memory. */
  static final class Proved {
    final History.Item item;
    final Weight weight;
    final boolean isSmall;
    private volatile byte @Nullable [] event;

    private Proved(History.Item item) {
      this.item = item;
      this.weight = Weights.of(item.receipt());
      this.isSmall = Replies.jsonMicros(weight) <= Draft.BRIEF_MICROS_MAX;
    }

    /** Any thread may. */
    void writeEvent(OutputStream out) throws IOException {
      if (!isSmall) {
        EventText.write("receipt", item.toJson(), item.cursor(), out);
        return;
      }
      byte[] text = event;
      if (text == null) {
        text = EventText.event("receipt", item.toJson(), item.cursor());
        event = text;
      }
      out.write(text);
    }
  }

  private final Cursor cursor;
  private final Supplier<CertifiedReceipt> proof;
  private @Nullable Proved proved;

  News(Cursor cursor, Supplier<CertifiedReceipt> proof) {
    this.cursor = cursor;
    this.proof = proof;
  }

  Cursor cursor() {
    return cursor;
  }

  Proved proved() {
    if (proved == null) {
      proved = new Proved(new History.Item(Cursors.format(cursor), proof.get()));
    }
    return proved;
  }
}
