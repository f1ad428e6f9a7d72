package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.machine.Accepted;
import tollgate.machine.KeptId;
import tollgate.machine.Machine;
import tollgate.machine.Outcome;
import tollgate.machine.Progress;
import tollgate.machine.WayOut;
import tollgate.machine.edition.Gate;
import tollgate.merge.Merge;
import tollgate.merge.MergeOrder;
import tollgate.merge.Ruling;
import tollgate.protocol.Call;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.runtime.Services;

/** One cut on its way through the ledger. */
final class CutRun {
  /** A kept id can be found only by its window, which a call that pins it does not know. */
  private static final Gate SHELVES_PUBLISHERS = Gate.since(5);

  private static final Gate RATIONS_DELAYED_IMPORTS = Gate.since(5);

  /**
   * To wait for room, or for an import, costs nothing and may never end. So that strangers cannot
   * hold the lanes back with it, one that has found no place among the delayed for so long is
   * refused, but only while the queue is long.
   */
  private static final long BLOCKED_MS_MAX = 30_000;

  private final Books books;
  private final boolean isQueueLong;
  private final CheckedCut cut;
  private final long previousTimeMs;
  private final Workers workers;
  private final Pricing pricing;
  private final DirectCalls direct;
  private final Reservations room;
  private final Receipts writer;
  private final Deadlines deadlines;

  private final List<Dropped> dropped = new ArrayList<>();
  private final Map<Hash, Candidate> started;
  private final Map<Hash, Post.Mail> posted = new HashMap<>();
  private final Set<Hash> putOff = new HashSet<>();

  /** Those of refusals, and of what is queued. */
  private final List<Receipt> notRun = new ArrayList<>();

  /** The ids of those that took a deposit, which the machine reports too. */
  private final Set<Hash> keptUnrun = new HashSet<>();

  /** Those that no run keeps: of refusals, of what is queued and of direct calls. */
  private final List<KeptId> idsToKeep = new ArrayList<>();

  CutRun(Books books, long previousTimeMs, CheckedCut cut, Workers workers) {
    int entries = Math.min(cut.entryCount(), books.rules().cutSize().deploymentsMax());
    this.books = books;
    this.cut = cut;
    this.isQueueLong =
        books.queuedBytes().values().stream().mapToLong(it -> it).sum()
            > books.limits().waiting().longQueueBytes();
    this.previousTimeMs = previousTimeMs;
    this.workers = workers;
    this.pricing = new Pricing(books, workers, entries, cut.timeMs());
    this.direct = new DirectCalls(books, pricing, cut.height(), cut.timeMs());
    this.room = new Reservations(books, pricing, direct, Candidate::id, cut.height(), cut.timeMs());
    this.writer = new Receipts(cut.height(), cut.timeMs(), direct, books.rules().edition());
    this.deadlines = new Deadlines(books, pricing.imports());
    this.started = HashMap.newHashMap(entries);
  }

  RunCut run() {
    books.judged().beginCut(cut.timeMs());
    books.machine().beginCut();
    if (books.has(RATIONS_DELAYED_IMPORTS)) {
      books.delayed().rationImports(cut.height(), pricing.imports(), books.limits().waiting());
    }
    List<Candidate> delayed = books.delayed().candidatesAt(cut.height(), pricing);
    QueueTurn turn = new QueueTurn(books, cut, pricing);
    delayed.addAll(turn.candidates());
    Signers signers = new Signers(books, cut.timeMs());
    delayed.removeIf(waiting -> dismissIfRevoked(waiting, signers));
    Entries entries = new Entries(books, cut, pricing, signers, turn.weight());
    List<Candidate> fair =
        Intake.lightPayersFirst(
            MergeOrder.of(delayed, entries.candidates(workers, dropped), cut.height()),
            delayed.size(),
            books.limits().size());
    List<Candidate> order =
        Intake.heavyCallsLast(fair, delayed.size(), cut.height(), books.limits().size());
    AssetDraws draws = new AssetDraws(books.services().assets(), order);
    Allowances allowances = new Allowances(signers, order, cut.timeMs());
    CutStanding standing = new CutStanding(books, pricing, draws, allowances, room, cut.timeMs());
    List<Ruling> rulings =
        allowances.explained(draws.explained(Merge.judge(order, cut.timeMs(), standing)));
    Outcome outcome = run(order, rulings, standing, entries.surplus());
    direct.wakeEstates(outcome.progress(), workers);

    List<Receipt> receipts = receipts(direct.progressWith(outcome.progress()));
    writeDown(receipts, outcome.changes());
    return new RunCut(
        books.store(),
        workers,
        cut,
        receipts,
        dropped,
        outcome.pairings(),
        totalsWith(outcome.totals()),
        hasCarriedWork(),
        outcome.ticks(),
        new QueueLoad(books.queuedBytes(), putOff));
  }

