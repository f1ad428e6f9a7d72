package tollgate.state;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.*;
import tollgate.kernel.check.*;
import tollgate.machine.*;

/** Temporary: stands in until the machine lands. It runs nothing and returns every token. */
final class Machine {
  Machine(Budget budget) {}

  static Machine restore(Budget budget, List<byte[]> records) {
    return new Machine(budget);
  }

  Outcome run(long height, long timeMs, List<Accepted> accepted) {
    return new Outcome(
        accepted.stream().map(a -> dryRun(height, timeMs, a)).toList(),
        List.of(),
        new Outcome.Totals(0, 0, 0),
        Hash.ZERO);
  }

  Progress dryRun(long height, long timeMs, Accepted a) {
    return new Progress(
        a.id(),
        Progress.Phase.DONE,
        0,
        Progress.Charge.NONE,
        a.instance().demand().stream()
            .map(c -> new Progress.Credit(c.purse(), c.amount()))
            .toList(),
        List.of(),
        List.of(),
        List.of());
  }

  boolean isOverloaded() {
    return false;
  }

  boolean conflicts(Header.Open open) {
    return false;
  }

  boolean hasRetired(Hash id) {
    return false;
  }

  long held(Hash purse) {
    return 0;
  }

  long heldByRunning(Hash purse) {
    return 0;
  }

  Optional<Publication> published(Hash publisher, String label) {
    return Optional.empty();
  }
}

record Publication(Hash deployment, ChannelType type, VerifiedProgram program) {}

record Accepted(Hash id, Instance instance, List<Import> imports, List<Hash> signers) {
  record Import(Hash publisher, String label, Hash pin) {}
}
