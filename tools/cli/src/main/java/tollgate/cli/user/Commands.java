package tollgate.cli.user;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import tollgate.cli.Entry;

/** The commands that hold keys, send deployments and read a network. */
public final class Commands {
  public static final List<Entry> ALL =
      List.of(
          new Entry("demo", DemoCommand.class),
          new Entry("deploy", DeployCommand.class),
          new Entry("call", CallCommand.class),
          new Entry("upgrade", UpgradeCommand.class),
          new Entry("build", BuildCommand.class),
          new Entry("bindings", BindingsCommand.class),
          new Entry("transfer", TransferCommand.class),
          new Entry("sign", SignCommand.class),
          new Entry("submit", SubmitCommand.class),
          new Entry("receipt", ReceiptCommand.class),
          new Entry("verify", VerifyCommand.class),
          new Entry("balance", BalanceCommand.class),
          new Entry("asset", AssetCommand.class),
          new Entry("statement", StatementCommand.class),
          new Entry("history", HistoryCommand.class),
          new Entry("events", EventsCommand.class),
          new Entry("name", NameCommand.class),
          new Entry("terms", TermsCommand.class),
          new Entry("state", StateCommand.class),
          new Entry("view", ViewCommand.class),
          new Entry("status", StatusCommand.class),
          new Entry("committee", CommitteeCommand.class),
          new Entry("address", AddressCommand.class),
          new Entry("key", KeyCommand.class),
          new Entry("account", AccountCommand.class),
          new Entry("purse", PurseCommand.class));

  private Commands() {}

  /** Whether a command can send a deployment. */
  public static boolean sends(Entry command) {
    return sends(new CommandLine(command.type()).getCommandSpec());
  }

  private static boolean sends(CommandSpec part) {
    return part.userObject() instanceof Sending
        || part.mixins().values().stream().anyMatch(Commands::sends)
        || part.subcommands().values().stream().anyMatch(it -> sends(it.getCommandSpec()));
  }
}
