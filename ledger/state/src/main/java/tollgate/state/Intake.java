package tollgate.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.codec.Workers;
import tollgate.kernel.CutLimits;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.machine.state.Directory.ProgramSize;
import tollgate.protocol.Intent;

/**
 * Chooses the entries that a cut has time to judge. If it holds more, every payer gets the same
 * share, or all that it asked for if that is less.
 */
final class Intake {

  /**
   * So many bytes of arguments, or of a program however many use it, take as long as a deployment.
   */
  private static final int BYTES_PER_WEIGHT = 384;

  /** And so many purses, accounts and names in its header, each of which is read from the state. */
  private static final int LOOKUPS_PER_WEIGHT = 4;

  /** And so many methods that it assumes of services, each of which the merge compares. */
  private static final int SIGNATURES_PER_WEIGHT = 8;

  private static final int ORDINARY_WEIGHT_MAX = 3;

  /** Only a lying leader makes a cut with more entries. The imports of the rest are not weighed. */
  private static final int WEIGHED_CUTS_MAX = 4;

  /** The work of reading, pricing and merging a byte of arguments or of a program. */
  private static final int BYTE_TICKS = 4;

  /** That of examining one that does not run, and of its refusal or its place in the queue. */
  private static final int UNRUN_TICKS = 400;

  /** In a cut of more than a few, a payer's deployments go in rounds of so many. */
  private static final int ROUND = 8;

  /** One cut in so many also takes an entry whose programs alone outweigh their sure part. */
  private static final int CUTS_PER_OUTSIZED = 4;

  private static final int CUTS_PER_HEAVY_FIRST = 16;

  private final Function<Hash, @Nullable VerifiedProgram> programs;

  /**
   * What one cut takes in. A small deployment weighs 1, a call 2, and each further import 3. A
   * direct call weighs 1 for each import.
   */
  private final int weightMax;

  private final @Nullable Hash lot;
  private final Imports imports;
  private final Lookahead lookahead = new Lookahead();
  private Weighed[] weighed = {};

  /** {@code lot} decides whether an outsized entry is taken, and which. */
  Intake(
      Function<Hash, @Nullable VerifiedProgram> programs,
      Imports imports,
      @Nullable Hash lot,
      int weightMax) {
    this.weightMax = weightMax;
    this.lot = lot;
    this.programs = programs;
    this.imports = imports;
  }

  /** By each entry's position: who brought it, and whether this cut cannot judge it anyway. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Lanes(int[] indexes, IntPredicate isDead) {}

  /** What follows from an entry and its program alone. */
  private record Weighed(
      int weight, boolean isDirect, @Nullable ProgramSize own, List<Wanted> imports) {}

  /** Those of the entry at a position in the last {@link #crowdedOut}. Any thread may ask. */
  List<Wanted> importsAt(int position) {
    return weighed[position].imports();
  }

  /** Likewise, whether it weighs more than an ordinary call. */
  boolean isHeavyAt(int position) {
    return weighed[position].weight() > ORDINARY_WEIGHT_MAX;
  }

  /**
   * The entries that this cut has no room for, by their position in the cut. If the lanes are given
   * they share half of the room, since anyone can make payers.
   */
  BitSet crowdedOut(
      List<CheckedCut.Entry> entries, long height, @Nullable Lanes lanes, Workers workers) {
    weighed = new Weighed[entries.size()];
    workers.forEachRange(weighed.length, Lookahead.BATCH, (from, to) -> weigh(entries, from, to));
    int[] weights = new int[weighed.length];
    long total = 0;
    for (int i = 0; i < weights.length; i++) {
      weights[i] = weighed[i].weight();
      total += weights[i];
    }
    prefetch();
    Set<ProgramSize> distinct = new HashSet<>();
    for (int i = 0; i < weights.length; i++) {
      addPrograms(i, distinct);
    }
    long programWeight = weigh(distinct);
    if (total + programWeight <= weightMax || entries.size() == 1) {
      return new BitSet(0);
    }
    List<List<ProgramSize>> needs = new ArrayList<>(entries.size());
    for (int i = 0; i < weights.length; i++) {
      needs.add(new ArrayList<>(2));
      addPrograms(i, needs.getLast());
    }
    long forPrograms = Math.min(programWeight, Math.max(weightMax / 2, weightMax - total));
    BitSet out = pastTheShares(entries, weights, (int) (weightMax - forPrograms), height, lanes);
    OptionalInt outsized = drawOutsized(needs, out);
    Set<ProgramSize> taken =
        lanes == null
            ? new HashSet<>()
            : programsOfLanes(needs, lanes.indexes(), forPrograms / 2, out);
    leaveOutRarePrograms(needs, forPrograms - weigh(taken), taken, out);
    outsized.ifPresent(out::clear);
    return out;
  }

