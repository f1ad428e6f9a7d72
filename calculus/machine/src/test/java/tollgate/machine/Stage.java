package tollgate.machine;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.state.RecordSource;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;

/**
 * A machine that stops a cut when it is full, over records that take next to no heap until they are
 * read, as on a disk. It notes the most that any cut or read allocated.
 */
final class Stage implements RecordSource {
  private static final Hash USER = Hash.ofText("user");
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Of every cut's ticks, reports and records. */
  Hash trace = Hash.ZERO;

  long mostTicks;
  long mostBytesByACut;
  long mostBytesByARead;
  final List<Notice> notices = new ArrayList<>();

  private final Map<Hash, Deflated> records = new HashMap<>();
  private final List<Accepted> pending = new ArrayList<>();
  private final Machine machine;
  private long deployments;
  private long height;
  private long timeMs;

  Stage(Function<RecordSource, Machine> open) {
    machine = open.apply(this);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Deflated(byte[] bytes, int length) {
    static Deflated of(byte[] record) {
      try (var in = new DeflaterInputStream(new ByteArrayInputStream(record))) {
        return new Deflated(in.readAllBytes(), record.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    byte[] inflate() {
      try (var in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
        byte[] record = new byte[length];
        in.readNBytes(record, 0, length);
        return record;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public byte[] get(Hash key) {
    return records.containsKey(key) ? records.get(key).inflate() : null;
  }

  @Override
  public Iterable<byte[]> all() {
    return records.values().stream().map(Deflated::inflate).toList();
  }

  void deploy(String source) {
    Imports imports =
        Imports.NONE.orLookup(spec -> machine.published(USER, spec.label()).map(Publication::type));
    Options options = Options.DEFAULT.withImports(imports).allowingFaults().acceptingTolls();
    deploy(Prover.prove(source, options.withoutSource()).orThrow().program());
  }

  void deploy(Program program) {
    deploy(Checker.check(ProgramCodec.encode(program)).orThrow());
  }

  private void deploy(VerifiedProgram program) {
    Instance instance = program.instantiate(List.of(), List.of(USER)).instanceOrThrow();
    List<Publication> imports =
        program.program().header().imports().stream()
            .map(each -> machine.published(USER, each.name()).orElseThrow())
            .toList();
    Hash id = Hash.ofText("deployment " + deployments++);
    pending.add(new Accepted(id, instance, imports, List.of(USER), Deposit.NONE));
  }

  /** Runs cuts until nothing is pending or carried. */
  void settle() {
    do {
      cut();
    } while (!pending.isEmpty() || machine.carried() > 0);
  }

  void await(long ms) {
    timeMs += ms;
    settle();
  }

  /** What is read from now on is the next cut's merge. */
  void beginCut() {
    machine.beginCut();
  }

  void readShapes(String openName) {
    read(() -> machine.openShapes(new Data.Text(openName)));
  }

  void readHoldings() {
    read(() -> machine.holdings(USER, 100));
  }

  /** Looks for a key that no message has. */
  void readPages(String label) {
    for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
      var query = new Contents.Query(Optional.empty(), Optional.of(Data.NIL), next.getAsLong(), 50);
      next = read(() -> machine.contents(USER, label, query)).orElseThrow().next();
    }
  }

  private <T> T read(Supplier<T> query) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    T answer = query.get();
    mostBytesByARead =
        Math.max(mostBytesByARead, THREADS.getCurrentThreadAllocatedBytes() - before);
    return answer;
  }

  private void cut() {
    timeMs += 100;
    long before = THREADS.getCurrentThreadAllocatedBytes();
    Machine.OpenCut open =
        machine.open(
            ++height, timeMs, List.of(), List.copyOf(pending), 0, _ -> 1L << 50, Workers.NONE);
    pending.subList(0, open.started()).clear();
    Outcome outcome = open.close(List.of(), _ -> false);
    mostBytesByACut = Math.max(mostBytesByACut, THREADS.getCurrentThreadAllocatedBytes() - before);
    mostTicks = Math.max(mostTicks, outcome.ticks());
    outcome.progress().forEach(each -> notices.addAll(each.notices()));
    trace = new Encoder().hash(trace).hash(Tape.digestOf(outcome)).digest();
    for (Outcome.Change change : outcome.changes()) {
      records.compute(
          change.key(), (_, _) -> change.value() == null ? null : Deflated.of(change.value()));
    }
  }
}
