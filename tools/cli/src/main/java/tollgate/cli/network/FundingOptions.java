package tollgate.cli.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.TariffOptions;
import tollgate.kernel.Tariff;
import tollgate.node.genesis.BalanceSheet;
import tollgate.node.genesis.Founding;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;

/** The options that give a new network its tokens. */
final class FundingOptions {
  @Option(
      names = "--balances",
      paramLabel = "CSV",
      description = "First balances: the columns purse (or owner and label) and balance.")
  @Nullable Path balances;

  @Option(
      names = "--decimal-mark",
      paramLabel = ".|,",
      description = "The file's decimal mark, if it has numbers such as 1,000.")
  @Nullable Character decimalMark;

  @Option(
      names = "--accept-hex",
      description = "Accept the file's addresses and keys in hexadecimal, which has no checksum.")
  boolean acceptsHex;

  @Option(
      names = "--purses",
      paramLabel = "N",
      description = "For tests: also fund N purses whose keys anyone can derive.")
  @Nullable Integer purses;

  @Mixin TariffOptions storage;

  Tariff tariff(Genesis genesis) {
    return storage.or(capacityBytes -> Founding.usualTariff(genesis, capacityBytes));
  }

  Genesis genesis() throws IOException {
    if (balances == null && purses == null) {
      throw Failure.usage("a network needs tokens: give --balances, or --purses for a test");
    }
    if (decimalMark != null && decimalMark != '.' && decimalMark != ',') {
      throw Failure.usage("--decimal-mark must be . or ,");
    }
    if (purses != null) {
      ShapeOptions.checkPurses(purses);
    }
    return new Genesis(
        balances == null
            ? List.of()
            : BalanceSheet.read(balances, Optional.ofNullable(decimalMark), acceptsHex),
        purses == null ? null : new DevelopmentPurses(purses));
  }

  /** Says what was made, with totals to hold against the spreadsheet's. */
  static void report(Console console, Path folder, NetworkFile network, Genesis genesis) {
    DevelopmentPurses development = genesis.development();
    long purses = genesis.balances().size() + (development == null ? 0L : development.size());
    long supply =
        genesis.balances().stream().mapToLong(Amount::tokens).sum()
            + (development == null ? 0 : development.supply());
    Path file = folder.resolve(NetworkFile.NAME);
    int validators = network.validators().size();
    Tariff tariff = network.tariff().orElseThrow();
    double share = (double) tariff.tokensPerUnit() * Tariff.units(tariff.capacityBytes()) / supply;
    console.result(
        Json.object(
            "network", file,
            "networkId", network.networkId(),
            "fingerprint", network.fingerprint(),
            "validators", validators,
            "purses", purses,
            "supply", supply,
            "storage", NetworkFile.storageOf(tariff)),
        String.format(
            Locale.ROOT,
            """
            Wrote %s: %d validators, and %d tokens in %d purses.
            The deposit is %d for each %d bytes. Filling its %d MiB would lock up %.3g%% of the supply.
            Fingerprint %s""",
            file,
            validators,
            supply,
            purses,
            tariff.tokensPerUnit(),
            Tariff.UNIT_BYTES,
            tariff.capacityBytes() >> 20,
            100 * share,
            network.fingerprint()));
  }
}
