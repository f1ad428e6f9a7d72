package tollgate.validator.history;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.host.Fetcher;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * Fills history's gaps from peers, newest first and each from its top, a few checked batches at a
 * time, while a {@link Prefetch} brings the next. A gap is given up once the {@link Denials} of its
 * top are complete, and no member or leaver shows a lower part of it. Even then it is asked for,
 * slowly, at the top and at heights inside.
 */
public final class Backfill {
  private static final System.Logger LOG = System.getLogger(Backfill.class.getName());

  /** Checking a certificate takes over a millisecond, so only some are checked and kept. */
  public static final int HEIGHTS_PER_CERTIFICATE = 32;

  public static final int BATCH_BYTES_MAX = 64 << 20;

  /** A batch is decoded before it can be checked, and a liar's must not fill the heap. */
  public static final int BATCH_ITEMS_MAX = 2 << 20;

  static final long TIMEOUT_MICROS = 2_000_000;
  private static final long TIMEOUT_MICROS_MAX = 24_000_000;
  private static final long LIAR_REST_MICROS = 600_000_000;

  static final long LACKER_REST_MICROS = 10_000_000;
  private static final long PROBE_GAP_MICROS = 500_000;

  /** While cuts queue here, a batch is followed by a rest so many times as long as it took. */
  private static final int PRESSED_REST_TIMES = 9;

  private static final long ROUND_GAP_MICROS = 500_000;
  private static final long LEAVER_PROBE_GAP_MICROS = 10_000_000;

  /**
   * A batch from a height down. Its top record has the hash {@code wanted}, if we know the one
   * above.
   */
  private record Batch(long top, @Nullable Hash wanted, Aim aim) {
    boolean isProbe() {
      return aim == Aim.PROBE || aim == Aim.LEAD || aim == Aim.OWED;
    }
  }

  private enum Aim {
    /** It must have the top of a gap. */
    TOP,
    /** It was asked for earlier and higher up, and may end above that. */
    GUESS,
    /** It lies lower in a gap whose top no one has, and its server says that it has it. */
    LEAD,
    /** It lies a little above receipts that are owed, and must prove itself. */
    OWED,
    /** It is asked of anyone, and only once. */
    PROBE
  }

  private final Loop loop;
  private final History history;
  private final Metrics metrics;
  private final RandomGenerator random;

  /** The tops of the gaps that were given up. */
  private final Set<Long> givenUp = new HashSet<>();

  private final Map<Long, Denials> denialsByTop = new HashMap<>();
  private final Patience patience;
  private Peers peers;
  private Fetcher<Batch> fetcher;
  private Prefetch prefetch;
  private long timeoutMicros = TIMEOUT_MICROS;
  private int silencesInARow;
  private List<Leaver> leavers = List.of();
  private int leadServer;
  private Encoder received = new Encoder();
  private long askedMicros;
  private long nextRoundMicros = Long.MIN_VALUE;
  private long nextProbeMicros = Long.MIN_VALUE;
  private long nextLeaverProbeMicros = Long.MIN_VALUE;

  /** The leaver that last served us, or -1. It is asked first. */
  private int testator = -1;

  private Optional<Gap> owed = Optional.empty();
  private long certifiedHeight;
  private int owedTries;
  private boolean mayTryOwed;
  private boolean mayAsk;
  private boolean isPaused;
  private boolean isPressed;
  private long restUntilMicros = Long.MIN_VALUE;

  /** Whether a batch is with a leaver, or is being checked and stored. */
  private boolean isBusy;

  public Backfill(Host host, History history, Peers peers, Metrics metrics) {
    this.loop = host.loop();
    this.random = host.random();
    this.history = history;
    this.metrics = metrics;
    this.patience = new Patience(host, history);
    this.peers = peers;
    moveTo(peers);
  }

  /** Asks others from now on. They have denied nothing, and no answer of the former counts. */
  public void moveTo(Peers others) {
    patience.onEpochBegun(/* hasJoined= */ others.isMember() && !peers.isMember());
    peers = others;
    givenUp.removeIf(patience::needsAll);
    fetcher = new Fetcher<>(loop, others.census().size(), new Requests());
    prefetch = new Prefetch(loop, others);
    denialsByTop.clear();
    leavers = List.of();
    testator = -1;
  }

  /** Before an epoch's first tick: says who else may be asked. */
  public void inheritFrom(List<Leaver> those) {
    leavers = those;
  }

