package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.crypto.Committee;
import tollgate.launch.Inventory;
import tollgate.protocol.Genesis;

@Command(
    name = "inventory",
    description = "Makes keys, a genesis and a folder for each host, from a list of hosts.")
final class InventoryCommand implements Action {
  @Parameters(paramLabel = "CSV", description = "The columns host, region and perhaps validators.")
  Path file;

  @Option(names = "--out", required = true, paramLabel = "D", description = "A new folder.")
  Path out;

  @Option(
      names = "--per-host",
      paramLabel = "N",
      description = "Validators on a host whose row does not say. Default: 1.")
  int perHost = 1;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "A host's validators take two ports each from here up. Default: 7400.")
  int basePort = 7400;

  @Mixin FundingOptions funding;
  @Mixin RemoteOption remote;

  @Override
  public int run(Console console) throws IOException {
    Failure.checkRange("--per-host", perHost, 1, Committee.SIZE_MAX);
    Genesis genesis = funding.genesis();
    Inventory inventory = Inventory.read(file, perHost);
    FundingOptions.report(
        console,
        out,
        inventory.write(out, basePort, remote.regions, genesis, funding.tariff(genesis)),
        genesis);
    return OK;
  }
}