  /** One that waits loses its place with its keys. It gets a receipt only if it has had a first. */
  private boolean dismissIfRevoked(Candidate waiting, Signers signers) {
    Optional<String> lack = signers.lackIn(waiting.call().intent(), waiting.call().parties());
    if (lack.isPresent() && waiting.waited().isQueued()) {
      markJudged(waiting);
      notRun.add(writer.refused(waiting, Signers.refusalFor(lack.get())));
    } else if (lack.isPresent()) {
      books.delayed().remove(waiting.id());
    }
    return lack.isPresent();
  }

  /**
   * A ruling rests only on those before it, so the cut can end anywhere in the order. It ends where
   * there is no time for the next deployment. The rest are crowded out, but for direct calls: those
   * run first, and stay accepted if the machine stops short of them, since that only leaves more in
   * their purses. So does a direct call that was put off.
   */
  private Outcome run(
      List<Candidate> order,
      List<Ruling> rulings,
      CutStanding standing,
      List<Entries.Surplus> surplus) {
    int accepted = 0;
    int end = 0;
    int refusedMax = books.rules().cutSize().deploymentsMax();
    for (int refused = 0; end < order.size() && refused < refusedMax; end++) {
      refused += rulings.get(end) instanceof Ruling.Refuse ? 1 : 0;
      accepted += rulings.get(end) == Ruling.Plain.ACCEPT ? 1 : 0;
    }
    long priorTicks = Intake.ticksOf(order, accepted);
    end = direct.run(order, rulings.subList(0, end), priorTicks, cut.timeMs() - previousTimeMs);
    direct.store(workers);
    List<Ruling> kept = new ArrayList<>(rulings);
    WayOut wayOut = room.confirm(order, kept.subList(0, end));
    List<Accepted> plain = new ArrayList<>(accepted);
    for (Post.Mail mail : direct.mail()) {
      plain.add(mail.deployment());
      posted.put(mail.deployment().id(), mail);
    }
    int[] positions = new int[plain.size() + accepted + 1];
    for (int position = 0; position < end; position++) {
      Candidate candidate = order.get(position);
      if (rulings.get(position) == Ruling.Plain.ACCEPT && !runsEarly(candidate)) {
        positions[plain.size()] = position;
        if (deadlines.haveComeFor(candidate, cut.timeMs())) {
          direct.backdate(candidate.id(), candidate.waited().sinceMs());
        }
        plain.add(candidate.accepted(candidate.id(), pricing.imports()));
      }
    }
    positions[plain.size()] = end;
    Machine.OpenCut open =
        books
            .machine()
            .open(
                cut.height(),
                cut.timeMs(),
                wayOut,
                plain,
                priorTicks + direct.ticks() + room.ticks(),
                direct.purses(),
                workers);
    int judged = positions[open.started()];
    for (int position = 0; position < order.size(); position++) {
      boolean hasRun =
          position < end
              && kept.get(position) == Ruling.Plain.ACCEPT
              && runsEarly(order.get(position));
      boolean isCopy =
          rulings.get(position) == Ruling.Plain.DUPLICATE && books.has(FinalQueue.BINDS);
      if (direct.wasPutOff(position) || (position >= judged && !hasRun && !isCopy)) {
        kept.set(position, Ruling.Plain.CROWDED_OUT);
      }
    }
    Remainders remainders = new Remainders(order, kept, pricing.balances());
    for (int position = 0; position < order.size(); position++) {
      Candidate candidate = order.get(position);
      Ruling ruling = kept.get(position);
      CutStanding.Lack lack = standing.lackFor(candidate);
      // The delayed hold no deadline, so one that only awaits its turn is queued instead.
      boolean awaitsTurn = ruling == Ruling.Plain.DELAY && isBrief(lack);
      if ((ruling == Ruling.Plain.CROWDED_OUT || awaitsTurn) && books.has(FinalQueue.BINDS)) {
        keepWaiting(candidate, rulings.get(position), lack, remainders);
      } else if (candidate.origin() != null || ruling != Ruling.Plain.CROWDED_OUT) {
        enact(ruling, candidate, position, remainders);
      }
      if (ruling == Ruling.Plain.DELAY
          && lack == CutStanding.Lack.ROOM
          && books.has(FinalQueue.BINDS)) {
        bindDelayed(candidate, remainders);
      }
    }
    surplus.forEach(it -> queueIfNew(it.call(), it.origin(), remainders));
    return open.close(idsToKeep);
  }

