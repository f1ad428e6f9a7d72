package tollgate.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.machine.Accepted;
import tollgate.machine.Machine;
import tollgate.machine.Outcome;
import tollgate.machine.WayOut;
import tollgate.machine.state.Cost;
import tollgate.merge.Ruling;
import tollgate.protocol.Refusal;
import tollgate.runtime.Services;

/**
 * Runs a merged cut in the order of the {@link Lineup}, and queues what it has no time for. A
 * ruling rests only on those before it, so any accepted one may be left to wait, with all that is
 * behind it in its lines: that only leaves more in the purses.
 */
final class RunInOrder {
  private final Merged merged;
  private final Books books;
  private final DirectCalls direct;
  private final Lineup lineup;
  private final Verdicts verdicts;
  private final Queueing queueing;
  private final List<Candidate> order;
  private final List<Ruling> rulings;

  /** By position, those that the merge accepted or refused and the cut has no time for. */
  private final BitSet left = new BitSet();

  RunInOrder(Merged merged, Lineup lineup, Verdicts verdicts, Queueing queueing) {
    this.queueing = queueing;
    this.merged = merged;
    this.books = merged.books();
    this.direct = merged.direct();
    this.lineup = lineup;
    this.verdicts = verdicts;
    this.order = merged.order();
    this.rulings = new ArrayList<>(merged.rulings());
  }

  Outcome run(Workers workers) {
    int end = merged.end();
    long priorTicks = merged.priorTicks(end);
    putOffShortfalls();
    BitSet accepted = new BitSet();
    for (int position = 0; position < order.size(); position++) {
      Ruling ruling = rulings.get(position);
      if (position >= end && (ruling == Ruling.Plain.ACCEPT || ruling instanceof Ruling.Refuse)) {
        leave(position);
      } else if (ruling == Ruling.Plain.ACCEPT) {
        accepted.set(position);
      }
      Candidate candidate = order.get(position);
      if (!lineup.isPlaced(candidate) || !(accepted.get(position) || keepsPlace(position))) {
        lineup.onGone(candidate);
      }
    }
    direct.begin(order.size(), priorTicks, merged.elapsedMs(), lineup);
    walk(walk(accepted, true), false).stream().forEach(this::leave);
    direct.store(workers);
    List<WayOut> waysOut = waysOut(priorTicks);
    List<Accepted> plain = plainInOrder();
    Machine.OpenCut open = merged.open(waysOut, plain, priorTicks, workers);
    leaveUnstarted(plain, open);
    enact();
    return open.close(verdicts.idsToKeep(), verdicts::wasOpen);
  }

  /** One that had waited for funds with no place, and now has them, may pay a later one. */
  private void putOffShortfalls() {
    long firstMs = Long.MAX_VALUE;
    for (int position = 0; books.queue().size() > 0 && position < order.size(); position++) {
      Candidate.Wait waited = order.get(position).waited();
      if (waited.isQueued() && rulings.get(position) == Ruling.Plain.ACCEPT) {
        firstMs = Math.min(firstMs, waited.sinceMs());
      }
    }
    for (int position = 0; firstMs < Long.MAX_VALUE && position < order.size(); position++) {
      if (rulings.get(position) instanceof Ruling.Refuse(Refusal why)
          && (why instanceof Refusal.ShortOfFunds || why instanceof Refusal.ShortOfAsset)
          && firstMs < order.get(position).waited().sinceMs()) {
        rulings.set(position, Ruling.Plain.CROWDED_OUT);
      }
    }
  }

  /**
   * Runs direct calls, and readies the way of plain ones. Returns those that it put off.
   *
   * @param isShared whether those that have waited get only half of the time
   */
  private BitSet walk(BitSet positions, boolean isShared) {
    BitSet putOff = new BitSet();
    Lineup.Stops stops = lineup.new Stops();
    Set<Hash> waitingPayers = new HashSet<>();
    Lookahead lookahead = new Lookahead();
    for (int at = positions.nextSetBit(0), read = 0; at >= 0; at = positions.nextSetBit(at + 1)) {
      if (at >= read) {
        read = Math.min(order.size(), at + Lookahead.BATCH);
        lookahead.starts(order, at, read);
      }
      Candidate candidate = order.get(at);
      boolean isHalved = isShared && candidate.origin() == null;
      boolean yields =
          candidate.ready() != null
              && !waitingPayers.isEmpty()
              && waitingPayers.contains(candidate.call().payer());
      if (yields || stops.holdsBack(candidate) || !advance(at, isHalved)) {
        stops.add(candidate);
        putOff.set(at);
        if (isShared && candidate.origin() == null && candidate.ready() != null) {
          waitingPayers.add(candidate.call().payer());
        }
      } else if (!merged.room().isWayOut(candidate)) {
        lineup.onGone(candidate);
      }
    }
    return putOff;
  }

