package tollgate.machine;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;

/**
 * What a {@link World} gave its machine, and a digest of each cut's outcome. {@code
 * tools/record-rules4} compiles this file into release 0.4.0's tests, so it must use nothing newer.
 */
final class Tape {
  private static final int MANY = Integer.MAX_VALUE;

  record Cut(long timeMs, List<Accepted> accepted, Hash digest) {}

  private final Path file;
  private final Map<Hash, Integer> programs = new HashMap<>();

  Tape(Budget budget) {
    file = Path.of(System.getProperty("tollgate.tapes"), UUID.randomUUID() + ".machine");
    append(
        new Encoder()
            .nat(budget.sliceWorkMin())
            .nat(budget.sliceWorkMax())
            .nat(budget.sharedWork())
            .nat(budget.carryWork())
            .nat(budget.timersMax())
            .nat(budget.carriedMax())
            .nat(budget.refillMs()));
  }

  static Budget readBudget(Decoder in) {
    int[] n = new int[7];
    for (int i = 0; i < n.length; i++) {
      n[i] = in.natUpTo(MANY);
    }
    return new Budget(n[0], n[1], n[2], n[3], n[4], n[5], n[6]);
  }

  /** Records a cut, given the keys of all who have published anything. */
  Outcome run(Machine machine, long height, long timeMs, List<Accepted> cut, Iterable<Hash> users) {
    Encoder out = new Encoder().nat(timeMs).nat(cut.size());
    cut.forEach(each -> write(each, machine, users, out));
    Outcome outcome = machine.run(height, timeMs, cut, World.PURSES);
    append(out.hash(digestOf(outcome)));
    return outcome;
  }

  /** The next cut, whose imports are those that the machine has now. */
  static Cut readCut(Decoder in, Machine machine, List<VerifiedProgram> seen) {
    return new Cut(in.nat(), in.list(MANY, _ -> read(in, machine, seen)), in.hash());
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
  }

  private static Accepted read(Decoder in, Machine machine, List<VerifiedProgram> seen) {
    Hash id = in.hash();
    int index = in.natUpTo(seen.size());
    if (index == seen.size()) {
      seen.add((VerifiedProgram) Checker.check(in.bytes(MANY)));
    }
    VerifiedProgram program = seen.get(index);
    Instance instance =
        program
            .instantiate(in.list(MANY, Data::read), in.list(MANY, Decoder::hash))
            .instanceOrThrow();
    List<Publication> imports = new ArrayList<>();
    for (var wanted : program.program().header().imports()) {
      imports.add(machine.published(in.hash(), wanted.name()).orElseThrow());
    }
    List<Hash> signers = List.of(in.hash());
    var growths = imports.stream().map(Publication::growth).toList();
    Deposit deposit =
        in.bool()
            ? machine.needOf(instance).deposit(machine.tariff(), growths, _ -> false)
            : Deposit.NONE;
    return new Accepted(id, instance, imports, signers, deposit);
  }

  private void append(Encoder out) {
    try {
      Files.write(file, out.toArray(), CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
