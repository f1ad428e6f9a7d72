package tollgate.cli.bench;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that time the parts of a validator. */
public final class Commands {
  public static final List<Entry> ALL = List.of(new Entry("bench", BenchCommand.class));

  private Commands() {}
}
