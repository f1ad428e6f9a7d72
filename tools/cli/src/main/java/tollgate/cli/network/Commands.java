package tollgate.cli.network;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that create and run validators. */
public final class Commands {
  public static final List<Entry> ALL = List.of();

  private Commands() {}
}
