package tollgate.cli.language;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that prove and run programs. */
public final class Commands {
  public static final List<Entry> ALL = List.of();

  private Commands() {}
}
