package tollgate.load.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;

/** One line of a record. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "line")
@JsonSubTypes({
  @JsonSubTypes.Type(Line.Header.class),
  @JsonSubTypes.Type(Line.Opening.class),
  @JsonSubTypes.Type(Line.Sent.class),
  @JsonSubTypes.Type(Line.End.class)
})
public sealed interface Line {
  int VERSION = 1;

  /** Whether it is complete, and names only users, regions and purses that exist. */
  default boolean fits(Population population) {
    return switch (this) {
      case Header it -> it.regions.size() == population.regions();
      case Opening it ->
          it.purses.size() == it.balances.size()
              && it.purses.stream().allMatch(population::hasPurse);
      case Sent it -> (it.answer == null) != (it.unserved == null) && population.covers(it.planned);
      case End _ -> true;
    };
  }

  /**
   * What the run was.
   *
   * @param startMs the moment, in milliseconds since 1970, from which the plan's times count
   * @param startHeight a height that the network had reached before that
   * @param warmUpSeconds how many of the plan's first seconds are reported apart
   * @param regions the names of the plan's regions
   */
  record Header(
      int version,
      Hash networkId,
      Plan plan,
      long startMs,
      long startHeight,
      int warmUpSeconds,
      List<String> regions,
      Share share)
      implements Line {
    /** Whether two records come from processes of one run. */
    public boolean isSameRunAs(Header other) {
      return networkId.equals(other.networkId)
          && plan.equals(other.plan)
          && startMs == other.startMs;
    }
  }

  /** What some purses held at a height before the run. The lists go together. */
  record Opening(long height, List<Integer> purses, List<Long> balances) implements Line {}

  /**
   * A deployment and its fate.
   *
   * @param lateMs how long after its scheduled moment the generator handed it to the client
   * @param answer its certified receipt, if one came
   * @param unserved otherwise, why not
   */
  record Sent(
      Hash id, Planned planned, long lateMs, @Nullable Answer answer, @Nullable String unserved)
      implements Line {
    /** The sender was told that the deployment will never run. */
    public static final String EXPIRED = "expired";
  }

  /** The run ended, and every deployment of this share has its line. */
  record End(long sent) implements Line {}
}
