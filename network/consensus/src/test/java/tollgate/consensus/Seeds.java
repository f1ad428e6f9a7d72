package tollgate.consensus;

import java.util.stream.LongStream;

/** Any change of timing draws a run afresh, so a bound on time must hold for many. */
final class Seeds {
  static final String TWELVE = "tollgate.consensus.Seeds#twelve";

  private Seeds() {}

  static LongStream twelve() {
    return LongStream.rangeClosed(1, Long.getLong("tollgate.seeds", 12));
  }
}
