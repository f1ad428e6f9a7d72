package tollgate.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Clock;
import tollgate.machine.Machine;
import tollgate.machine.state.Directory.ProgramSize;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;

/**
 * The part of the {@link FinalQueue} that one cut judges, in the {@link QueueOrder}. The very first
 * is taken whatever it weighs. From rules 9, the others may have half of the turn beside it, and
 * calls that need no further program have that whatever the programs before them weigh.
 */
final class QueueTurn {
  /** A cut runs few heavy calls, so it would read more of their arguments only to put them back. */
  private static final int HEAVY_BYTES_MAX = 128 << 10;

  private final List<Candidate> candidates = new ArrayList<>();
  private final Map<Hash, VerifiedProgram> loaded = new HashMap<>();
  private final Set<ProgramSize> weighed = new HashSet<>();
  private final FinalQueue queue;
  private final Pricing pricing;
  private final int weightMax;
  private final long lightTicks;
  private final Machine machine;
  private final int sureWeight;
  private int vacancies;
  private long weight;
  private long firstWeight;

  /** The part of the weight that is not programs. */
  private long callsWeight;

  private long heavyBytes;

  /** It has half of the cut, and what the cut's own entries leave of the rest. */
  QueueTurn(Books books, CheckedCut cut, Pricing pricing) {
    int whole = books.rules().cutSize().deploymentsMax();
    this.queue = books.queue();
    this.pricing = pricing;
    this.lightTicks = books.limits().size().lightTicks();
    this.weightMax = Math.max(whole / 2, whole - 2 * cut.entryCount());
    this.sureWeight = books.has(Clock.KEEPS_ORDER) ? weightMax / 2 : 0;
    this.machine = books.machine();
    this.vacancies = machine.vacancies();
    if (!books.has(Clock.KEEPS_ORDER)) {
      takeByLanes(cut.height());
    } else if (queue.size() > 0) {
      new QueueOrder(queue.lines(), cut.height(), this::mayRun, 2 * whole).offerTo(this::take);
    }
  }

  private boolean mayRun(FinalQueue.Place place) {
    return switch (Objects.requireNonNull(place.ticket()).kind()) {
      case KEYS, LIGHT, VAST -> true;
      case HEAVY -> heavyBytes < HEAVY_BYTES_MAX;
      case PLAIN ->
          vacancies > 0
              && (!place.holds().isEmpty()
                  || !machine.isBehind(place.payer())
                  || machine.isBehindItsLongRuns(place.payer()));
    };
  }

  /** Rules 8 take the first of each lane, then the second of each, and so on. */
  private void takeByLanes(long height) {
    List<Iterator<FinalQueue.Place>> lanes = new ArrayList<>(queue.lanes());
    Collections.rotate(lanes, -ImportAllowance.firstOf(lanes.size(), height));
    Queue<Iterator<FinalQueue.Place>> turns = new ArrayDeque<>(lanes);
    while (!turns.isEmpty() && take(turns.element().next()) && heavyBytes < HEAVY_BYTES_MAX) {
      Iterator<FinalQueue.Place> lane = turns.remove();
      if (lane.hasNext()) {
        turns.add(lane);
      }
    }
  }

  List<Candidate> candidates() {
    return candidates;
  }

  /** What the cut's own entries must leave to these. */
  int weight() {
    return (int) Math.min(weight, weightMax);
  }

  /** Takes it if it fits. */
  private boolean take(FinalQueue.Place place) {
    Intent intent = queue.intentAt(place);
    VerifiedProgram program = loaded.computeIfAbsent(place.program(), queue::program);
    List<Wanted> imports = Wanted.allOf(intent.imports());
    int own = Intake.weigh(intent, program);
    Set<ProgramSize> programs = new HashSet<>(Set.of(ProgramSize.of(program)));
    imports.forEach(it -> pricing.imports().programBehind(it.key()).ifPresent(programs::add));
    programs.removeIf(weighed::contains);
    long more = own + programs.stream().mapToLong(Intake::weigh).sum();
    boolean isSure = (more == own ? callsWeight : weight - firstWeight) + more <= sureWeight;
    if (!candidates.isEmpty() && !isSure && weight + more > weightMax) {
      return false;
    }
    firstWeight = candidates.isEmpty() ? more : firstWeight;
    weighed.addAll(programs);
    weight += more;
    callsWeight += own;
    Call call = Call.of(intent, program).orThrow();
    Candidate.Wait wait =
        new Candidate.Wait(0, place.arrival().timeMs(), true, place.arrival().lane());
    candidates.add(pricing.candidate(call, pricing.needOf(call), imports, wait, null));
    heavyBytes += call.work() > lightTicks ? call.argumentBytes() : 0;
    vacancies -= call.isDirect() ? 0 : 1;
    return true;
  }
}