  /** Such an entry would otherwise fit only a cut that it has to itself. */
  private OptionalInt drawOutsized(List<List<ProgramSize>> needs, BitSet out) {
    if (lot == null || Math.floorMod(lot.w0(), CUTS_PER_OUTSIZED) != 0) {
      return OptionalInt.empty();
    }
    int[] outsized =
        IntStream.range(0, needs.size())
            .filter(i -> !out.get(i) && weigh(needs.get(i)) > weightMax / 2)
            .toArray();
    return outsized.length == 0
        ? OptionalInt.empty()
        : OptionalInt.of(outsized[Math.floorMod(lot.w1(), outsized.length)]);
  }

  /**
   * The meter may end a cut before the end of its order. So, past the delayed, each payer's first
   * few go before any payer's next few.
   */
  static List<Candidate> lightPayersFirst(List<Candidate> order, int delayed, CutLimits.Size size) {
    if (order.size() - delayed <= size.few()) {
      return order;
    }
    List<Hash> payers = new ArrayList<>(order.size() - delayed);
    Lookahead lookahead = new Lookahead();
    for (int from = delayed; from < order.size(); from += Lookahead.BATCH) {
      int to = Math.min(order.size(), from + Lookahead.BATCH);
      lookahead.claims(order, from, to);
      addPayers(order, from, to, payers);
    }
    int[] numbers = new HashIndex(payers.size()).numberAll(payers);
    int[] counts = new int[numbers.length];
    List<Candidate> fair = new ArrayList<>(order.size());
    fair.addAll(order.subList(0, delayed));
    List<List<Candidate>> rounds = new ArrayList<>(List.of(fair));
    for (int i = 0; i < numbers.length; i++) {
      int round = counts[numbers[i]]++ / ROUND;
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(round).add(order.get(delayed + i));
    }
    rounds.subList(1, rounds.size()).forEach(fair::addAll);
    return fair;
  }

  private static void addPayers(List<Candidate> order, int from, int to, List<Hash> payers) {
    for (int i = from; i < to; i++) {
      payers.add(order.get(i).call().payer());
    }
  }

  /**
   * A direct call is never sliced, so a few heavy ones could fill every cut. If they declare more
   * than one call may, they go after the others that are not delayed, the lightest first. In one
   * cut of 16 they go before them, as they came.
   */
  static List<Candidate> heavyCallsLast(
      List<Candidate> order, int delayed, long height, CutLimits.Size size) {
    long heavyTicks = 0;
    for (int i = delayed; i < order.size(); i++) {
      long ticks = order.get(i).call().work();
      heavyTicks += ticks > size.lightTicks() ? ticks : 0;
    }
    if (heavyTicks <= ServiceLimits.WORK_MAX) {
      return order;
    }
    List<Candidate> light = new ArrayList<>(order.size());
    List<Candidate> heavy = new ArrayList<>();
    for (Candidate next : order.subList(delayed, order.size())) {
      (next.call().work() > size.lightTicks() ? heavy : light).add(next);
    }
    if (height % CUTS_PER_HEAVY_FIRST == 1) {
      light.addAll(0, heavy);
    } else {
      heavy.sort(Comparator.comparingLong(it -> it.call().work()));
      light.addAll(heavy);
    }
    light.addAll(0, order.subList(0, delayed));
    return light;
  }

  /** The work on a cut's candidates that the machine does not count, if so many are to run. */
  static long ticksOf(List<Candidate> order, int accepted) {
    Set<Hash> seen = new HashSet<>();
    long bytes = 0;
    for (Candidate candidate : order) {
      // The delayed were read by an earlier cut.
      if (candidate.cutsWaited() == 0) {
        VerifiedProgram program = candidate.call().program();
        bytes += candidate.call().argumentBytes();
        bytes += seen.add(program.hash()) ? program.bytes().length : 0;
      }
    }
    return BYTE_TICKS * bytes + (long) UNRUN_TICKS * (order.size() - accepted);
  }

  private void weigh(List<CheckedCut.Entry> entries, int from, int to) {
    lookahead.weights(entries, from, to);
    for (int i = from; i < to; i++) {
      Intent intent = entries.get(i).authorized().deployment().intent();
      VerifiedProgram own = programs.apply(intent.program());
      weighed[i] =
          new Weighed(
              weigh(intent, own),
              own != null && own.program().direct() != null,
              own == null ? null : ProgramSize.of(own),
              Wanted.allOf(intent.imports()));
    }
  }

  private void prefetch() {
    int count = Math.min(weighed.length, weightMax);
    List<Wanted> names = new ArrayList<>(count);
    List<Wanted> services = new ArrayList<>(count);
    for (int i = 0; i < count && names.size() < LOOKUPS_PER_WEIGHT * weightMax; i++) {
      List<Wanted> own = weighed[i].imports();
      if (!own.isEmpty() && (!weighed[i].isDirect() || services.size() < weightMax)) {
        for (int j = 0; j < own.size(); j++) {
          (weighed[i].isDirect() ? services : names).add(own.get(j));
        }
      }
    }
    imports.prefetch(names);
    imports.prefetchServices(services);
  }

