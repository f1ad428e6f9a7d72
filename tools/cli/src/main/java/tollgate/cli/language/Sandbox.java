package tollgate.cli.language;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.UserKey;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.protocol.Admitted;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.WholeRun;
import tollgate.protocol.Window;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;
import tollgate.state.PublishedName;
import tollgate.state.Rulebook;

/** A ledger in memory with a clock of its own, so that the same files always give the same hash. */
public final class Sandbox {
  public static final long BALANCE = 1_000_000_000_000L;

  private static final long CUT_MS = 50;
  private static final long LIFETIME_MS = 60_000;

  /** A program may set its next timer from each one, for as long as a stack lasts. */
  static final int TIMERS_MAX = 10_000;

  private static final Domain DOMAIN = new Domain(Hash.ZERO, 0);

  /** A name that a deployment here has published, with its type and its program. */
  public record Published(
      Import pinned, ChannelType type, VerifiedProgram program, Optional<Hash> address) {
    /** The ids of the assets that it issues, by name. */
    public Map<String, Hash> assets() {
      Map<String, Hash> ids = new LinkedHashMap<>();
      Service service = program.program().service();
      if (service != null) {
        service.assets().forEach(it -> ids.put(it.name(), it.idIn(pinned.pin())));
      }
      return ids;
    }
  }

  private final Ledger ledger;
  private final List<Published> published = new ArrayList<>();
  private final List<VerifiedProgram> programs = new ArrayList<>();
  private final List<Receipt> followUps = new ArrayList<>();
  private final List<Receipt> run = new ArrayList<>();
  private final long cutMs;
  private Hash deployed = Hash.ZERO;
  private long timeMs;
  private boolean hasCarriedWork;

  Sandbox(List<Hash> purses, long startMs, Tariff tariff) {
    this(purses.stream().map(it -> new Amount(it, BALANCE)).toList(), startMs, CUT_MS, tariff);
  }

  /** Each cut moves the clock on by {@code cutMs}. */
  public Sandbox(List<Amount> purses, long startMs, long cutMs, Tariff tariff) {
    this.cutMs = cutMs;
    Genesis genesis = Genesis.of(purses);
    ledger = Ledger.create(genesis, Rulebook.from(Rulebook.CURRENT.newestVersion(), tariff));
    timeMs = startMs;
  }

  public Intent.Builder intent(VerifiedProgram program) {
    Window window = Window.starting(timeMs, LIFETIME_MS);
    return Intent.builder(DOMAIN, program.hash(), window, ledger.checkpoint().height());
  }

  /** Runs a deployment to its final receipt. */
  public WholeRun deploy(Intent intent, List<? extends UserKey> signers, VerifiedProgram program) {
    Deployment deployment = Deployment.unsigned(intent).withProgram(Bytes.wrap(program.bytes()));
    for (UserKey signer : signers) {
      deployment = deployment.fundedBy(signer);
    }
    Authorized authorized = Authorized.check(deployment, DOMAIN).orThrow();
    Admitted.check(authorized, program).orThrow();
    programs.add(program);
    run.clear();
    deployed = intent.id();
    Optional<Receipt> receipt =
        cut(List.of(new CheckedCut.Lane(0, List.of(new CheckedCut.Entry(authorized, program)))));
    while (receipt.isEmpty()) {
      if (ledger.sizes().running() == 0 && !ledger.isDelayed(intent.id())) {
        throw Failure.of("dropped", "the ledger dropped the deployment without judging it");
      }
      receipt = cut(List.of());
    }
    for (Name name : receipt.get().effects().names()) {
      ledger
          .published(name)
          .filter(it -> it.deployment().equals(intent.id()))
          .ifPresent(
              it ->
                  published.add(
                      new Published(
                          new Import(name, it.deployment()),
                          it.type(),
                          it.program(),
                          it.service().map(PublishedName.Standing::address))));
    }
    return new WholeRun(run);
  }

