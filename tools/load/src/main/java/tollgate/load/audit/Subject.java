package tollgate.load.audit;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.load.plan.Action;
import tollgate.load.plan.Contracts;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.protocol.Amount;
import tollgate.protocol.Checkpoint;

/** The run under audit, indexed by the ids and addresses that receipts speak of. */
final class Subject {
  /** Each check in turn asks about all the receipts of a cut. */
  private static final int FOUND_KEPT = 1 << 15;

  private static final long PLACE_MASK = Integer.MAX_VALUE;

  private final Run run;
  private final Population population;

  /** Sorted. Each is the first bits of an id, and then its place in the record. */
  private final long[] index;

  private final Recent<Hash, Found> found = new Recent<>(FOUND_KEPT);
  private final Set<Hash> fuelPurses;
  private final BitSet answered = new BitSet();
  private final BitSet openingsAndOldBids = new BitSet();
  private final Map<Long, Long> latestEndsMs = new HashMap<>();
  private long lastAnswerHeight;
  private long lastTimerMs;

  private record Found(int place, Line.@Nullable Sent sent) {}

  Subject(Run run) {
    this(run, Long.MAX_VALUE);
  }

  private Subject(Run run, long answerHeightMax) {
    this.run = run;
    population = run.header().plan().population();
    long endMs = 1000L * run.header().plan().schedule().seconds() + Plan.GRACE_MS;
    LongStream.Builder entries = LongStream.builder();
    int place = -1;
    for (Line.Sent sent : run.sent()) {
      place++;
      if (sent.answer() != null) {
        if (sent.answer().height() > answerHeightMax) {
          continue;
        }
        answered.set(place);
        lastAnswerHeight = Math.max(lastAnswerHeight, sent.answer().height());
      }
      entries.add((sent.id().w0() & ~PLACE_MASK) | place);
      Action action = sent.planned().action();
      openingsAndOldBids.set(
          place, action instanceof Action.Opening || action instanceof Action.OldBid);
      if (action instanceof Action.Opening opening && opening.closesAtMs() <= endMs) {
        lastTimerMs = Math.max(lastTimerMs, run.header().startMs() + opening.closesAtMs());
      }
    }
    index = entries.build().sorted().toArray();
    fuelPurses =
        IntStream.range(0, population.users())
            .parallel()
            .mapToObj(user -> address(population.fuelPurse(user)))
            .collect(Collectors.toSet());
  }

  Run run() {
    return run;
  }

  boolean usesServices() {
    return run.header().plan().contractsOrPlain() == Contracts.SERVICES;
  }

  /** When the program that a call is for ends by itself, whichever process opened it. */
  long latestEndMs(Action.Call call) {
    if (latestEndsMs.isEmpty()) {
      for (Planned planned : run.header().plan()) {
        if (planned.action() instanceof Action.Opening opening) {
          latestEndsMs.put(planned.sequence(), run.header().startMs() + opening.closesAtMs());
        }
      }
    }
    return latestEndsMs.getOrDefault(call.opening(), Long.MAX_VALUE);
  }

  List<Line.Sent> answered() {
    return answeredAt(_ -> true);
  }

  List<Line.Sent> answeredAt(IntPredicate places) {
    return at(answered.stream().filter(places).toArray());
  }

  List<Line.Sent> openingsAndOldBids() {
    return at(openingsAndOldBids.stream().toArray());
  }

  boolean hasAnswersAbove(long height) {
    return lastAnswerHeight > height;
  }

  Subject withoutAnswersAbove(long height) {
    return new Subject(run, height);
  }

  /**
   * Whether all answers lie at or below a checkpoint, and the run's own timers were due by then.
   */
  boolean isOverAt(Checkpoint checkpoint) {
    return checkpoint.height() >= lastAnswerHeight && checkpoint.timeMs() >= lastTimerMs;
  }

  Line.@Nullable Sent sent(Hash id) {
    return find(id).sent();
  }

  /** Its place in the record, or -1. */
  int placeOf(Hash id) {
    return find(id).place();
  }

  private Found find(Hash id) {
    Found known = found.get(id);
    if (known == null) {
      known = search(id);
      found.put(id, known);
    }
    return known;
  }

  private Found search(Hash id) {
    long prefix = id.w0() & ~PLACE_MASK;
    int first = Arrays.binarySearch(index, prefix);
    for (int i = first < 0 ? -first - 1 : first;
        i < index.length && (index[i] & ~PLACE_MASK) == prefix;
        i++) {
      int place = (int) (index[i] & PLACE_MASK);
      Line.Sent sent = run.sent().get(place);
      if (sent.id().equals(id)) {
        return new Found(place, sent);
      }
    }
    return new Found(-1, null);
  }

  private List<Line.Sent> at(int[] places) {
    return new AbstractList<>() {
      @Override
      public Line.Sent get(int i) {
        return run.sent().get(places[i]);
      }

      @Override
      public int size() {
        return places.length;
      }
    };
  }

  Hash address(int purse) {
    return population.purse(purse).address();
  }

  Hash payer(Line.Sent sent) {
    return address(population.payer(sent.planned()));
  }

  boolean paysCompany(Action action) {
    return action.deposits().stream().anyMatch(sum -> population.signers(sum.purse()).isEmpty());
  }

  /** The amounts that are not fuel. A credit of 0 only names a purse. */
  List<Amount> money(List<Amount> amounts) {
    return amounts.stream()
        .filter(amount -> amount.tokens() > 0 && !fuelPurses.contains(amount.purse()))
        .toList();
  }

  List<Amount> addressed(List<Action.Sum> sums) {
    return sums.stream().map(sum -> new Amount(address(sum.purse()), sum.tokens())).toList();
  }

  /** What the record saw before the run. */
  List<Witness.Reading> openingBalances() {
    return run.openings().parallelStream()
        .map(
            opening ->
                new Witness.Reading(
                    opening.height(),
                    opening.purses().stream().map(this::address).toList(),
                    opening.balances()))
        .toList();
  }

  /** How a message names a deployment. */
  String describe(Hash id) {
    Line.Sent sent = sent(id);
    return (sent == null ? "deployment" : sent.planned().action().kind()) + " " + id;
  }
}
