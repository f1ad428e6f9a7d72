package tollgate.state;

import static tollgate.merge.Ruling.Plain.ACCEPT;
import static tollgate.merge.Ruling.Plain.DELAY;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Prefetch;
import tollgate.kernel.ChannelType;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Header;
import tollgate.kernel.Shape;
import tollgate.kernel.service.Direct;
import tollgate.machine.Clock;
import tollgate.machine.Publication;
import tollgate.machine.Ways;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Reserves;
import tollgate.merge.LedgerView;
import tollgate.merge.Ruling;
import tollgate.protocol.Import;
import tollgate.protocol.Refusal;
import tollgate.runtime.Deployed;
import tollgate.runtime.Services;

/** Answers one merge's questions from the state before its cut, and from programs' headers. */
final class CutStanding implements LedgerView<Candidate> {
  /** How long a deployment waits for one that it pins. */
  static final long IMPORT_WAIT_MS_MAX = 30_000;

  private static final long FOLLOW_MS_MAX = 10_000;

  private static final Gate BOUNDS_WHOLE_QUEUE = Gate.since(6);

  /** A plain caller's bytes must show that a name's code can be replaced. A service's cannot. */
  private static final Gate CHECKS_UPGRADABLE_MARK = Gate.since(7);

  /** Signers and readers see a standard call's arguments by name, but they pass by place. */
  private static final Gate CHECKS_CALLS_NAMES = Gate.since(8);

  private final Books books;
  private final Pricing pricing;
  private final AssetDraws draws;
  private final Allowances allowances;
  private final long timeMs;
  private final OpenNames openNames;
  private final Deadlines deadlines;
  private final ReservedRoom reserved;
  private final Map<Hash, Reason> reasons = new HashMap<>();
  private final Reservations room;
  private final BareIds bareIds;
  private final Earmarks earmarks;

  /** Absent before rules 9, and in a dry run. */
  private final @Nullable Lineup lineup;

  /** The accepted calls to a service whose end has come, unless something before them moves it. */
  private final Set<Hash> pastAnEnd = new HashSet<>();

  private int vacancies;
  private boolean heedsQueue = true;

  CutStanding(
      Books books,
      Pricing pricing,
      AssetDraws draws,
      Allowances allowances,
      Reservations room,
      BareIds bareIds,
      @Nullable Lineup lineup,
      long timeMs) {
    this.bareIds = bareIds;
    this.earmarks = new Earmarks(books.queue(), this::balanceOf);
    this.lineup = lineup;
    this.allowances = allowances;
    this.room = room;
    this.draws = draws;
    this.pricing = pricing;
    this.books = books;
    this.timeMs = timeMs;
    this.openNames = new OpenNames(books);
    this.deadlines = new Deadlines(books, pricing.imports());
    this.reserved = new ReservedRoom(books, pricing);
    this.vacancies = books.machine().vacancies();
  }

  /** For a dry run, which cannot wait for anything in the queue to run first. */
  CutStanding ignoringQueue() {
    heedsQueue = false;
    return this;
  }

  Earmarks earmarks() {
    return earmarks;
  }

  @Override
  public boolean isJudged(Candidate candidate) {
    return !candidate.waited().isQueued() && books.isJudged(candidate.call());
  }

  @Override
  public void prefetchJudged(Candidate candidate, Prefetch prefetch) {
    books.judged().prefetch(candidate.id(), candidate.untilMs(), prefetch);
  }

  @Override
  public long[] balances(List<Hash> purses) {
    return allowances.correct(purses, draws.balances(purses, pricing.balances()));
  }

  /** Of a purse, an account or an allowance that some candidate draws on, before the cut. */
  long balanceOf(Hash purse) {
    return draws.has(purse) || allowances.has(purse)
        ? balances(List.of(purse))[0]
        : pricing.balances().balance(purse);
  }

  @Override
  public long reservedByRunning(Hash purse) {
    return draws.has(purse) || allowances.has(purse) ? 0 : books.machine().heldByRunning(purse);
  }

