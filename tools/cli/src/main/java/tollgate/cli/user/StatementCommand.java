package tollgate.cli.user;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.ReceiptText;
import tollgate.cli.statement.Anchor;
import tollgate.cli.statement.Statement;
import tollgate.client.ApiException;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Movements;
import tollgate.schema.AssetBalances;
import tollgate.schema.JsonValue;

@Command(
    name = "statement",
    description = "Writes a purse's itemised movements as CSV, between its balances.",
    footer = "Exits with 1 if part of the period is pruned, or if it does not reconcile.")
final class StatementCommand implements Action {
  @Parameters(paramLabel = "ADDRESS", description = References.ADDRESS_HELP)
  String purse;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "A day in UTC, such as 2027-03-01, or 2027-03-01T09:00+01:00. Default: the genesis.")
  @Nullable String from;

  @Option(
      names = "--before",
      paramLabel = "TIME",
      description = "The first moment that is left out. Default: now.")
  @Nullable String before;

  @Option(
      names = "--against",
      paramLabel = "FILE",
      description =
          "What `balance --json` printed earlier. The movements since must lead to today's balances, or to a second file's from after the period.")
  List<Path> saved = List.of();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "A new file. Default: standard output.")
  @Nullable Path out;

  @Option(names = "--min-height", paramLabel = "H", description = "Accept nothing older as now.")
  long minHeight;

  @Mixin Target target;

  @Override
  public int run(Console console) throws IOException {
    Hash address = References.address(purse);
    long fromMs = from == null ? 0 : timeMs("--from", from);
    long toMs = before == null ? Long.MAX_VALUE : timeMs("--before", before);
    if (fromMs >= Math.min(toMs, System.currentTimeMillis())) {
      throw Failure.usage("--from must be in the past, and earlier than --before");
    }
    if (out == null ? console.isJson() : Files.exists(out)) {
      throw Failure.usage(
          out == null ? "with --json, the CSV needs --out FILE" : out + " exists already");
    }
    try (var _ = target;
        Statement statement = new Statement(target.session().client(), address, fromMs, toMs)) {
      List<Checkpoint> closings = new ArrayList<>();
      List<Anchor> anchors = anchors(address, closings);
      closings.sort(Comparator.comparingLong(Checkpoint::height));
      boolean isEnclosed =
          !closings.isEmpty()
              && closings.getFirst().timeMs() < fromMs
              && closings.getLast().timeMs() >= toMs;
      Checkpoint now =
          isEnclosed
              ? statement.gatherBetween(anchors, closings.getLast())
              : statement.gather(anchors, minHeight);
      if (before != null && toMs > now.timeMs()) {
        console.progress(
            "The period is not over, so the statement ends at "
                + Instant.ofEpochMilli(now.timeMs()));
      }
      Statement.Summary summary = write(statement, now, console);
      summary
          .prunedBelowHeight()
          .ifPresent(
              it ->
                  console.progress(
                      "The statement is not whole: receipts below height "
                          + it
                          + " are pruned. Ask an archive."));
      if (!summary.accounts().stream().allMatch(Statement.Account::reconciles)) {
        console.progress(
            "An opening balance is only worked back from today's. Compare it with your books, or give --against.");
      }
      console.result(
          summary,
          out == null ? "" : ReceiptText.count(summary.items()) + " movements are in " + out);
      return summary.prunedBelowHeight().isEmpty() ? OK : BAD_RESULT;
    } catch (CompletionException e) {
      throw Session.failureOf(ApiException.problemOf(e));
    }
  }

  /** A file is there only once it is whole. */
  private Statement.Summary write(Statement statement, Checkpoint now, Console console)
      throws IOException {
    Map<Hash, String> names = new HashMap<>();
    List<Hash> ids = statement.assets().stream().filter(id -> !id.equals(Movements.TOKEN)).toList();
    target.session().fetchAssets(ids);
    for (Hash id : ids) {
      names.put(id, target.session().asset(id).join().fullName());
    }
    Function<Hash, String> nameOf = id -> names.getOrDefault(id, "");
    if (out == null) {
      Writer writer =
          new BufferedWriter(new OutputStreamWriter(console.output(), StandardCharsets.UTF_8));
      Statement.Summary summary = statement.write(now, nameOf, writer);
      writer.flush();
      return summary;
    }
    Path part = Files.createFile(out.resolveSibling("." + UUID.randomUUID()));
    try {
      Statement.Summary summary;
      try (Writer writer = Files.newBufferedWriter(part)) {
        summary = statement.write(now, nameOf, writer);
      }
      Files.move(part, out);
      return summary;
    } finally {
      Files.deleteIfExists(part);
    }
  }

  /** Adds each file's checkpoint to {@code closings}. */
  private List<Anchor> anchors(Hash address, List<Checkpoint> closings) throws IOException {
    if (saved.isEmpty()) {
      return List.of();
    }
    Committee committee = target.session().client().followCommittee().join().newCommittee();
    List<Anchor> all = new ArrayList<>();
    for (Path file : saved) {
      CertifiedBalance tokens =
          JsonValue.read(
              file, it -> Decoder.whole(it.get("proof").base64(), CertifiedBalance::decode));
      Optional<AssetBalances> assets =
          JsonValue.read(
              file,
              json ->
                  json.find("assets")
                      .map(it -> Decoder.whole(it.get("proof").base64(), AssetBalances::decode)));
      all.add(Anchor.of(tokens));
      closings.add(tokens.certified().checkpoint());
      assets.map(Anchor::of).ifPresent(all::addAll);
      if (!tokens.isValid(committee)
          || !assets.stream().allMatch(it -> it.areIncluded() && it.certified().isValid(committee))
          || !all.stream().allMatch(it -> it.purse().equals(address))) {
        throw Failure.of(
            "not-certified", file + " is no certified balance of this purse, on this network");
      }
    }
    return all;
  }

  private static long timeMs(String option, String text) {
    try {
      OffsetDateTime time =
          text.contains("T")
              ? OffsetDateTime.parse(text)
              : LocalDate.parse(text).atStartOfDay().atOffset(ZoneOffset.UTC);
      return time.toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw Failure.usage(
          option
              + " takes a day, such as 2027-03-01, or a time with its zone, such as 2027-03-01T09:00Z");
    }
  }
}