  /** For one that the cut had no time for, or that found no place among the delayed. */
  private void keepWaiting(
      Candidate candidate, Ruling ofMerge, CutStanding.@Nullable Lack lack, Remainders remainders) {
    boolean isBlocked =
        (ofMerge == Ruling.Plain.CROWDED_OUT || ofMerge == Ruling.Plain.DELAY) && !isBrief(lack);
    Candidate.Origin origin = candidate.origin();
    if (origin != null) {
      queue(candidate.call(), origin, isBlocked, remainders);
    } else if (!books.queue().contains(candidate.id())) {
      if (ofMerge == Ruling.Plain.ACCEPT || lack != null) {
        bindDelayed(candidate, remainders);
      }
    } else if (isBlocked && ofMerge == Ruling.Plain.CROWDED_OUT) {
      if (isQueueLong && cut.timeMs() - candidate.waited().sinceMs() >= BLOCKED_MS_MAX) {
        refuse(candidate, new Refusal.QueueFull(candidate.call().payer()), remainders);
      } else {
        books.queue().moveToBack(candidate.call(), /* isBlocked= */ true);
      }
    } else if (lack == CutStanding.Lack.TURN) {
      books.queue().moveToBack(candidate.call(), /* isBlocked= */ false);
    }
  }

  private static boolean isBrief(CutStanding.@Nullable Lack lack) {
    return lack == CutStanding.Lack.TIME || lack == CutStanding.Lack.TURN;
  }

  private void queueIfNew(Call call, Candidate.Origin origin, Remainders remainders) {
    Hash id = call.id();
    if (started.containsKey(id)
        || keptUnrun.contains(id)
        || books.isDelayed(id)
        || books.isJudged(id, call.intent().window())) {
      drop(origin, Dropped.Reason.DUPLICATE);
    } else {
      queue(call, origin, /* isBlocked= */ false, remainders);
    }
  }

  private void queue(Call call, Candidate.Origin origin, boolean isBlocked, Remainders remainders) {
    if (call.untilMs() < cut.timeMs()) {
      drop(origin, Dropped.Reason.STALE);
    } else if (!bind(call, remainders)) {
      drop(origin, Dropped.Reason.UNFUNDED);
    } else {
      books.programs().noteUse(call.program(), cut.timeMs());
      books
          .queue()
          .add(
              call,
              deadlines.reachedBy(call),
              new FinalQueue.Arrival(origin.lane(), cut.height(), cut.timeMs(), notRun.size()),
              isBlocked);
      if (!isBlocked) {
        putOff.add(call.id());
      }
    }
  }