  @Override
  public Ruling examine(Candidate candidate) {
    bareIds.meet(candidate);
    Refusal twin = bareIds.refusalOf(candidate);
    if (twin != null) {
      return refuse(twin);
    }
    if (bareIds.followsATwin(candidate.call())) {
      return delayFor(Reason.SENDER, candidate);
    }
    if (lineup != null && lineup.awaitsKeys(candidate)) {
      return delayFor(Reason.TURN, candidate);
    }
    Refusal tooDear = candidate.refusalByCeiling(books.machine().tariff());
    if (tooDear != null) {
      return refuse(tooDear);
    }
    Refusal beyondKey = allowances.refusalOf(candidate);
    if (beyondKey != null) {
      return refuse(beyondKey);
    }
    // Behind its issuer's calls, only its turn can tell.
    Refusal frozen =
        lineup != null && lineup.followsAnIssuer(candidate) ? null : draws.refusalOf(candidate);
    if (frozen != null) {
      return refuse(frozen);
    }
    if (mayYetBeFunded(candidate)
        && (Earmarks.spare(candidate.call())
            ? earmarks.mustWait(candidate)
            : earmarks.isOverdrawn(candidate))) {
      return awaitFunds(candidate);
    }
    if (lineup != null && earmarks.standInTheWayOf(candidate)) {
      if (earmarks.isOverdrawn(candidate)) {
        return delayFor(Reason.SENDER, candidate);
      }
      earmarks.onWaiting(candidate);
      return delayFor(Reason.FUNDS, candidate);
    }
    if (!pricing.imports().mayLoadFor(candidate.id())) {
      return delayFor(Reason.LOOK_UP, candidate);
    }

    for (int i = 0; i < candidate.imports().size(); i++) {
      Ruling ruling = examineImport(i, candidate);
      if (ruling != ACCEPT) {
        return ruling;
      }
    }
    if (lineup != null ? lineup.isBehind(candidate) : heedsQueue && deadlines.mustWait(candidate)) {
      return delayFor(Reason.TURN, candidate);
    }
    Ruling typed = openNames.examine(candidate);
    if (typed != ACCEPT) {
      return typed == DELAY ? delayFor(Reason.TIME, candidate) : typed;
    }
    Refusal late =
        books.has(Ways.ARE_KNOWN)
            ? LateCalls.refusalOf(
                candidate, pricing.imports(), Ways.Limit.of(books.rules().edition()))
            : null;
    if (late != null) {
      return refuse(late);
    }
    Refusal full = pricing.refusalOf(candidate);
    if (full != null) {
      return refuse(full);
    }
    if (candidate.call().isDirect()) {
      boolean mustWait =
          lineup != null
              && (lineup.isBehindATrial(candidate)
                  || (vacancies == 0 && lineup.linesOf(candidate).contains(Services.PLAIN_LINE)));
      return mustWait ? delayFor(Reason.TIME, candidate) : ACCEPT;
    }
    Hash payer = candidate.call().payer();
    boolean isBehind = books.machine().isBehind(payer);
    if (isBehind && (lineup == null || books.machine().isBehindItsLongRuns(payer))) {
      return delayFor(Reason.ROOM, candidate);
    }
    // One that stands in line would hold all others up behind its payer's runs.
    if (vacancies == 0 || (isBehind && candidate.isIsolated())) {
      return delayFor(Reason.TIME, candidate);
    }
    if (books.has(Reserves.ARE_KEPT)) {
      return room.examine(
          candidate, lineup, reason -> delayFor(lineup == null ? Reason.ROOM : reason, candidate));
    }
    return reserved.leavesEnoughFor(candidate) ? ACCEPT : delayFor(Reason.ROOM, candidate);
  }

  /** Why one was told to wait. */
  Reason reasonOf(Candidate candidate) {
    return reasons.getOrDefault(candidate.id(), Reason.SENDER);
  }

