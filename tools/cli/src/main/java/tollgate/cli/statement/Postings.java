package tollgate.cli.statement;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.client.Subject;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.schema.History;

/** A purse's history, read backwards into a temporary file, and then replayed forwards. */
final class Postings implements Closeable {
  private static final int LOOK_UPS_AT_ONCE = 8;

  private record Page(long offset, int bytes) {}

  interface Reader {
    void accept(Posting posting) throws IOException;
  }

  private final Client client;
  private final Contracts contracts;
  private final Hash purse;
  private final FileChannel file;
  private final List<Page> oldestFirst = new ArrayList<>();
  private final Set<Hash> assets = new TreeSet<>();
  private boolean isWhole;

  Postings(Client client, Hash purse) throws IOException {
    this.client = client;
    this.contracts = new Contracts(client);
    this.purse = purse;
    this.file =
        FileChannel.open(
            Files.createTempFile("tollgate-statement", ""),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Those that any posting so far has moved, the token among them. */
  Set<Hash> assets() {
    return assets;
  }

  /** Whether they go back to the genesis. */
  boolean isWhole() {
    return isWhole;
  }

  /**
   * Reads down from a height that is above all read so far, until a receipt is not wanted.
   *
   * @return 0, or else the lowest height that was read whole, if the rest is pruned
   */
  long readBack(long top, Predicate<Receipt> isWanted) throws IOException {
    int place = oldestFirst.size();
    History page = new History(List.of(), Long.toString(top), true, 0);
    while (page.more()) {
      try {
        page = client.history(Subject.purse(purse), page.cursor(), History.ITEMS_MAX).join();
      } catch (CompletionException e) {
        if (ApiException.problemOf(e).needsArchive()) {
          break;
        }
        throw e;
      }
      List<Receipt> wanted =
          page.items().stream().map(it -> it.receipt().receipt()).takeWhile(isWanted).toList();
      oldestFirst.add(place, write(wanted.reversed()));
      if (wanted.size() < page.items().size()) {
        return 0;
      }
    }
    // A cursor is a height's end, or a height and a place in its cut.
    long height = Long.parseLong(page.cursor().replaceFirst("\\..*", ""));
    long lowest = page.cursor().endsWith(".0") ? height : height + 1;
    isWhole |= lowest <= 1;
    return lowest <= 1 ? 0 : lowest;
  }

  void replay(Reader reader) throws IOException {
    for (Page page : oldestFirst) {
      byte[] bytes = Channels.newInputStream(file.position(page.offset())).readNBytes(page.bytes());
      for (Posting each : Decoder.whole(bytes, in -> in.list(History.ITEMS_MAX, Posting::decode))) {
        reader.accept(each);
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private Page write(List<Receipt> receipts) throws IOException {
    List<Posting> postings =
        receipts.stream()
            .gather(
                Gatherers.mapConcurrent(LOOK_UPS_AT_ONCE, it -> Posting.of(it, contracts, purse)))
            .toList();
    postings.forEach(posting -> posting.items().forEach(item -> assets.add(item.asset())));
    byte[] bytes = new Encoder().list(postings, Posting::encode).toArray();
    Page page = new Page(file.size(), bytes.length);
    Channels.newOutputStream(file.position(page.offset())).write(bytes);
    return page;
  }
}
