package tollgate.cli.user;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.crypto.PublicKey;
import tollgate.schema.BaseUrl;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Status;

@Command(name = "status", description = "Asks every validator how it is. Fails if none is ready.")
final class StatusCommand implements Action {
  private static final long TIMEOUT_MS = 3_000;
  private static final String LEFT = "not-a-member";
  private static final String UNSURE =
      "the committee may have changed, since no validator shows its handovers";

  @Mixin Target target;

  private record Row(
      int index,
      String region,
      String api,
      String phase,
      boolean ready,
      long height,
      long rules,
      long rulesSupported,
      Optional<Status.Storage> storage,
      List<Status.Warning> warnings) {
    String describeRules() {
      String inForce = rules == 0 ? "" : "rules " + rules;
      return rules > 0 && rulesSupported > rules ? inForce + ", has " + rulesSupported : inForce;
    }
  }

  @Override
  public int run(Console console) throws IOException {
    try (var _ = target) {
      Client client = target.session().client();
      // Side by side, since each waits for a silent validator.
      CompletableFuture<NetworkFile> following =
          target.validator == null
              ? client.followCommittee()
              : CompletableFuture.completedFuture(client.network());
      List<Row> rows = askAll(client);
      boolean isCommitteeKnown = true;
      if (rows.stream().anyMatch(it -> it.ready() || it.phase().equals(LEFT))) {
        try {
          NetworkFile latest = Session.await(following);
          if (latest.currentEpoch() > client.network().currentEpoch()) {
            target.moveTo(latest);
            rows = askAll(target.session().client());
          }
        } catch (Failure _) {
          isCommitteeKnown = false;
        }
      }
      long ready = rows.stream().filter(Row::ready).count();
      StringJoiner lines = new StringJoiner("\n");
      lines.add(ready + " of " + rows.size() + " ready in network " + client.network().networkId());
      for (Row row : rows) {
        lines.add(
            "%4s  %-10s %-12s height %-9s %-15s %s"
                .formatted(
                    row.index(),
                    row.region(),
                    row.phase(),
                    row.height(),
                    row.describeRules(),
                    row.api()));
        row.warnings()
            .forEach(it -> lines.add("      warning: " + it.message() + " " + it.validators()));
      }
      rows.stream()
          .max(Comparator.comparingLong(Row::height))
          .flatMap(Row::storage)
          .ifPresent(storage -> lines.add(describe(storage)));
      if (!isCommitteeKnown) {
        lines.add("warning: " + UNSURE);
      }
      console.result(
          Json.object(
              "networkId",
              client.network().networkId(),
              "validators",
              rows,
              "warning",
              isCommitteeKnown ? null : UNSURE),
          lines.toString());
      return ready > 0 && isCommitteeKnown ? OK : BAD_RESULT;
    }
  }

  private List<Row> askAll(Client client) {
    List<CompletableFuture<Row>> asked =
        IntStream.range(0, client.network().validators().size())
            .filter(index -> target.validator == null || target.validator == index)
            .mapToObj(index -> ask(client, index))
            .toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  private static String describe(Status.Storage storage) {
    return String.format(
        Locale.ROOT,
        "the ledger keeps %,d of %,d bytes (%.1f%%), for a deposit of %,d for each %d",
        storage.usedBytes(),
        storage.capacityBytes(),
        100.0 * storage.usedBytes() / storage.capacityBytes(),
        storage.tokensPerUnit(),
        storage.unitBytes());
  }

  private static CompletableFuture<Row> ask(Client client, int index) {
    NetworkFile.Seat seat = client.network().validators().get(index);
    String region = seat.member().region();
    String api = BaseUrl.of(seat.api()).toString();
    return client
        .validator(index)
        .status()
        .thenCompose(
            said ->
                whoElse(client, index, said)
                    .thenApply(
                        other ->
                            other
                                .map(why -> absent(index, region, api, why))
                                .orElseGet(() -> present(index, region, api, said))))
        .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionally(thrown -> absent(index, region, api, whyUnreached(thrown)));
  }

  private static String whyUnreached(Throwable thrown) {
    String reason = String.valueOf(ApiException.problemOf(thrown).reason());
    return List.of("certificate-expired", "bad-certificate").contains(reason)
        ? reason
        : "unreachable";
  }

  /**
   * An address may lead elsewhere, as a load balancer's does. Numbers change at a handover that our
   * file may lack, so another number is looked up in the answerer's own file.
   */
  private static CompletableFuture<Optional<String>> whoElse(
      Client client, int index, Status said) {
    if (!said.networkId().equals(client.network().networkId())) {
      return CompletableFuture.completedFuture(Optional.of("other-network"));
    }
    if (said.validator() < 0) {
      return CompletableFuture.completedFuture(Optional.of(LEFT));
    }
    if (said.validator() == index) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    PublicKey asked = client.network().validators().get(index).member().identity();
    return OwnAddresses.fileOf(client.validator(index))
        .thenApply(
            own ->
                own.indexOf(asked).orElse(-1) == said.validator()
                    ? Optional.empty()
                    : Optional.of("other-validator"));
  }

  private static Row present(int index, String region, String api, Status said) {
    return new Row(
        index,
        region,
        api,
        said.phase(),
        said.ready(),
        said.height(),
        said.rules(),
        said.rulesSupported(),
        said.storage(),
        said.warnings());
  }

  private static Row absent(int index, String region, String api, String why) {
    return new Row(index, region, api, why, false, 0, 0, 0, Optional.empty(), List.of());
  }
}
