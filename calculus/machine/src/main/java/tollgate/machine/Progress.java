package tollgate.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.kernel.Leg;

/**
 * What one deployment set off in one cut, whoever prepaid it.
 *
 * @param charge the fate so far of the deployment's own tokens; all zero in phase {@code LATER}
 * @param credits what these steps put into purses, each purse once: deposits, and tokens gone home
 * @param legs what those and its debits were for. Some may add up
 * @param output what these steps sent to {@code rho:io:stdout}, {@linkplain
 *     tollgate.machine.value.Printer#escaped escaped}
 * @param errorOutput likewise for {@code rho:io:stderr}
 */
public record Progress(
    Hash deployment,
    Phase phase,
    long reductions,
    Charge charge,
    List<Credit> credits,
    List<Leg> legs,
    List<String> output,
    List<String> errorOutput,
    List<Event> events,
    List<Notice> notices) {

  public enum Phase {
    /** Some of the deployment's work was carried to a later cut. */
    RUNNING,
    /** The deployment's run ended in this cut. */
    DONE,
    /** After the run's end: a timer of the deployment's fired, or a message of its bounced. */
    LATER
  }

  /**
   * The four parts add up to what was debited for the deployment.
   *
   * @param returned back in the purse that it came from
   * @param paid deposited in another purse, or given another home
   */
  public record Charge(long spent, long held, long returned, long paid) {
    public static final Charge NONE = new Charge(0, 0, 0, 0);
  }

  public record Credit(Hash purse, long amount) {}

  /**
   * A value that a program announced, printed as output is.
   *
   * @param topic a purse's address, or the {@link tollgate.machine.value.Author#topic} of a
   *     published name
   * @param emitter the deployment that wrote the code which announced it
   * @param signer that deployment's first signer
   * @param labels what it published, whose followers hear the event too
   */
  public record Event(Hash topic, String text, Hash emitter, Hash signer, List<String> labels) {}

  public Progress with(Charge other) {
    return new Progress(
        deployment, phase, reductions, other, credits, legs, output, errorOutput, events, notices);
  }

  /**
   * One entry for each deployment, in the order of their first parts.
   *
   * @param amend is given each that had several parts, with the position of the first of them
   */
  public static List<Progress> joinedById(
      List<Progress> parts, BiFunction<Progress, Integer, Progress> amend) {
    HashIndex ids = new HashIndex(parts.size());
    List<Progress> joined = new ArrayList<>(parts.size());
    int[] firsts = new int[parts.size()];
    Map<Integer, List<Progress>> several = new HashMap<>();
    for (int position = 0; position < firsts.length; position++) {
      Progress part = parts.get(position);
      int at = ids.number(part.deployment);
      if (at == joined.size()) {
        firsts[at] = position;
        joined.add(part);
      } else {
        several.computeIfAbsent(at, _ -> new ArrayList<>(List.of(joined.get(at)))).add(part);
      }
    }
    several.forEach((at, all) -> joined.set(at, amend.apply(joined(all), firsts[at])));
    return joined;
  }

  /**
   * All the news of one deployment in one cut. Only the first part may be other than {@code LATER}.
   */
  private static Progress joined(List<Progress> parts) {
    Progress first = parts.getFirst();

    Map<Hash, Credit> credits = new LinkedHashMap<>(4);
    long reductions = 0;
    for (Progress part : parts) {
      reductions += part.reductions;
      for (Credit credit : part.credits) {
        credits.merge(
            credit.purse, credit, (one, other) -> new Credit(one.purse, one.amount + other.amount));
      }
    }
    return new Progress(
        first.deployment,
        first.phase,
        reductions,
        first.charge,
        new ArrayList<>(credits.values()),
        all(parts, Progress::legs),
        all(parts, Progress::output),
        all(parts, Progress::errorOutput),
        all(parts, Progress::events),
        all(parts, Progress::notices));
  }

  private static <T> List<T> all(List<Progress> parts, Function<Progress, List<T>> field) {
    List<T> all = new ArrayList<>(0);
    for (Progress part : parts) {
      List<T> more = field.apply(part);
      if (!more.isEmpty()) {
        all.addAll(more);
      }
    }
    return all;
  }
}
