package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Workers;
import tollgate.machine.Accepted;
import tollgate.machine.Machine;
import tollgate.machine.Outcome;
import tollgate.machine.WayOut;
import tollgate.merge.Ruling;
import tollgate.protocol.Call;

/**
 * Runs a merged cut under rules 8 and earlier, where a later deployment may overtake one that
 * waits. Only {@link Deadlines} hold it back.
 */
final class RunWithOvertaking {
  private final Merged merged;
  private final Books books;
  private final CheckedCut cut;
  private final DirectCalls direct;
  private final Verdicts verdicts;
  private final Deadlines deadlines;

  RunWithOvertaking(Merged merged, Verdicts verdicts) {
    this.merged = merged;
    this.books = merged.books();
    this.cut = merged.cut();
    this.direct = merged.direct();
    this.verdicts = verdicts;
    this.deadlines = new Deadlines(books, merged.pricing().imports());
  }

  /**
   * A ruling rests only on those before it, so the cut can end anywhere in the order. It ends where
   * there is no time for the next deployment. The rest are crowded out, but for direct calls: those
   * run first, and stay accepted if the machine stops short of them, since that only leaves more in
   * their purses. So does a direct call that was put off.
   */
  Outcome run(Workers workers) {
    List<Candidate> order = merged.order();
    List<Ruling> rulings = merged.rulings();
    long priorTicks = merged.priorTicks(merged.end());
    int end = direct.run(order, rulings.subList(0, merged.end()), priorTicks, merged.elapsedMs());
    direct.store(workers);
    List<Ruling> kept = new ArrayList<>(rulings);
    WayOut wayOut = merged.room().confirm(order, kept.subList(0, end));
    List<Accepted> plain = new ArrayList<>(end);
    direct.mail().forEach(mail -> plain.add(verdicts.post(mail)));
    int[] positions = new int[plain.size() + end + 1];
    for (int position = 0; position < end; position++) {
      Candidate candidate = order.get(position);
      if (rulings.get(position) == Ruling.Plain.ACCEPT && !merged.runsEarly(candidate)) {
        positions[plain.size()] = position;
        if (deadlines.haveComeFor(candidate, cut.timeMs())) {
          direct.backdate(candidate.id(), candidate.waited().sinceMs());
        }
        plain.add(candidate.accepted(candidate.id(), merged.pricing().imports()));
      }
    }
    positions[plain.size()] = end;
    Machine.OpenCut open =
        merged.open(wayOut == null ? List.of() : List.of(wayOut), plain, priorTicks, workers);
    int judged = positions[open.started()];
    for (int position = 0; position < order.size(); position++) {
      boolean hasRun =
          position < end
              && kept.get(position) == Ruling.Plain.ACCEPT
              && merged.runsEarly(order.get(position));
      boolean isCopy =
          rulings.get(position) == Ruling.Plain.DUPLICATE && books.has(FinalQueue.BINDS);
      if (direct.wasPutOff(position) || (position >= judged && !hasRun && !isCopy)) {
        kept.set(position, Ruling.Plain.CROWDED_OUT);
      }
    }
    Remainders remainders = new Remainders(order, kept, merged.pricing().balances(), books.queue());
    for (int position = 0; position < order.size(); position++) {
      Candidate candidate = order.get(position);
      Ruling ruling = kept.get(position);
      Reason reason = merged.standing().reasonOf(candidate);
      // The delayed hold no deadline, so one that only awaits its turn is queued instead.
      boolean awaitsTurn = ruling == Ruling.Plain.DELAY && isBrief(reason);
      if ((ruling == Ruling.Plain.CROWDED_OUT || awaitsTurn) && books.has(FinalQueue.BINDS)) {
        keepWaiting(candidate, rulings.get(position), reason, remainders);
      } else if (candidate.origin() != null || ruling != Ruling.Plain.CROWDED_OUT) {
        verdicts.enact(ruling, candidate, position, remainders);
      }
      if (ruling == Ruling.Plain.DELAY
          && reason.keepsId()
          && !isBrief(reason)
          && books.has(FinalQueue.BINDS)) {
        verdicts.bindDelayed(candidate, remainders);
      }
    }
    for (Entries.Surplus entry : merged.surplus()) {
      if (!verdicts.dropIfCopy(entry)) {
        queue(entry.call(), entry.origin(), /* isBlocked= */ false, remainders);
      }
    }
    return open.close(verdicts.idsToKeep(), verdicts::wasOpen);
  }

  /** For one that the cut had no time for, or that found no place among the delayed. */
  private void keepWaiting(
      Candidate candidate, Ruling ofMerge, Reason reason, Remainders remainders) {
    boolean isBlocked =
        (ofMerge == Ruling.Plain.CROWDED_OUT || ofMerge == Ruling.Plain.DELAY) && !isBrief(reason);
    Candidate.Origin origin = candidate.origin();
    if (origin != null) {
      queue(candidate.call(), origin, isBlocked, remainders);
    } else if (!books.queue().contains(candidate.id())) {
      if (ofMerge == Ruling.Plain.ACCEPT || reason.keepsId()) {
        verdicts.bindDelayed(candidate, remainders);
      }
    } else if (isBlocked && ofMerge == Ruling.Plain.CROWDED_OUT) {
      if (!verdicts.refuseIfBlockedForLong(candidate, remainders)) {
        books.queue().moveToBack(candidate.call(), /* isBlocked= */ true);
      }
    } else if (reason == Reason.TURN) {
      books.queue().moveToBack(candidate.call(), /* isBlocked= */ false);
    }
  }

  private static boolean isBrief(Reason reason) {
    return reason.keepsPlace() || reason == Reason.LOOK_UP;
  }

  private void queue(Call call, Candidate.Origin origin, boolean isBlocked, Remainders remainders) {
    if (verdicts.bindOrDrop(call, origin, isBlocked, remainders)) {
      FinalQueue.Arrival arrival =
          new FinalQueue.Arrival(
              origin.lane(), cut.height(), cut.timeMs(), verdicts.notRun().size());
      books.queue().add(call, deadlines.reachedBy(call), arrival, isBlocked);
    }
  }
}
