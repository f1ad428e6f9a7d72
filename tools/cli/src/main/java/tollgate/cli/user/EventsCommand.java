package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.client.ApiException;
import tollgate.client.Subject;
import tollgate.codec.Hash;
import tollgate.protocol.Receipt;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Problem;

@Command(
    name = "events",
    description = "Follows a purse or name as receipts come. With --json, one object to a line.")
final class EventsCommand implements Action {
  private static final long WAIT_MS = 10_000;
  private static final long PAUSE_MS = 1_000;
  private static final String OLDEST_KEPT = "0.0";

  @Mixin About about;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "A receipt's cursor, or a height: 0 for all that is kept. Default: now.")
  String cursor = "now";

  @Option(names = "--count", paramLabel = "N", description = "Stop after this many receipts.")
  long count = Long.MAX_VALUE;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException, InterruptedException {
    Hash address = about.address();
    Subject subject = about.subject(address);
    // To a validator, 0 is a height like any other, and what follows it may have been pruned.
    cursor = cursor.equals("0") ? OLDEST_KEPT : cursor;
    try (var _ = target) {
      Session session = target.session();
      // The first page does not wait, so that "now" is fixed before any failover.
      for (long waitMs = 0; count > 0; waitMs = WAIT_MS) {
        History page = next(session, subject, waitMs, console);
        if (cursor.equals(OLDEST_KEPT) && page.retainedFromHeight() > 1) {
          console.progress(
              "the validators that answered have pruned the heights below "
                  + page.retainedFromHeight());
        }
        for (History.Item item : page.items()) {
          Receipt receipt = item.receipt().receipt();
          String text = about.summarize(receipt, address, session);
          Map<String, @Nullable Object> json = item.toJson();
          if (Signers.mayChangeKeys(receipt)) {
            Signers signers = Signers.of(List.of(receipt), session, console);
            text += signers.rows(item.receipt());
            signers.addTo(json, item.receipt());
          }
          if (!console.stream(json, text) || --count == 0) {
            return OK;
          }
        }
        cursor = page.cursor();
        if (waitMs == 0) {
          console.progress("following from cursor " + cursor);
        }
      }
    }
    return OK;
  }

  /** Once it follows, it outlasts a stall, and says that it is not current meanwhile. */
  private History next(Session session, Subject subject, long waitMs, Console console)
      throws InterruptedException {
    while (true) {
      try {
        return session.client().news(subject, cursor, waitMs).join();
      } catch (CompletionException e) {
        Problem problem = ApiException.problemOf(e);
        if (waitMs == 0 || problem.code() == ErrorCode.PRUNED) {
          throw Session.failureOf(problem);
        }
        console.progress(
            "not current past cursor " + cursor + ", still trying: " + problem.message());
        Thread.sleep(PAUSE_MS);
      }
    }
  }
}
