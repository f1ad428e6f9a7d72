package tollgate.cli.network;

import java.util.List;
import tollgate.cli.Entry;

/** The commands that create and run validators. */
public final class Commands {
  public static final List<Entry> ALL =
      List.of(
          new Entry("devnet", DevnetCommand.class),
          new Entry("chaos", ChaosCommand.class),
          new Entry("validator-key", ValidatorKeyCommand.class),
          new Entry("genesis", GenesisCommand.class),
          new Entry("format", FormatCommand.class),
          new Entry("train", TrainCommand.class),
          new Entry("node", NodeCommand.class),
          new Entry("follow", FollowCommand.class),
          new Entry("replay", ReplayCommand.class),
          new Entry("resume", ResumeCommand.class),
          new Entry("inventory", InventoryCommand.class),
          new Entry("host", HostCommand.class));

  private Commands() {}
}
