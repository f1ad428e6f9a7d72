package tollgate.cli.scenario;

import java.util.List;
import tollgate.cli.Entry;

/** The command that tests contracts. */
public final class Commands {
  public static final List<Entry> ALL = List.of(new Entry("scenario", ScenarioCommand.class));

  private Commands() {}
}