  private Ruling delayFor(Reason reason, Candidate candidate) {
    reasons.put(candidate.id(), reason);
    if (lineup == null || !reason.keepsPlace()) {
      return DELAY;
    }
    if (!lineup.isPlaced(candidate) && earmarks.isOverdrawn(candidate)) {
      // The merge otherwise rules on its funds, as it would with no queue.
      return mayYetBeFunded(candidate) ? awaitFunds(candidate) : delayFor(Reason.SENDER, candidate);
    }
    earmarks.onWaiting(candidate);
    lineup.onStopped(candidate);
    return Ruling.Plain.CROWDED_OUT;
  }

  /** No one knows what a queued deployment will pay, or to whom. But none adds to an allowance. */
  private boolean mayYetBeFunded(Candidate candidate) {
    return lineup != null && lineup.followsAny(candidate) && allowances.cover(candidate);
  }

  /** Not among the delayed, where the merge would refuse it. */
  private Ruling awaitFunds(Candidate overdrawn) {
    boolean keepsPlace = Earmarks.spare(overdrawn.call());
    reasons.put(overdrawn.id(), keepsPlace ? Reason.TURN : Reason.FUNDS);
    if (keepsPlace) {
      Objects.requireNonNull(lineup).onStopped(overdrawn);
    }
    return Ruling.Plain.CROWDED_OUT;
  }

  /**
   * The refusal of an accepted direct call whose import has ended before its time. Ask once all
   * before it in its lines has run, since the merge could not know what that does to the end.
   */
  @Nullable Refusal refusalByEnd(Candidate candidate) {
    if (lineup == null || (books.queue().size() == 0 && !pastAnEnd.contains(candidate.id()))) {
      return null;
    }
    for (int i = 0; i < candidate.imports().size(); i++) {
      if (!header(candidate).imports().get(i).isSentOn()
          && books
                  .services()
                  .find(candidate.imports().get(i).pin())
                  .map(Deployed::endPlaceMs)
                  .orElse(0L)
              <= lineup.timeOf(candidate)) {
        return new Refusal.ImportRetired(importOf(candidate, i));
      }
    }
    return null;
  }

  private boolean hasEndedFor(Candidate importer, Deployed service) {
    long heldMs = books.queue().heldSinceMs(service.id());
    if (lineup == null) {
      long sinceMs = importer.waited().sinceMs();
      return (heldMs <= sinceMs ? sinceMs : timeMs) >= service.endMs();
    }
    if (lineup.timeOf(importer) < service.endPlaceMs()) {
      return false;
    }
    pastAnEnd.add(importer.id());
    // Until the end has run, the timer of any service that imports it may yet move that.
    return heldMs >= service.endMs() && service.isWindingUp();
  }

  /** Whether it keeps its place behind a publisher that an earlier cut queued. */
  private boolean follows(Hash pin, Candidate importer) {
    FinalQueue.Place publisher = books.queue().placeOf(pin);
    // Each such step takes a cut, so a chain of them must not hold others' lines up for long.
    return lineup != null
        && publisher != null
        && publisher.isKept()
        && publisher.arrival().timeMs() < lineup.timeOf(importer)
        && (lineup.isBehind(importer)
            || lineup.linesOf(importer).equals(List.of(pin))
            || timeMs - lineup.timeOf(importer) < FOLLOW_MS_MAX);
  }

  @Override
  public CutLimits.Waiting limits() {
    return books.limits().waiting();
  }

  @Override
  public boolean boundsWholeQueue() {
    return books.has(BOUNDS_WHOLE_QUEUE);
  }

  @Override
  public void onAccepted(Candidate candidate) {
    vacancies -= candidate.call().isDirect() ? 0 : 1;
    openNames.onAccepted(candidate);
    reserved.onAccepted(candidate);
    room.onAccepted(candidate);
    bareIds.onAccepted(candidate.call());
    if (lineup != null) {
      earmarks.onAccepted(candidate);
      lineup.onAccepted(candidate, room.isWayOut(candidate));
    }
  }

