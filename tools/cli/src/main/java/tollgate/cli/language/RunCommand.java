package tollgate.cli.language;

import static tollgate.cli.ReceiptText.count;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.Pairs;
import tollgate.cli.ReceiptText;
import tollgate.cli.TariffOptions;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.check.Instance;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Supply;
import tollgate.protocol.WholeRun;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.Proof;
import tollgate.schema.Json;
import tollgate.schema.Shapes;

@Command(
    name = "run",
    description = {
      "Proves each file and runs it as a deployment, in order, on a fresh ledger in memory.",
      "A file may import what an earlier one published. Timers fire after the last file.",
      "In --arg and --purse, NAME is for every file that has it, and 2:NAME for the second alone."
    })
final class RunCommand implements Action {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Rholang programs.")
  List<Path> files;

  @Mixin ArgumentTexts arguments;

  @Option(
      names = "--purse",
      paramLabel = "NAME=dev:N",
      description =
          "Whose a purse is. By default payer is dev:0, and each other name has a user of its own.",
      parameterConsumer = Pairs.class)
  Map<String, String> owners = new LinkedHashMap<>();

  @Option(
      names = "--start-ms",
      description = "The time of the first cut (default 0). Each takes 50 ms.")
  long startMs;

  @Option(
      names = "--at",
      paramLabel = "N=MS",
      description = "Wait until this time before the Nth file. Timers that come due fire first.")
  Map<Integer, Long> timesMs = new LinkedHashMap<>();

  @Mixin ProofOptions options;
  @Mixin TariffOptions storage;

  /** The purses of the genesis. */
  private final List<Hash> funded = new ArrayList<>(List.of(Cast.address("dev:0")));

  /** The development users who have been named, by address. */
  private final Map<Hash, String> users = new LinkedHashMap<>();

  private final Map<Hash, Path> programFiles = new LinkedHashMap<>();
  private final Foresight foresight = new Foresight();
  private final List<String> extraUsers = new ArrayList<>();
  private final Set<String> usedOptions = new LinkedHashSet<>();

  @Override
  public int run(Console console) throws IOException {
    if (startMs < 0 || startMs > Long.MAX_VALUE / 2) {
      throw Failure.usage("--start-ms is a time in milliseconds since 1970");
    }
    timesMs.forEach(
        (number, timeMs) -> {
          Failure.checkRange("the file in --at", number, 1, files.size());
          Failure.checkRange("the time in --at", timeMs, 0, Long.MAX_VALUE / 2);
        });
    List<SourceFile> sources = new ArrayList<>();
    for (Path file : files) {
      sources.add(SourceFile.read(file));
    }
    // A file's purses are known only once it is proved, which may need the files before it to have
    // run. Tokens come from the genesis alone, so a purse that it lacks means starting again.
    Sandbox sandbox = new Sandbox(funded, startMs, storage.orDevelopment());
    List<WholeRun> runs = new ArrayList<>();
    while (runs.size() < sources.size()) {
      Optional<WholeRun> run = deployAfter(runs, sources.get(runs.size()), sandbox);
      if (run.isPresent()) {
        runs.add(run.get());
      } else {
        sandbox = new Sandbox(funded, startMs, storage.orDevelopment());
        runs.clear();
      }
    }
    requireUsed("--arg ", arguments.given());
    requireUsed("--purse ", owners);
    boolean isFinished = sandbox.fireTimers(Long.MAX_VALUE / 2);
    report(console, runs, sandbox, isFinished);
    boolean isClean =
        runs.stream().allMatch(it -> it.last().status() == Receipt.Status.EXECUTED)
            && sandbox.followUps().stream().allMatch(it -> it.effects().faults().isEmpty());
    return isClean && isFinished ? OK : BAD_RESULT;
  }

