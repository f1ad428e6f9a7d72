package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Refusal;

/**
 * Puts what one cut leaves into the {@link FinalQueue}. A deployment gets a place in its lines only
 * if its purses cover it beside what they have queued already.
 */
final class Queueing {
  private record Spot(List<Hash> lines, Ticket ticket) {}

  private final Merged merged;
  private final Books books;
  private final Lineup lineup;
  private final Verdicts verdicts;
  private final BareIds bareIds;
  private final Touches touches;
  private final Tickets tickets;

  /** The entries that the merge did not see, and the balances that they draw on. */
  private final List<Candidate> surplus = new ArrayList<>();

  private final Map<Hash, Long> balancesOfSurplus = new HashMap<>();

  /** Those of them that the merge would have refused for their keys or funds. */
  private final Map<Hash, Refusal> refusals = new HashMap<>();

  private int arrivals;

  /** Make it before the cut runs anything, and use it once all has run. */
  Queueing(Merged merged, Lineup lineup, Verdicts verdicts, Signers signers, BareIds bareIds) {
    this.merged = merged;
    this.books = merged.books();
    this.lineup = lineup;
    this.verdicts = verdicts;
    this.bareIds = bareIds;
    this.touches = new Touches(books);
    this.tickets = new Tickets(books, merged.pricing().imports());
    if (!merged.surplus().isEmpty()) {
      priceSurplus(signers);
    }
  }

  /** The cut has no time to load their imports, so the deposits leave out what those may add. */
  private void priceSurplus(Signers signers) {
    Pricing pricing = merged.pricing();
    long timeMs = merged.cut().timeMs();
    for (Entries.Surplus entry : merged.surplus()) {
      Call call = entry.call();
      surplus.add(
          pricing.candidate(
              call, pricing.needOf(call), List.of(), Candidate.Wait.none(timeMs), entry.origin()));
    }
    surplus.forEach(bareIds::meet);
    List<Hash> purses =
        surplus.stream()
            .flatMap(it -> it.demand().amounts().stream())
            .map(Amount::purse)
            .distinct()
            .toList();
    Allowances allowances = new Allowances(signers, surplus, timeMs);
    AssetDraws draws = new AssetDraws(books.services().assets(), surplus);
    long[] balances = allowances.correct(purses, draws.balances(purses, pricing.balances()));
    for (int i = 0; i < balances.length; i++) {
      balancesOfSurplus.put(purses.get(i), balances[i]);
    }
    for (Candidate candidate : surplus) {
      Refusal beyondKey = allowances.refusalOf(candidate);
      if (beyondKey != null) {
        refusals.put(candidate.id(), beyondKey);
      }
      boolean mayYetBeFunded = lineup.followsAny(candidate) && allowances.cover(candidate);
      for (Amount part : candidate.demand().amounts()) {
        Hash purse = part.purse();
        long balance = balancesOfSurplus.getOrDefault(purse, 0L);
        boolean isOfTokens = !draws.has(purse) && !allowances.has(purse);
        long running =
            part.tokens() > balance && isOfTokens ? books.machine().heldByRunning(purse) : 0;
        if (part.tokens() - balance > running && !mayYetBeFunded) {
          Refusal refusal = new Refusal.ShortOfFunds(purse, part.tokens(), balance, running);
          refusals.putIfAbsent(candidate.id(), allowances.explain(draws.explain(refusal)));
        }
      }
    }
  }

  /** After all that the merge has seen. */
  void addSurplus(Remainders remainders) {
    for (int i = 0; i < surplus.size(); i++) {
      Entries.Surplus entry = merged.surplus().get(i);
      Candidate candidate = surplus.get(i);
      if (!verdicts.dropIfCopy(entry) && bind(candidate, entry.origin(), true, remainders)) {
        add(candidate, spotFor(candidate, this::leftToSurplus, remainders));
      }
    }
  }

  private long leftToSurplus(Hash purse) {
    long awaited = merged.standing().earmarks().awaitedIn(purse);
    return Math.max(0, balancesOfSurplus.getOrDefault(purse, 0L) - awaited);
  }

  /** One that has no place yet, or has lost it, takes the last in its lines. */
  void keepWaiting(Candidate candidate, boolean keepsPlace, Remainders remainders) {
    Call call = candidate.call();
    Candidate.Origin origin = candidate.origin();
    Supplier<Spot> spot =
        () ->
            keepsPlace ? spotFor(candidate, merged.standing()::balanceOf, remainders) : aside(call);
    if (origin != null) {
      if (bind(candidate, origin, keepsPlace, remainders)) {
        add(candidate, spot.get());
      }
    } else if (!books.queue().contains(call.id())) {
      if (verdicts.bindDelayed(candidate, remainders) && keepsPlace) {
        books.delayed().remove(call.id());
        add(candidate, spot.get());
      }
    } else if (!keepsPlace || !lineup.isPlaced(candidate)) {
      books.queue().change(call, List.of(), tickets.withoutPlace(call));
      Spot next = spot.get();
      if (next.ticket().keepsPlace()) {
        books.queue().remove(call.id());
        add(candidate, next);
      } else {
        verdicts.refuseIfBlockedForLong(candidate, remainders);
      }
    }
  }

  private boolean bind(
      Candidate candidate, Candidate.Origin origin, boolean keepsPlace, Remainders remainders) {
    Refusal twin = bareIds.refusalOf(candidate);
    Refusal refusal = twin != null ? twin : refusals.get(candidate.id());
    if (refusal != null) {
      verdicts.refuse(candidate, refusal, remainders);
      return false;
    }
    return verdicts.bindOrDrop(candidate.call(), origin, !keepsPlace, remainders);
  }

  /** For one that may have a place, if its purses cover it and it is not shut out. */
  private Spot spotFor(Candidate candidate, ToLongFunction<Hash> balances, Remainders left) {
    Call call = candidate.call();
    List<Amount> earmarks = Earmarks.of(candidate);
    for (Amount part : Earmarks.spare(call) ? List.<Amount>of() : earmarks) {
      if (part.tokens() > left.leftFor(call, part.purse(), balances.applyAsLong(part.purse()))) {
        return aside(call);
      }
    }
    List<Hash> lines = touches.linesOf(call);
    int followed = call.drawsAssets() ? lines.size() - touches.ownLinesOf(call).size() : 0;
    Ticket ticket = tickets.inLines(call, lines, followed, earmarks);
    return new Spot(ticket.keepsPlace() ? lines : List.of(), ticket);
  }

  private Spot aside(Call call) {
    return new Spot(List.of(), tickets.withoutPlace(call));
  }

  /** One that gets no place goes on counting its wait from when that began. */
  private void add(Candidate candidate, Spot spot) {
    CheckedCut cut = merged.cut();
    long sinceMs = spot.ticket().keepsPlace() ? cut.timeMs() : candidate.waited().sinceMs();
    FinalQueue.Arrival arrival =
        new FinalQueue.Arrival(candidate.lane(), cut.height(), sinceMs, arrivals++);
    books.queue().add(candidate.call(), spot.lines(), spot.ticket(), arrival);
  }
}
