package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Amount;
import tollgate.protocol.Call;
import tollgate.protocol.Refusal;

/**
 * Puts what one cut leaves into the {@link FinalQueue}. A deployment gets a place in its lines only
 * if its purses cover it beside what they have queued already.
 */
final class Queueing {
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

  /** Those of them that the merge would have refused for their funds. */
  private final Map<Hash, Refusal> overdrawn = new HashMap<>();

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

  /** Puts what rules 8 left in the queue into its lines, with the times that it came at. */
  static void adopt(Books books, Pricing pricing, BareIds bareIds) {
    FinalQueue queue = books.queue();
    Touches touches = new Touches(books);
    Tickets tickets = new Tickets(books, pricing.imports());
    Map<Hash, VerifiedProgram> programs = new HashMap<>();
    for (FinalQueue.Place place : queue.withoutTickets()) {
      VerifiedProgram program = programs.computeIfAbsent(place.program(), queue::program);
      Call call = Call.of(queue.intentAt(place), program).orThrow();
      queue.change(call, touches.linesOf(call), tickets.adopted(call));
      bareIds.meet(call);
      bareIds.claim(call);
    }
  }

  /** The cut has no time to load their imports, so the deposits leave out what those may add. */
  private void priceSurplus(Signers signers) {
    Pricing pricing = merged.pricing();
    long timeMs = merged.cut().timeMs();
    for (Entries.Surplus entry : merged.surplus()) {
      Call call = entry.call();
      bareIds.meet(call);
      surplus.add(
          pricing.candidate(
              call, pricing.needOf(call), List.of(), Candidate.Wait.none(timeMs), entry.origin()));
    }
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
      for (Amount part : candidate.demand().amounts()) {
        Hash purse = part.purse();
        long balance = balancesOfSurplus.getOrDefault(purse, 0L);
        boolean isOfTokens = !draws.has(purse) && !allowances.has(purse);
        long running =
            part.tokens() > balance && isOfTokens ? books.machine().heldByRunning(purse) : 0;
        if (part.tokens() - balance > running
            && !Earmarks.mayFund(books.queue(), candidate.call())) {
          Refusal refusal = new Refusal.ShortOfFunds(purse, part.tokens(), balance, running);
          overdrawn.putIfAbsent(candidate.id(), allowances.explain(draws.explain(refusal)));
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
        add(candidate, true, it -> balancesOfSurplus.getOrDefault(it, 0L), remainders);
      }
    }
  }

  /** One that has no place yet, or has lost it, takes the last in its lines. */
  void keepWaiting(Candidate candidate, boolean keepsPlace, Remainders remainders) {
    Call call = candidate.call();
    Candidate.Origin origin = candidate.origin();
    ToLongFunction<Hash> balances = merged.standing()::balanceOf;
    if (origin != null) {
      if (bind(candidate, origin, keepsPlace, remainders)) {
        add(candidate, keepsPlace, balances, remainders);
      }
    } else if (!books.queue().contains(call.id())) {
      if (keepsPlace && verdicts.bindDelayed(candidate, remainders)) {
        books.delayed().remove(call.id());
        add(candidate, true, balances, remainders);
      }
    } else if (!keepsPlace) {
      if (!verdicts.refuseIfBlockedForLong(candidate, remainders)) {
        books.queue().change(call, List.of(), tickets.withoutPlace(call));
      }
    } else if (!lineup.isPlaced(candidate)) {
      books.queue().remove(call.id());
      add(candidate, true, balances, remainders);
    }
  }

  private boolean bind(
      Candidate candidate, Candidate.Origin origin, boolean keepsPlace, Remainders remainders) {
    Refusal twin = bareIds.refusalOf(candidate);
    Refusal refusal = twin != null ? twin : overdrawn.get(candidate.id());
    if (refusal != null) {
      verdicts.refuse(candidate, refusal, remainders);
      return false;
    }
    return verdicts.bindOrDrop(candidate.call(), origin, !keepsPlace, remainders);
  }

  private void add(
      Candidate candidate, boolean mayKeepPlace, ToLongFunction<Hash> balances, Remainders left) {
    Call call = candidate.call();
    List<Amount> earmarks = Earmarks.of(candidate);
    boolean keepsPlace =
        mayKeepPlace
            && earmarks.stream()
                .allMatch(
                    it ->
                        it.tokens()
                            <= left.leftFor(call, it.purse(), balances.applyAsLong(it.purse())));
    List<Hash> lines = keepsPlace ? touches.linesOf(call) : List.of();
    Ticket ticket =
        keepsPlace ? tickets.inLines(call, lines, earmarks) : tickets.withoutPlace(call);
    CheckedCut cut = merged.cut();
    books
        .queue()
        .add(
            call,
            ticket.keepsPlace() ? lines : List.of(),
            ticket,
            new FinalQueue.Arrival(candidate.lane(), cut.height(), cut.timeMs(), arrivals++));
  }
}