  /** Returns nothing if the files before it must prepay its contracts on open names. */
  private Optional<Proof> prove(SourceFile source, Sandbox sandbox) {
    Imports imports = sandbox.imports(sandbox::find);
    Imports settled =
        imports.withOpenNames(name -> foresight.openName(name, sandbox.ledger().openShapes(name)));
    try {
      return Optional.of(source.prove(options.with(settled)));
    } catch (Failure failure) {
      if (files.size() > 1
          && foresight.learn(source.prove(options.with(imports)).program().program().header())) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** A file may fail because an earlier one faulted, so its error shows those receipts. */
  private Optional<WholeRun> deployAfter(List<WholeRun> earlier, SourceFile source, Sandbox sandbox)
      throws IOException {
    try {
      return deploy(source, earlier.size() + 1, sandbox);
    } catch (Failure failure) {
      for (int i = 0; i < earlier.size(); i++) {
        if (earlier.get(i).last().status() != Receipt.Status.EXECUTED) {
          failure.explained(files.get(i) + ": " + ReceiptText.of(earlier.get(i)));
        }
      }
      throw earlier.isEmpty()
          ? failure
          : failure.with("receipts", earlier.stream().map(Shapes::of).toList());
    }
  }

  /** Returns nothing if the run must start again. */
  private Optional<WholeRun> deploy(SourceFile source, int number, Sandbox sandbox)
      throws IOException {
    Proof proof = prove(source, sandbox).orElse(null);
    if (proof == null) {
      return Optional.empty();
    }
    Header header = proof.program().program().header();
    programFiles.put(proof.program().hash(), source.path());
    Cast cast = new Cast(forFile("--purse ", owners, number, header.purses()), extraUsers);
    List<Purse> purses =
        header.purses().stream().map(it -> cast.purse(it, proof.program())).toList();
    cast.references().forEach(this::named);
    List<Hash> unfunded =
        purses.stream().map(Purse::address).filter(it -> !funded.contains(it)).distinct().toList();
    if (funded.addAll(unfunded)) {
      return Optional.empty();
    }
    List<String> names = header.parameters().stream().map(Header.Parameter::name).toList();
    List<Data> values =
        Arguments.of(proof.program().program())
            .parse(forFile("--arg ", arguments.given(), number, names), references(sandbox));
    waitFor(number, sandbox);
    Intent.Builder intent = sandbox.intent(proof.program()).arguments(values);
    cast.signers().forEach(key -> intent.signer(key.publicKey()));
    purses.forEach(intent::purse);
    for (ImportSpec spec : proof.imports()) {
      String label = spec.label(values);
      intent.importing(
          sandbox
              .find(label::equals)
              .orElseThrow(
                  () ->
                      Failure.of(
                          "unknown-import",
                          "no file before " + source.path() + " has published \"" + label + "\""))
              .pinned());
    }
    Intent whole = intent.build();
    List<Hash> addresses = purses.stream().map(Purse::address).toList();
    // The run itself shows the faults of a program that offers others no name to call.
    boolean isCallable = !header.publications().isEmpty() || !header.opens().isEmpty();
    if (isCallable
        && !options.allowsFaults
        && proof.program().instantiate(values, addresses, sandbox.timeMs())
            instanceof Instance call) {
      Inspection.objectionToTrial(call, funded.size() * Sandbox.BALANCE, sandbox.timeMs())
          .ifPresent(source::proved);
    }
    return Optional.of(sandbox.deploy(whole, cast.signers(), proof.program()));
  }

  private Arguments.Addresses references(Sandbox sandbox) {
    return new Arguments.Addresses() {
      @Override
      public Hash of(String reference) {
        return named(reference);
      }

      @Override
      public Hash asset(String name) {
        Hash id = sandbox.assets().get(name);
        if (id == null) {
          throw new MalformedException(
              "in `run` an asset is an earlier file's LABEL/NAME, and there are "
                  + sandbox.assets().keySet());
        }
        return id;
      }
    };
  }

  private Hash named(String reference) {
    Hash address = Cast.address(reference);
    users.putIfAbsent(address, reference);
    return address;
  }

  private void waitFor(int number, Sandbox sandbox) {
    Long timeMs = timesMs.get(number);
    if (timeMs != null && !sandbox.waitUntil(timeMs)) {
      throw Failure.usage(
          "--at "
              + number
              + "="
              + timeMs
              + " cannot be kept: the clock is at "
              + sandbox.timeMs()
              + ". Each cut takes 50 ms");
    }
  }

  /** What each user has gained or lost, with fuel and deposits. */
  private Map<String, Long> changes(Sandbox sandbox) {
    Map<String, Long> changes = new LinkedHashMap<>();
    users.forEach(
        (address, user) ->
            changes.put(
                user,
                sandbox.ledger().balance(address)
                    - (funded.contains(address) ? Sandbox.BALANCE : 0)));
    return changes;
  }

  /** For each asset, the users who have some. */
  private Map<String, Map<String, Long>> assets(Sandbox sandbox) {
    Map<String, Map<String, Long>> assets = new LinkedHashMap<>();
    for (Map.Entry<String, Hash> asset : sandbox.assets().entrySet()) {
      Map<String, Long> balances = new LinkedHashMap<>();
      users.forEach(
          (address, user) ->
              balances.put(user, sandbox.ledger().account(asset.getValue(), address).balance()));
      balances.values().removeIf(it -> it == 0);
      assets.put(asset.getKey(), balances);
    }
    return assets;
  }

  /** The values of an option that bear on one file. A compound purse has each of its parts. */
  private Map<String, String> forFile(
      String option, Map<String, String> all, int number, List<String> names) {
    Map<String, String> chosen = new LinkedHashMap<>();
    for (String name : String.join(" ", names).split(" ", -1)) {
      for (String key : List.of(name, number + ":" + name)) {
        if (all.containsKey(key)) {
          chosen.put(name, all.get(key));
          usedOptions.add(option + key);
        }
      }
    }
    return chosen;
  }

  private void requireUsed(String option, Map<String, String> all) {
    for (String key : all.keySet()) {
      // Commands written for 0.3.0 give these to examples that no longer declare them.
      boolean isObsolete = LedgerParameter.isNamed(key.substring(key.indexOf(':') + 1));
      if (!isObsolete && !usedOptions.contains(option + key)) {
        throw Failure.usage("no file takes " + option + key);
      }
    }
  }

  private void report(Console console, List<WholeRun> runs, Sandbox sandbox, boolean isFinished) {
    Map<Hash, Path> fileOf = new LinkedHashMap<>();
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      fileOf.put(runs.get(i).last().id(), files.get(i));
      lines.add(files.get(i) + ": " + ReceiptText.of(runs.get(i)));
      runs.get(i).last().effects().faults().stream()
          .map(it -> programFiles.get(it.program()))
          .filter(Predicate.not(files.get(i)::equals))
          .filter(Objects::nonNull)
          .distinct()
          .forEach(it -> lines.add(ReceiptText.row("fault is in", it)));
    }
    sandbox
        .followUps()
        .forEach(
            it ->
                lines.add(
                    Objects.toString(fileOf.get(it.id()), "a sent message")
                        + ": "
                        + ReceiptText.of(it)));
    if (!isFinished) {
      lines.add("stopped with timers left, after " + count(Sandbox.TIMERS_MAX) + " rounds of them");
    }
    Map<String, Long> changes = changes(sandbox);
    if (changes.size() > 1) {
      changes.forEach(
          (user, change) ->
              lines.add(String.format(Locale.ROOT, "change %+,d for %s", change, user)));
    }
    Map<String, Map<String, Long>> assets = assets(sandbox);
    assets.forEach(
        (asset, balances) ->
            balances.forEach(
                (user, amount) ->
                    lines.add("change +" + count(amount) + " " + asset + " for " + user)));
    Supply supply = sandbox.checkpoint().supply();
    lines.add("state " + sandbox.checkpoint().stateRoot());
    lines.add(
        "supply %s = %s in purses + %s held + %s spent"
            .formatted(
                count(supply.genesis()),
                count(supply.purses()),
                count(supply.held()),
                count(supply.spent())));
    console.result(
        Json.object(
            "receipts",
            runs.stream().map(Shapes::of).toList(),
            "followUps",
            sandbox.followUps().stream().map(Shapes::of).toList(),
            "finished",
            isFinished,
            "changes",
            changes,
            "assets",
            assets,
            "stateHash",
            sandbox.checkpoint().stateRoot(),
            "supply",
            supply),
        String.join("\n", lines));
  }
}
