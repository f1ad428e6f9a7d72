package tollgate.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.Subject;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.schema.History;

@Command(name = "history", description = "Lists the receipts about a purse or name, newest first.")
final class HistoryCommand implements Action {
  private static final int LIMIT_MAX = 10_000;

  @Mixin About about;

  @Option(names = "--limit", paramLabel = "N", description = "Default: 20.")
  int limit = 20;

  @Option(names = "--cursor", description = "Go on from where an earlier call stopped.")
  String cursor = "";

  @Option(
      names = "--intents",
      description = "Also say who signed each, and what it called with which arguments.")
  boolean showsIntents;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Failure.checkRange("--limit", limit, 1, LIMIT_MAX);
    Hash address = about.address();
    try (var _ = target) {
      Session session = target.session();
      History all = gather(session, about.subject(address), console);
      StringJoiner lines = new StringJoiner("\n").setEmptyValue("no receipts");
      List<Receipt> receipts = all.items().stream().map(it -> it.receipt().receipt()).toList();
      Predicate<Receipt> isDetailed = it -> showsIntents || Signers.mayChangeKeys(it);
      Signers signers = Signers.of(receipts.stream().filter(isDetailed).toList(), session, console);
      for (History.Item item : all.items()) {
        Receipt receipt = item.receipt().receipt();
        lines.add(
            about.summarize(receipt, address, session)
                + (isDetailed.test(receipt) ? signers.rows(item.receipt()) : ""));
      }
      if (all.more()) {
        lines.add("For older ones, add: --cursor " + all.cursor());
      } else if (all.retainedFromHeight() > 1) {
        lines.add(
            "No validator that answered has a receipt of it below height "
                + all.retainedFromHeight()
                + ".");
      }
      console.result(all.toJson(it -> signers.addTo(it.toJson(), it.receipt())), lines.toString());
    }
    return OK;
  }

  private History gather(Session session, Subject subject, Console console) {
    List<History.Item> items = new ArrayList<>();
    History page = new History(items, cursor, true, 0);
    long patienceMs = session.client().options().patienceMs();
    long foundNanos = System.nanoTime();
    while (page.more() && items.size() < limit) {
      if (System.nanoTime() - foundNanos > TimeUnit.MILLISECONDS.toNanos(patienceMs)) {
        console.progress(
            "the search stopped at --timeout. Heights that few validators keep are read whole,"
                + " unless --validator names an archive that you trust");
        break;
      }
      String from = page.cursor();
      int wanted = Math.min(limit - items.size(), History.ITEMS_MAX);
      try {
        page = Session.await(session.client().history(subject, from, wanted));
      } catch (Failure failure) {
        if (items.isEmpty()) {
          throw failure;
        }
        console.progress("older receipts could not be read: " + failure.getMessage());
        break;
      }
      items.addAll(page.items());
      foundNanos = page.items().isEmpty() ? foundNanos : System.nanoTime();
    }
    return new History(items, page.cursor(), page.more(), page.retainedFromHeight());
  }
}