  /** What to tell a peer that asks for a height, if we turn out to lack it. */
  public Lack lackAt(long height) {
    if (!mayAsk || height > history.coverage().high()) {
      return Lack.BEHIND;
    }
    return isDone() || history.isSettled(height) ? Lack.SETTLED : Lack.SEEKING;
  }

  /** What goes with that, if it is seeking: see {@link Denial}. */
  public int hops() {
    return sought().map(span -> denialsByTop.get(span.low() - 1)).map(Denials::hops).orElse(0);
  }

  /** Whether history is as long as the retention asks for, or as peers can make it. */
  public boolean isDone() {
    return !history.span().isEmpty() && sought().isEmpty();
  }

  /** Unless {@code mayAsk}, the batch on its way is the last until a later tick allows more. */
  public void tick(boolean mayAsk) {
    this.mayAsk = mayAsk;
    prefetch.tick();
    fetcher.advance(0, 0);
    askIfIdle();
  }

  /**
   * Before each tick: names the {@link OwedReceipts} that a skip waits for. They go first, and are
   * asked for however far behind we are.
   *
   * @param certifiedHeight the greatest that peers are known to have
   */
  public void setOwed(Optional<Gap> heights, long certifiedHeight) {
    owed = heights;
    owedTries = heights.isEmpty() ? 0 : owedTries;
    mayTryOwed = true;
    this.certifiedHeight = certifiedHeight;
  }

  /** While it is paused it asks for no batch, though it is near the present. */
  public void setPaused(boolean now) {
    isPaused = now;
  }

  /**
   * Says whether cuts queue here, so that a quorum may be waiting for this validator. It then takes
   * a tenth of the time, which still ends a return during an overload.
   */
  public void setPressed(boolean now) {
    isPressed = now;
  }

  public void onSlice(int peer, Message.HistorySlice slice) {
    if (prefetch.onSlice(peer, slice)) {
      askIfIdle();
      return;
    }
    Batch batch = fetcher.oldestOwedBy(peer).orElse(null);
    if (batch == null || batch.top() != slice.top() || received.size() != slice.offset()) {
      Optional.ofNullable(denialsByTop.get(slice.top())).ifPresent(it -> it.onLateAnswer(peer));
      return;
    }
    int size = received.raw(slice.bytes().array()).size();
    if (slice.length() == 0) {
      note(batch, denials -> onDenial(denials, peer, batch.top(), Denial.of(slice.bytes())));
      onAnswer(batch, 0);
      fetcher.rest(peer, LACKER_REST_MICROS);
      askIfIdle();
    } else if (size >= slice.length()) {
      onAnswer(batch, size);
      byte[] bytes = received.toArray();
      store(batch, () -> bytes, () -> onFalse(peer, batch, bytes));
    } else if (slice.length() <= BATCH_BYTES_MAX
        && slice.bytes().length() == HistoryServer.SLICE_BYTES_MAX) {
      onPart(peer, batch, size);
    } else {
      fetcher.onAnswer(batch, 0);
      onLie(peer, batch);
    }
  }

  /** Parts cannot be checked, so their sender gives way in time, unless no one else may serve. */
  private void onPart(int peer, Batch batch, int size) {
    if (batch.aim() == Aim.TOP && isTurnOver(peer, denialsOf(batch.top()))) {
      fetcher.onAnswer(batch, 0);
      denialsOf(batch.top()).onOverrun(peer);
      askIfIdle();
    } else {
      fetcher.onProgress(batch);
      peers.send(peer, new Message.HistoryRequest(batch.top(), size));
    }
  }

  private boolean isTurnOver(int peer, Denials denials) {
    return loop.nowMicros() - askedMicros > denials.turnTimeouts() * timeoutMicros
        && peers.linked().stream().anyMatch(other -> other != peer && denials.mayYetServe(other));
  }

  private void onDenial(Denials denials, int peer, long top, Denial denial) {
    if (denial.under() > 0
        && history.isWantedUnder(top, denial.under())
        && CheckedBatch.isProvableAlone(denial.under(), peers.committee())) {
      denials.onLead(peer, denial.under());
    } else {
      denials.onLack(peer, denial.lack(), denial.hops());
    }
  }

  private void onAnswer(Batch batch, int usefulBytes) {
    silencesInARow = 0;
    if (fetcher.onAnswer(batch, usefulBytes) < TIMEOUT_MICROS) {
      timeoutMicros = TIMEOUT_MICROS;
    }
  }

