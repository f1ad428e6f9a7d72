package tollgate.cli.load;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that put a network under load and audit it. */
public final class Commands {
  public static final List<Entry> ALL =
      List.of(new Entry("load", LoadCommand.class), new Entry("audit", AuditCommand.class));

  private Commands() {}
}