  private void bindDelayed(Candidate candidate, Remainders remainders) {
    if (!candidate.waited().isQueued() && bind(candidate.call(), remainders)) {
      books.delayed().onQueued(candidate.id());
    }
  }

  /** Marks a call as judged and gives it a first receipt, unless its id cannot be paid for. */
  private boolean bind(Call call, Remainders remainders) {
    KeptId kept = pricing.keptIdOf(call);
    if (!keepUnrun(call, kept, remainders)) {
      return false;
    }
    if (kept == null) {
      books.judged().add(call.id(), call.untilMs());
    }
    notRun.add(writer.queued(call, kept));
    return true;
  }

  /** No id is kept for long for nothing. Returns whether its payer can put up what that takes. */
  private boolean keepUnrun(Call call, @Nullable KeptId kept, Remainders remainders) {
    if (kept == null) {
      return true;
    }
    if (!call.intent().letsPayerPutUp(kept.tokens())
        || !remainders.take(kept.payer(), kept.tokens())) {
      return false;
    }
    keptUnrun.add(kept.id());
    idsToKeep.add(kept);
    return true;
  }

  private void drop(Candidate.Origin origin, Dropped.Reason reason) {
    dropped.add(new Dropped(origin.lane(), origin.entry(), reason));
  }

  private boolean runsEarly(Candidate candidate) {
    return candidate.call().isDirect() || room.isWayOut(candidate);
  }

  private boolean hasCarriedWork() {
    return books.machine().carried() > 0
        || books.queue().size() > 0
        || books.machine().nextTimerMs().orElse(Long.MAX_VALUE) < cut.timeMs()
        || books.services().nextDueMs().orElse(Long.MAX_VALUE) <= cut.timeMs();
  }

  private void enact(Ruling ruling, Candidate candidate, int position, Remainders remainders) {
    Candidate.Origin origin = candidate.origin();
    if (ruling != Ruling.Plain.DUPLICATE && ruling != Ruling.Plain.CROWDED_OUT) {
      books.programs().noteUse(candidate.call().program(), cut.timeMs());
    }
    if (ruling instanceof Ruling.Refuse refuse) {
      refuse(candidate, refuse.refusal(), remainders);
      return;
    }
    switch ((Ruling.Plain) ruling) {
      case ACCEPT -> accept(candidate);
      case DELAY -> {
        boolean leavesQueue = books.queue().contains(candidate.id());
        if (leavesQueue) {
          books.queue().remove(candidate.id());
        }
        if (origin != null || leavesQueue) {
          boolean isRationed =
              books.has(ImportAllowance.RATIONS_LOOK_UPS)
                  && pricing.imports().isMissingFor(candidate.id());
          books.delayed().add(candidate, cut.height(), position, isRationed);
        } else if (pricing.imports().mayLoadFor(candidate.id())
            && !pricing.imports().isMissingFor(candidate.id())) {
          books.delayed().onImportsFound(candidate.id());
        }
      }
      case CROWDED_OUT -> {
        Objects.requireNonNull(origin, "one that waits already keeps its place");
        drop(origin, Dropped.Reason.CROWDED_OUT);
      }
      case DUPLICATE -> {
        Objects.requireNonNull(origin, "a delayed id is not judged, and comes first");
        drop(origin, Dropped.Reason.DUPLICATE);
      }
    }
  }

  private void accept(Candidate candidate) {
    markJudged(candidate);
    started.put(candidate.id(), candidate);
    KeptId kept = candidate.deposit().keptId();
    if (kept != null && candidate.call().isDirect()) {
      idsToKeep.add(kept);
    }
  }