  /** The newest span under which more is wanted, and may yet be had. */
  private Optional<Span> sought() {
    return history.unfinished().stream()
        .filter(span -> !givenUp.contains(span.low() - 1))
        .findFirst();
  }

  private void askIfIdle() {
    if (fetcher.owedCount() > 0 || isBusy) {
      return;
    }
    denialsByTop.keySet().removeIf(top -> !history.coverage().isTopOfGap(top));
    // A peer that was away has denied nothing, so its return takes the gap up again.
    givenUp.removeIf(
        top -> !denialsByTop.containsKey(top) || !denialsOf(top).areComplete(peers.linked()));
    boolean isResting = isPaused || (isPressed && loop.nowMicros() < restUntilMicros);
    if (!history.ration().mayFetchOld()) {
      return;
    }
    if (owed.isPresent()) {
      askForOwed(owed.get());
    } else if (mayAsk && !isResting) {
      sought().ifPresentOrElse(this::askUnder, this::probe);
    }
  }

  /** Not every height has a certificate, so each try begins further above them. */
  private void askForOwed(Gap heights) {
    Coverage kept = history.coverage();
    long top = kept.spanAt(heights.toHeight()).map(it -> it.low() - 1).orElse(heights.toHeight());
    if (top < heights.fromHeight()) {
      return;
    }
    Optional<Span> above =
        kept.gapAt(top)
            .filter(gap -> gap.toHeight() - top <= 2 * HEIGHTS_PER_CERTIFICATE)
            .flatMap(gap -> kept.spanAt(gap.toHeight() + 1));
    if (above.isPresent()) {
      askUnder(above.get());
    } else if (mayTryOwed && !peers.linked().isEmpty()) {
      mayTryOwed = false;
      long higher =
          Math.min(top + (HEIGHTS_PER_CERTIFICATE >> (3 - owedTries++ % 4)), certifiedHeight);
      ask(new Batch(Math.max(top, higher), null, Aim.OWED));
    }
  }

  private void askUnder(Span span) {
    Batch batch = new Batch(span.low() - 1, span.below(), Aim.TOP);
    if (!prefetch.awaits(batch.top())) {
      List<Prefetch.Served> served = prefetch.take(batch.top());
      if (served.isEmpty()) {
        askInTurn(span, batch);
        return;
      }
      byte[] first = served.getFirst().bytes().array();
      store(
          new Batch(batch.top(), batch.wanted(), Aim.GUESS),
          () -> first,
          served.stream().skip(1).map(Prefetch.Served::bytes).toList(),
          () -> onFalse(served.getFirst().server(), batch, first),
          () -> {});
    }
  }

  private void askInTurn(Span span, Batch batch) {
    Denials denials = denialsOf(batch.top());
    int leaver =
        leaversWhere(it -> !denials.hasAskedLeaver(it))
            .filter(it -> leavers.get(it).isRecent() || mayHoldTheLastCopy(it, batch.top()))
            .findFirst()
            .orElse(-1);
    if (testator >= 0 && !denials.hasAskedLeaver(testator)) {
      askLeaver(testator, batch);
    } else if (!denials.unasked(peers.linked()).isEmpty()) {
      ask(batch);
    } else if (leaver >= 0) {
      askLeaver(leaver, batch);
    } else if (denials.hasLead()) {
      follow(denials.takeLead(), batch.top());
    } else if (denials.areComplete(peers.linked())
        && owed.isEmpty()
        && !history.awaitsDisk()
        && leaversWhere(it -> !denials.hasLeaverDenied(it))
            .noneMatch(it -> patience.awaits(leavers.get(it), batch.top()))) {
      giveUp(span);
    } else if (loop.nowMicros() >= nextRoundMicros) {
      nextRoundMicros = loop.nowMicros() + ROUND_GAP_MICROS;
      denials.beginRound();
    }
  }

  private void follow(Map.Entry<Integer, Long> lead, long top) {
    if (history.isWantedUnder(top, lead.getValue())) {
      leadServer = lead.getKey();
      ask(new Batch(lead.getValue(), null, Aim.LEAD));
    }
  }

