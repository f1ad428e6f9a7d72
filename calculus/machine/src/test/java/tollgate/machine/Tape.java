package tollgate.machine;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;

/**
 * What a {@link World} gave its machine, and a digest of each cut's outcome. {@code
 * tools/record-tapes} compiles this file into the tests of each release from 0.4.0 on, so it must
 * use nothing newer. {@link TapeReader} reads it.
 */
final class Tape {
  /** Begins a tape that names its rules, tariff and companies. No budget begins with it. */
  static final int HAS_SETTINGS = 0;

  private final Path file;
  private final Map<Hash, Integer> programs = new HashMap<>();

  Tape(Budget budget) {
    file = Path.of(System.getProperty("tollgate.tapes"), UUID.randomUUID() + ".machine");
    append(
        new Encoder()
            .nat(HAS_SETTINGS)
            .nat(budget.sliceWorkMin())
            .nat(budget.sliceWorkMax())
            .nat(budget.sharedWork())
            .nat(budget.carryWork())
            .nat(budget.timersMax())
            .nat(budget.carriedMax())
            .nat(budget.refillMs()));
  }

  /** Records a cut, given the keys of all who have published anything. */
  Outcome run(
      Machine machine,
      int rules,
      long height,
      long timeMs,
      List<Accepted> cut,
      Iterable<Hash> users) {
    Encoder out = new Encoder().nat(rules);
    out.nat(machine.tariff().tokensPerUnit()).nat(machine.tariff().capacityBytes());
    out.nat(timeMs).nat(cut.size());
    cut.forEach(each -> write(each, machine, users, out));
    cut.forEach(Tape::useImports);
    Outcome outcome = machine.run(height, timeMs, cut, World.PURSES);
    append(out.hash(digestOf(outcome)));
    return outcome;
  }

  /**
   * A world looks up imports before the cut, and proving against one uses its program, whose load
   * the cut then does not count. So a tape's imports are always used, when written and when read.
   */
  static void useImports(Accepted accepted) {
    accepted.imports().forEach(Publication::type);
  }

  static Hash digestOf(Outcome outcome) {
    Encoder out = new Encoder().hash(outcome.pairings()).nat(outcome.ticks());
    for (Progress each : outcome.progress()) {
      out.hash(each.deployment()).tag(each.phase()).nat(each.reductions());
      out.text("" + each.charge() + each.credits() + each.output() + each.errorOutput());
      out.text("" + each.events() + each.notices());
    }
    for (Outcome.Change change : outcome.changes()) {
      out.hash(change.key()).bytes(change.value() == null ? new byte[0] : change.value());
    }
    return out.digest();
  }

  private void write(Accepted accepted, Machine machine, Iterable<Hash> users, Encoder out) {
    Instance instance = accepted.instance();
    VerifiedProgram program = instance.program();
    boolean isNew = programs.putIfAbsent(program.hash(), programs.size()) == null;
    out.hash(accepted.id()).nat(programs.get(program.hash()));
    if (isNew) {
      out.bytes(program.bytes());
    }
    out.list(instance.arguments(), Data::write).list(instance.purses(), (it, _) -> out.hash(it));
    for (var wanted : program.program().header().imports()) {
      for (Hash user : users) {
        if (machine.published(user, wanted.name()).isPresent()) {
          out.hash(user);
          break;
        }
      }
    }
    out.hash(accepted.signers().getFirst()).bool(!accepted.deposit().equals(Deposit.NONE));
    out.bool(accepted.company() != null);
    if (accepted.company() != null) {
      out.hash(accepted.company());
    }
  }

  private void append(Encoder out) {
    try {
      Files.write(file, out.toArray(), CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