  /** If its id cannot be paid for, it is not judged. */
  private void refuse(Candidate candidate, Refusal refusal, Remainders remainders) {
    Candidate.Origin origin = candidate.origin();
    if (keepUnrun(candidate.call(), candidate.deposit().keptId(), remainders)) {
      markJudged(candidate);
      notRun.add(writer.refused(candidate, refusal));
    } else if (origin == null) {
      books.delayed().remove(candidate.id());
    } else {
      drop(origin, Dropped.Reason.UNFUNDED);
    }
  }

  private void markJudged(Candidate candidate) {
    if (candidate.deposit().keptId() == null && !candidate.waited().isQueued()) {
      books.judged().add(candidate.id(), candidate.untilMs());
    } else if (books.has(SHELVES_PUBLISHERS) && candidate.call().publishes()) {
      books.judged().add(candidate.id(), cut.timeMs() + Window.BRIEF_MS_MAX);
    }
    if (books.queue().contains(candidate.id())) {
      books.queue().remove(candidate.id());
    } else if (candidate.origin() == null) {
      books.delayed().remove(candidate.id());
    }
  }

  private List<Receipt> receipts(List<Progress> reported) {
    @Nullable Receipt[] earlier = new Receipt[reported.size()];
    Arrays.setAll(earlier, i -> soFar(reported.get(i)));
    Receipt[] drafts = new Receipt[reported.size()];
    workers.forEachSmall(
        drafts.length,
        i ->
            drafts[i] =
                Receipts.itemised(receipt(reported.get(i), earlier[i]), reported.get(i), books));
    List<Receipt> receipts = new ArrayList<>(drafts.length + notRun.size());
    int unreported = started.size() + posted.size();
    for (int i = 0; i < drafts.length; i++) {
      Receipt receipt = drafts[i];
      Receipt before = earlier[i];
      if (keptUnrun.contains(receipt.id())) {
        continue;
      }
      unreported -= receipt.status() != Receipt.Status.FOLLOW_UP && before == null ? 1 : 0;
      if (receipt.status().isFinal() && before != null) {
        books.carried().end(before);
      }
      boolean goesOn = receipt.status() == Receipt.Status.RUNNING;
      receipts.add(goesOn ? books.carried().carry(receipt) : receipt);
    }
    Invariant.check(unreported == 0, "every accepted deployment is reported");
    receipts.addAll(notRun);
    return receipts;
  }

  /** What earlier cuts kept of a run, if this is neither its first cut nor a follow-up. */
  private @Nullable Receipt soFar(Progress progress) {
    return progress.phase() == Progress.Phase.LATER
            || started.containsKey(progress.deployment())
            || posted.containsKey(progress.deployment())
        ? null
        : books.carried().soFar(progress.deployment());
  }

  /** It changes nothing, so any thread may ask. */
  private Receipt receipt(Progress progress, @Nullable Receipt soFar) {
    if (soFar != null) {
      return writer.continued(soFar, progress);
    }
    if (progress.phase() == Progress.Phase.LATER) {
      return writer.followUp(progress);
    }
    Candidate candidate = started.get(progress.deployment());
    return candidate != null
        ? writer.started(candidate, progress)
        : writer.started(Objects.requireNonNull(posted.get(progress.deployment())), progress);
  }

  /** Balances change by what the receipts say and nothing else, so the two cannot disagree. */
  private void writeDown(List<Receipt> receipts, List<Outcome.Change> changes) {
    pricing.balances().move(receipts);
    Books.machineRecords(books.store()).write(changes, workers);
    books.judged().endCut(cut.height());
    books.programs().prune(cut.timeMs());
  }

  private RunCut.Totals totalsWith(Outcome.Totals machine) {
    Services.Totals services = books.services().totals();
    return new RunCut.Totals(
        books.store().purseTotal(),
        machine.held() + services.held(),
        machine.spent() + services.spent(),
        machine.reductions() + services.reductions());
  }
}
