package tollgate.cli.user;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.codec.Hash;

@Command(name = "receipt", description = "Finds out what became of a deployment.")
final class ReceiptCommand implements Action {
  private static final long WAIT_MS_MAX = 60_000;

  @Parameters(paramLabel = "ID", description = "The deployment's id.")
  String id;

  @Option(
      names = "--wait",
      description = "Wait for its final receipt, up to --timeout or a minute.")
  boolean waits;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Hash wanted = References.id(id);
    try (var _ = target) {
      Session session = target.session();
      long waitMs = waits ? Math.min(session.timeoutMs(), WAIT_MS_MAX) : 0;
      return Sending.report(
          Session.await(session.client().receipt(wanted, waitMs), waitMs + session.timeoutMs()),
          session,
          console);
    }
  }
}