  private void giveUp(Span above) {
    Gap gap = history.coverage().gapUnder(above);
    givenUp.add(gap.toHeight());
    history.settle(gap);
    patience.onGivenUp(gap);
    LOG.log(
        history.retention().isArchive() || gap.fromHeight() > 0 ? WARNING : INFO,
        "no validator in reach has the receipts of height %d, so history lacks heights %d to %d"
            .formatted(gap.toHeight(), gap.fromHeight(), gap.toHeight()));
  }

  private IntStream leaversWhere(IntPredicate test) {
    return IntStream.range(0, leavers.size()).filter(test);
  }

  private Denials denialsOf(long top) {
    return denialsByTop.computeIfAbsent(
        top, _ -> new Denials(peers.census(), peers.isMember(), patience.needsAll(top)));
  }

  /** What is said to a probe reopens nothing. */
  private void note(Batch batch, Consumer<Denials> answer) {
    if (!batch.isProbe()) {
      answer.accept(denialsOf(batch.top()));
    }
  }

  /** Heights near a gap's bottom are tried most, since a peer that has a part mostly has those. */
  private void probe() {
    testator = -1;
    prefetch.clear();
    if (isDone()) {
      patience.onDone();
    }
    List<Span> spans = history.unfinished();
    if (spans.isEmpty() || loop.nowMicros() < nextProbeMicros) {
      return;
    }
    nextProbeMicros = loop.nowMicros() + PROBE_GAP_MICROS;
    Span above = anyOf(spans);
    Gap gap = history.coverage().gapUnder(above);
    Batch batch = new Batch(gap.toHeight(), above.below(), Aim.PROBE);
    if (random.nextBoolean()) {
      double length = gap.toHeight() - gap.fromHeight() + 1.0;
      long offset = (long) StrictMath.pow(length, random.nextDouble()) - 1;
      batch = new Batch(gap.fromHeight() + offset, null, Aim.PROBE);
    }
    if (!leavers.isEmpty() && loop.nowMicros() >= nextLeaverProbeMicros) {
      nextLeaverProbeMicros = loop.nowMicros() + LEAVER_PROBE_GAP_MICROS;
      askLeaver(random.nextInt(leavers.size()), batch);
    } else if (!peers.linked().isEmpty()) {
      ask(batch);
    }
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void ask(Batch batch) {
    fetcher.wantOnly(Set.of(batch));
    fetcher.advance(1, 1);
  }

  /** Most leavers are gone, and are worth the longest wait only where history may be lost. */
  private void askLeaver(int leaver, Batch batch) {
    isBusy = true;
    Peers asked = peers;
    long top = batch.top();
    boolean isPatient = !batch.isProbe() && mayHoldTheLastCopy(leaver, top);
    leavers
        .get(leaver)
        .fetch(
            new Gap(Math.min(top, history.lowestWantedUnder(top)), top),
            Duration.of(isPatient ? TIMEOUT_MICROS_MAX : timeoutMicros, ChronoUnit.MICROS),
            whileAmong(asked, answer -> onLeaver(leaver, batch, answer)));
  }

  private boolean mayHoldTheLastCopy(int leaver, long top) {
    return patience.needsAll(top) || patience.hasBeenServedBy(leavers.get(leaver).name());
  }

  /** One that lies is taken to have denied, so that it is neither asked again nor waited for. */
  private void onLeaver(int leaver, Batch batch, Optional<List<CutRecord>> answer) {
    List<CutRecord> records = answer.orElse(List.of());
    Runnable onNone =
        () -> {
          note(batch, denials -> denials.onLeaver(leaver, answer.isPresent()));
          testator = leaver == testator && answer.isPresent() ? -1 : testator;
        };
    if (records.isEmpty()) {
      onNone.run();
      resume();
      return;
    }
    Supplier<byte[]> bytes =
        () -> {
          Encoder out = new Encoder();
          records.forEach(record -> record.encode(out));
          return out.toArray();
        };
    long top = records.getFirst().height();
    store(
        top < batch.top() ? new Batch(top, null, Aim.LEAD) : batch,
        bytes,
        List.of(),
        onNone,
        () -> {
          testator = leaver;
          patience.onServedBy(leavers.get(leaver).name());
        });
  }

  private void store(Batch batch, Supplier<byte[]> bytes, Runnable onLie) {
    store(batch, bytes, List.of(), onLie, () -> {});
  }

  /** If one of the {@code lower} batches is false, that shows once it is the first. */
  private void store(
      Batch batch, Supplier<byte[]> bytes, List<Bytes> lower, Runnable onLie, Runnable onTrue) {
    isBusy = true;
    Peers asked = peers;
    long begunMicros = loop.nowMicros();
    loop.work(
        Loop.Worker.BULK,
        () ->
            CheckedBatch.of(bytes.get(), batch.top(), batch.wanted(), asked.committee())
                .map(it -> it.with(lower, asked.committee())),
        whileAmong(
            asked,
            (Optional<CheckedBatch> checked) -> {
              if (checked.isEmpty() || !isAsPromised(batch, checked.get().records())) {
                isBusy = false;
                onLie.run();
                return;
              }
              onTrue.run();
              List<CutRecord> records = checked.get().records();
              if (!records.isEmpty() && !batch.isProbe()) {
                prefetchUnder(records.getLast().height(), checked.get().bytesPerHeight());
              }
              metrics.count(Count.HEIGHTS_BACKFILLED, records.size());
              history.fill(records, () -> onStored(loop.nowMicros() - begunMicros));
            }));
  }

  private <T> Consumer<T> whileAmong(Peers asked, Consumer<T> onAnswer) {
    return answer -> {
      if (asked.equals(peers)) {
        onAnswer.accept(answer);
      } else {
        resume();
      }
    };
  }

  private boolean isAsPromised(Batch batch, List<CutRecord> records) {
    return switch (batch.aim()) {
      case TOP -> !records.isEmpty();
      case LEAD ->
          !records.isEmpty() && history.isWantedUnder(batch.top(), records.getFirst().height());
      case GUESS, OWED, PROBE -> true;
    };
  }

  private void prefetchUnder(long height, int bytesPerHeight) {
    boolean mayHurry = owed.isPresent() || (mayAsk && !isPressed);
    if (mayHurry && testator < 0 && timeoutMicros == TIMEOUT_MICROS) {
      history
          .coverage()
          .gapAt(height - 1)
          .ifPresent(gap -> prefetch.plan(new Gap(gap.fromHeight(), height - 1), bytesPerHeight));
    }
  }

  private void onStored(long tookMicros) {
    restUntilMicros = loop.nowMicros() + PRESSED_REST_TIMES * tookMicros;
    resume();
  }

  private void resume() {
    isBusy = false;
    askIfIdle();
  }

  private void onFalse(int server, Batch batch, byte[] content) {
    if (!peers.disowns(server, content)) {
      onLie(server, batch);
    }
  }

  private void onLie(int server, Batch batch) {
    LOG.log(WARNING, peers.nameOf(server) + " served history that does not match its checkpoints");
    metrics.count(Count.BAD_SERVERS);
    note(batch, denials -> denials.onFailure(server));
    fetcher.rest(server, LIAR_REST_MICROS);
    prefetch.rest(server, LIAR_REST_MICROS);
  }

  private final class Requests implements Fetcher.Kind<Batch> {
    @Override
    public List<Integer> servers(Batch batch, int attempt) {
      List<Integer> linked = peers.linked();
      if (batch.aim() == Aim.LEAD) {
        return List.of(leadServer);
      }
      if (batch.aim() == Aim.OWED) {
        return linked;
      }
      if (!batch.isProbe()) {
        return denialsOf(batch.top()).unasked(linked);
      }
      return linked.isEmpty() ? linked : List.of(anyOf(linked));
    }

    @Override
    public long timeoutMicros(Batch batch, int attempt) {
      if (batch.aim() == Aim.LEAD && patience.needsAll(batch.top())) {
        return TIMEOUT_MICROS_MAX;
      }
      int stretch = batch.isProbe() ? 1 : denialsOf(batch.top()).stretch();
      return Math.clamp(stretch * TIMEOUT_MICROS, timeoutMicros, TIMEOUT_MICROS_MAX);
    }

    @Override
    public void ask(int server, List<Batch> one) {
      received = new Encoder();
      askedMicros = loop.nowMicros();
      peers.send(server, new Message.HistoryRequest(one.getFirst().top(), 0));
    }

    @Override
    public void onSilence(int server, Batch batch) {
      // So many cannot all be liars, so our links may be slow.
      if (++silencesInARow > peers.census().faultsMax()) {
        silencesInARow = 0;
        timeoutMicros = Math.min(TIMEOUT_MICROS_MAX, 2 * timeoutMicros);
      }
      note(batch, denials -> denials.onFailure(server));
    }
  }
}