  private void addPrograms(int position, Collection<ProgramSize> needed) {
    Weighed entry = weighed[position];
    if (entry.own() != null) {
      needed.add(entry.own());
    }
    for (int i = 0; position < WEIGHED_CUTS_MAX * weightMax && i < entry.imports().size(); i++) {
      ProgramSize behind = imports.programBehind(entry.imports().get(i).key()).orElse(null);
      if (behind != null) {
        needed.add(behind);
      }
    }
  }

  static int weigh(Intent intent, @Nullable VerifiedProgram own) {
    int lookups = intent.purses().size();
    if (own != null) {
      Header header = own.program().header();
      lookups += header.publications().size() + header.opens().size();
    }
    Direct direct = own == null ? null : own.program().direct();
    for (int i = 0; direct != null && i < direct.draws().size(); i++) {
      lookups += direct.draws().get(i).bound() == Type.TOKEN ? 0 : 1;
    }
    return Math.max(1, direct != null ? weigh(direct) : 3 * intent.imports().size() - 1)
        + intent.arguments().length() / BYTES_PER_WEIGHT
        + lookups / LOOKUPS_PER_WEIGHT;
  }

  private static int weigh(Direct direct) {
    int assumed = 0;
    for (int i = 0; i < direct.imports().size(); i++) {
      assumed += direct.imports().get(i).size();
    }
    return direct.imports().size() + assumed / SIGNATURES_PER_WEIGHT;
  }

  private static long weigh(Collection<ProgramSize> programs) {
    return programs.stream().distinct().mapToLong(Intake::weigh).sum();
  }

  static long weigh(ProgramSize program) {
    return program.bytes() / BYTES_PER_WEIGHT;
  }

  /** Each lane is sure of the lightest programs that it needs, up to its part of a weight. */
  private static Set<ProgramSize> programsOfLanes(
      List<List<ProgramSize>> needs, int[] lanes, long weight, BitSet out) {
    Map<Integer, Set<ProgramSize>> byLane = new HashMap<>();
    for (int i = out.nextClearBit(0); i < needs.size(); i = out.nextClearBit(i + 1)) {
      byLane.computeIfAbsent(lanes[i], _ -> new LinkedHashSet<>()).addAll(needs.get(i));
    }
    Set<ProgramSize> taken = new HashSet<>();
    for (Set<ProgramSize> wanted : byLane.values()) {
      long left = weight / byLane.size();
      for (ProgramSize next :
          wanted.stream().sorted(Comparator.comparingInt(ProgramSize::bytes)).toList()) {
        left -= weigh(next);
        if (left >= 0) {
          taken.add(next);
        }
      }
    }
    return taken;
  }

  /** Takes the programs with the fewest bytes for each of their users, up to a weight. */
  private static void leaveOutRarePrograms(
      List<List<ProgramSize>> needs, long weight, Set<ProgramSize> taken, BitSet out) {
    Map<ProgramSize, Integer> users = new LinkedHashMap<>();
    for (int i = out.nextClearBit(0); i < needs.size(); i = out.nextClearBit(i + 1)) {
      needs.get(i).forEach(program -> users.merge(program, 1, Integer::sum));
    }
    List<Map.Entry<ProgramSize, Integer>> byUse = new ArrayList<>(users.entrySet());
    byUse.sort(Comparator.comparingInt(it -> it.getKey().bytes() / it.getValue()));
    byUse.removeIf(it -> taken.contains(it.getKey()));
    long left = weight;
    for (Map.Entry<ProgramSize, Integer> next : byUse) {
      left -= weigh(next.getKey());
      if (left >= 0) {
        taken.add(next.getKey());
      }
    }
    for (int i = 0; i < needs.size(); i++) {
      if (!taken.containsAll(needs.get(i))) {
        out.set(i);
      }
    }
  }

  private BitSet pastTheShares(
      List<CheckedCut.Entry> entries, int[] weights, int room, long height, @Nullable Lanes lanes) {
    Shares shares = new Shares(entries, weights, weightMax, height);
    BitSet out = new BitSet(weights.length);
    out.set(0, weights.length);
    if (lanes == null) {
      shares.giveToPayers(room, out);
      return out;
    }
    BitSet dead = new BitSet(weights.length);
    IntStream.range(0, weights.length).filter(lanes.isDead()).forEach(dead::set);
    dead.stream().forEach(i -> weights[i] = 0);
    shares.giveToPayers(room - shares.giveToLanes(lanes.indexes(), room / 2, out), out);
    out.or(dead);
    return out;
  }
}
