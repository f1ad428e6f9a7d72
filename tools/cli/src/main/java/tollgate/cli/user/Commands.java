package tollgate.cli.user;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that hold keys, send deployments and read a network. */
public final class Commands {
  public static final List<Entry> ALL = List.of();

  private Commands() {}
}