  private Ruling examineImport(int index, Candidate importer) {
    Wanted wanted = importer.imports().get(index);
    Direct direct =
        header(importer).imports().get(index).isSentOn()
            ? null
            : importer.call().program().program().direct();
    boolean isPlain = direct == null && pricing.imports().published(wanted.key()) != null;
    Deployed service = isPlain ? null : pricing.imports().service(wanted.key());
    if (service != null && service.id().equals(wanted.pin())) {
      if (hasEndedFor(importer, service)) {
        return refuse(new Refusal.ImportRetired(importOf(importer, index)));
      }
      return acceptIf(
          direct != null
              && service.service().allows(direct.imports().get(index))
              && (!isStandardCall(importer, index)
                  || service.service().hasNamesOf(direct.imports().get(index))),
          importer,
          index);
    }
    Publication found = pricing.imports().published(wanted.key());
    if (found != null && found.deployment().equals(wanted.pin())) {
      ChannelType assumed = header(importer).imports().get(index).type();
      boolean hidesMark =
          found.type().isUpgradable()
              && !assumed.isUpgradable()
              && !importer.call().isDirect()
              && books.has(CHECKS_UPGRADABLE_MARK);
      return acceptIf(
          direct == null && !hidesMark && allowsSends(found.type(), assumed), importer, index);
    }
    if (follows(wanted.pin(), importer)) {
      return delayFor(Reason.TURN, importer);
    }
    // To wait is free, and takes the places of the account that a limited key signs for.
    if (importer.call().intent().isLimited()) {
      Import absent = importOf(importer, index);
      return refuse(
          hasEnded(wanted.pin()) && !(books.has(Clock.KEEPS_ORDER) && books.isQueued(wanted.pin()))
              ? new Refusal.ImportRetired(absent)
              : new Refusal.ImportMissing(absent));
    }
    if (books.isQueued(wanted.pin())) {
      return heedsQueue
          ? delayFor(Reason.PUBLISHER, importer)
          : refuse(new Refusal.ImportMissing(importOf(importer, index)));
    }
    // This looks on every shelf of ids, so one that keeps waiting asks after 1, 2, 4, 8... cuts.
    if (Long.bitCount(importer.cutsWaited()) <= 1 && hasEnded(wanted.pin())) {
      return refuse(new Refusal.ImportRetired(importOf(importer, index)));
    }
    pricing.imports().onMissingFor(importer.id());
    return timeMs - importer.waited().sinceMs() < IMPORT_WAIT_MS_MAX
        ? delayFor(lineup == null ? Reason.SENDER : Reason.PUBLISHER, importer)
        : refuse(new Refusal.ImportMissing(importOf(importer, index)));
  }

  private boolean isStandardCall(Candidate importer, int index) {
    return books.has(CHECKS_CALLS_NAMES)
        && header(importer).imports().get(index).name().equals(Direct.CALLED)
        && importer.call().program().program().source().isEmpty();
  }

  private static Import importOf(Candidate importer, int index) {
    return importer.call().intent().imports().get(index);
  }

  private static Ruling acceptIf(boolean isAsAssumed, Candidate importer, int index) {
    return isAsAssumed
        ? ACCEPT
        : refuse(
            new Refusal.TypeConflict(
                "the name \"" + importOf(importer, index).name().label() + "\""));
  }

  private boolean hasEnded(Hash id) {
    return books.machine().hasRetired(id)
        || books.services().hasRetired(id)
        || (books.judged().contains(id) && !books.carried().contains(id));
  }

  private static boolean allowsSends(ChannelType actual, ChannelType assumed) {
    for (Shape shape : assumed.shapes()) {
      if (!actual.shape(shape.arity()).allowsSend(shape)) {
        return false;
      }
    }
    return true;
  }

  private static Header header(Candidate candidate) {
    return candidate.call().program().program().header();
  }

  private static Ruling refuse(Refusal refusal) {
    return new Ruling.Refuse(refusal);
  }
}