  private boolean advance(int position, boolean isHalved) {
    Candidate candidate = order.get(position);
    long timeMs = lineup.timeOf(candidate);
    boolean isDirect = candidate.ready() != null;
    if (isDirect && !direct.hasTimeFor(candidate, isHalved)) {
      return false;
    }
    if (direct.hasTurnsLeft()
        && !candidate.isIsolated()
        && !direct.runTurnsBefore(lineup.linesOf(candidate), timeMs, isHalved)) {
      return false;
    }
    if (!isDirect) {
      // A way out runs before all else in the machine.
      boolean isNext = !merged.room().isWayOut(candidate) || direct.firstLetterMs() >= timeMs;
      if (isNext) {
        direct.makeWayFor(candidate, timeMs);
      }
      return isNext;
    }
    Refusal frozen = books.queue().size() > 0 ? direct.refusalByFreeze(candidate, timeMs) : null;
    Refusal refusal = frozen != null ? frozen : merged.standing().refusalByEnd(candidate);
    if (refusal != null) {
      rulings.set(position, new Ruling.Refuse(refusal));
    } else {
      direct.run(candidate, timeMs, books.queue().size() > 0 ? lineup.linesOf(candidate) : null);
    }
    return true;
  }

  /** Refuses the calls on trial that keep too much, and leaves those that it has no time to try. */
  private List<WayOut> waysOut(long priorTicks) {
    Map<Hash, Integer> positions = new LinkedHashMap<>();
    for (int position = 0; position < order.size(); position++) {
      if (rulings.get(position) == Ruling.Plain.ACCEPT
          && merged.room().isWayOut(order.get(position))) {
        positions.put(order.get(position).id(), position);
      }
    }
    if (positions.isEmpty()) {
      return List.of();
    }
    long fullTicks = books.rules().cutSize().fullTicks(books.keptBytes() > Cost.WARM_BYTES_MAX);
    Map<Hash, Ruling> refusals = new HashMap<>();
    List<WayOut> passed =
        merged
            .room()
            .tryAll(
                positions.values().stream().map(order::get).toList(),
                fullTicks - priorTicks - direct.ticks(),
                (failed, refusal) -> refusals.put(failed.id(), refusal));
    Set<Hash> passedIds = passed.stream().map(it -> it.call().id()).collect(Collectors.toSet());
    positions.forEach(
        (id, position) -> {
          if (refusals.containsKey(id) || passedIds.contains(id)) {
            rulings.set(position, refusals.getOrDefault(id, Ruling.Plain.ACCEPT));
            lineup.onGone(order.get(position));
          } else {
            leave(position);
          }
        });
    return passed;
  }

  /** Services' messages must all start, and so must the calls that were final before the last. */
  private List<Accepted> plainInOrder() {
    List<Accepted> sure = new ArrayList<>();
    long lastLetterMs = 0;
    for (Post.Mail mail : direct.mail()) {
      sure.add(verdicts.post(mail));
      lastLetterMs = Math.max(lastLetterMs, direct.timeOf(mail.deployment()));
    }
    List<Accepted> others = new ArrayList<>();
    for (int position = 0; position < order.size(); position++) {
      Candidate candidate = order.get(position);
      if (rulings.get(position) == Ruling.Plain.ACCEPT && !merged.runsEarly(candidate)) {
        boolean isSure = !candidate.isIsolated() && lineup.timeOf(candidate) < lastLetterMs;
        (isSure ? sure : others)
            .add(candidate.accepted(candidate.id(), merged.pricing().imports()));
      }
    }
    sure.sort(Comparator.comparingLong(direct::timeOf));
    direct.handOver(sure.size(), lineup.awaitedSinceMs(Services.PLAIN_LINE));
    sure.addAll(others);
    return sure;
  }

  private void leaveUnstarted(List<Accepted> plain, Machine.OpenCut open) {
    Set<Hash> unstarted = new HashSet<>();
    plain.subList(open.started(), plain.size()).forEach(it -> unstarted.add(it.id()));
    for (int position = 0; position < order.size(); position++) {
      Hash id = order.get(position).id();
      if (rulings.get(position) == Ruling.Plain.ACCEPT
          && (open.hasPassedOver(id) || (!unstarted.isEmpty() && unstarted.contains(id)))) {
        leave(position);
      }
    }
  }

  private void leave(int position) {
    left.set(position);
    rulings.set(position, Ruling.Plain.CROWDED_OUT);
  }

  private boolean keepsPlace(int position) {
    return rulings.get(position) == Ruling.Plain.CROWDED_OUT
        && (left.get(position) || merged.standing().reasonOf(order.get(position)).keepsPlace());
  }

  private void enact() {
    Remainders remainders =
        new Remainders(order, rulings, merged.pricing().balances(), books.queue());
    for (int position = 0; position < order.size(); position++) {
      new Lookahead().verdicts(order, position, books.judged());
      Candidate candidate = order.get(position);
      Ruling ruling = rulings.get(position);
      if (ruling == Ruling.Plain.CROWDED_OUT) {
        queueing.keepWaiting(candidate, keepsPlace(position), remainders);
        continue;
      }
      verdicts.enact(ruling, candidate, position, remainders);
      if (ruling == Ruling.Plain.DELAY && merged.standing().reasonOf(candidate).keepsId()) {
        verdicts.bindDelayed(candidate, remainders);
      }
    }
    queueing.addSurplus(remainders);
  }
}
