package tollgate.cli.language;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that prove and run programs. */
public final class Commands {
  public static final List<Entry> ALL =
      List.of(new Entry("prove", ProveCommand.class), new Entry("run", RunCommand.class));

  private Commands() {}
}
