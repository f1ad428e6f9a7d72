package tollgate.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.edition.Edition;

/** Reads a {@link Tape}: before each cut its setting, and then the cut. */
final class TapeReader {
  private static final int MANY = Integer.MAX_VALUE;

  record Setting(Edition edition, Tariff tariff) {}

  record Cut(long timeMs, List<Accepted> accepted, Hash digest) {}

  final Budget budget;

  private final Decoder in;
  private final boolean hasSettings;
  private final List<VerifiedProgram> programs = new ArrayList<>();

  TapeReader(Path tape) throws IOException {
    try (var stream = new GZIPInputStream(Files.newInputStream(tape))) {
      in = new Decoder(stream.readAllBytes());
    }
    int first = number();
    hasSettings = first == Tape.HAS_SETTINGS;
    int sliceWorkMin = hasSettings ? number() : first;
    budget = new Budget(sliceWorkMin, number(), number(), number(), number(), number(), number());
  }

  boolean hasNext() {
    return in.remaining() > 0;
  }

  Setting nextSetting() {
    return hasSettings
        ? new Setting(Edition.valueOf("RULES_" + number()), new Tariff(in.nat(), in.nat()))
        : new Setting(Edition.RULES_4, Tariff.DEVELOPMENT);
  }

  /** Its imports are those that the machine has now. */
  Cut nextCut(Machine machine) {
    return new Cut(in.nat(), in.list(MANY, _ -> accepted(machine)), in.hash());
  }

  private Accepted accepted(Machine machine) {
    Hash id = in.hash();
    int index = in.natUpTo(programs.size());
    if (index == programs.size()) {
      programs.add((VerifiedProgram) Checker.check(in.bytes(MANY)));
    }
    VerifiedProgram program = programs.get(index);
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
    Hash company = hasSettings && in.bool() ? in.hash() : null;
    return new Accepted(id, instance, imports, signers, company, false, deposit, () -> Bytes.EMPTY);
  }

  private int number() {
    return in.natUpTo(MANY);
  }
}