  /**
   * Moves the clock on to each timer and deadline in turn, and finishes the runs that they begin.
   *
   * @return false if it gave up with timers left
   */
  boolean fireTimers(long untilMs) {
    for (int i = 0; i <= TIMERS_MAX; i++) {
      while (hasCarriedWork) {
        cut(List.of());
      }
      OptionalLong dueMs = ledger.nextTimerMs();
      if (dueMs.isEmpty() || dueMs.getAsLong() > untilMs) {
        return true;
      }
      if (i < TIMERS_MAX) {
        timeMs = Math.max(timeMs, dueMs.getAsLong());
        cut(List.of());
      }
    }
    return false;
  }

  /** Makes that the time of the next cut, or soon after if timers fire. False if it cannot be. */
  boolean waitUntil(long untilMs) {
    if (untilMs < timeMs || !fireTimers(untilMs - 1)) {
      return false;
    }
    timeMs = Math.max(timeMs, untilMs);
    return true;
  }

  /** Runs all that is due up to that time, and a cut at it. False if it cannot be. */
  public boolean runUntil(long untilMs) {
    if (!waitUntil(untilMs)) {
      return false;
    }
    cut(List.of());
    return fireTimers(untilMs);
  }

  public long timeMs() {
    return timeMs;
  }

  /** For questions alone. */
  public Ledger ledger() {
    return ledger;
  }

  /** Applies a cut, and returns the final receipt of the last deployment, if it has one. */
  private Optional<Receipt> cut(List<CheckedCut.Lane> lanes) {
    long height = ledger.checkpoint().height() + 1;
    CheckedCut cut = new CheckedCut(height, new Encoder().nat(height).digest(), timeMs, lanes);
    timeMs += cutMs;
    Applied applied = ledger.apply(cut);
    hasCarriedWork = applied.hasCarriedWork();
    for (Receipt receipt : applied.receipts()) {
      boolean isOfRun =
          receipt.id().equals(deployed) && receipt.status() != Receipt.Status.FOLLOW_UP;
      (isOfRun ? run : followUps).add(receipt);
    }
    return run.stream().filter(it -> it.status().isFinal()).findFirst();
  }

  /** Newest first. Those that have been retired stay, so that a late caller gets its refusal. */
  public List<Published> published() {
    return published.reversed().stream().map(this::upToDate).toList();
  }

  /** With the code that a service runs now. */
  public Published upToDate(Published name) {
    return ledger
        .published(name.pinned().name())
        .filter(it -> it.deployment().equals(name.pinned().pin()))
        .flatMap(PublishedName::service)
        .map(it -> new Published(name.pinned(), name.type(), it.running(), name.address()))
        .orElse(name);
  }

  /** The newest whose label an import can have, whatever its arguments. */
  public Optional<Published> find(ImportSpec spec) {
    return spec.suffixParameter() == Header.Publication.NO_SUFFIX
        ? find(spec.label()::equals)
        : find(label -> label.startsWith(spec.label()));
  }

  public Optional<Published> find(Predicate<String> label) {
    return published().stream().filter(it -> label.test(it.pinned().name().label())).findFirst();
  }

  /** The ids of all assets here, by {@code LABEL/NAME}. */
  Map<String, Hash> assets() {
    Map<String, Hash> ids = new LinkedHashMap<>();
    for (Published each : published) {
      each.assets().forEach((name, id) -> ids.put(each.pinned().name().label() + "/" + name, id));
    }
    return ids;
  }

  /** What the prover may know of this ledger, but for its open names. */
  public Imports imports(Function<ImportSpec, Optional<Published>> find) {
    return Imports.NONE
        .orLookup(spec -> find.apply(spec).map(Published::type))
        .withPublishers(spec -> find.apply(spec).map(Published::program))
        .withPins(spec -> find.apply(spec).map(it -> it.pinned().added()))
        .withRegistry(ledger::registeredType)
        .withEveryProgram(List.copyOf(programs));
  }

  /** With the receipts of the messages that services have sent. */
  public List<Receipt> followUps() {
    return followUps;
  }

  Checkpoint checkpoint() {
    return ledger.checkpoint();
  }
}
