package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.crypto.SigningKey;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.load.Desk;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Admitted;
import tollgate.protocol.Amount;
import tollgate.protocol.Authorized;
import tollgate.protocol.Genesis;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.Applied;
import tollgate.state.CheckedCut;
import tollgate.state.Ledger;

/** Many users who call the examples on a ledger in memory. Each has one purse. */
final class Crowd {
  private static final long BALANCE = 1_000_000_000_000L;
  private static final int CALLS_PER_CUT = 500;
  private static final Path EXAMPLES = Path.of(System.getProperty("tollgate.root"), "examples");

  private final Map<Path, VerifiedProgram> programs = new ConcurrentHashMap<>();
  private final AtomicLong nonce = new AtomicLong();
  private final List<SigningKey> keys;
  private final Ledger ledger;
  private long nowMs = Desk.START_MS;

  /** The work that the machine counted for the last calls. */
  long workTicks;

  Crowd(int users) {
    keys =
        IntStream.range(0, users)
            .parallel()
            .mapToObj(user -> new SigningKey(Hash.ofText("user " + user).toBytes()))
            .toList();
    ledger =
        Ledger.create(
            Genesis.of(
                IntStream.range(0, users)
                    .mapToObj(user -> new Amount(address(user), BALANCE))
                    .toList()));
  }

  Hash address(int user) {
    return Purse.of(keys.get(user).publicKey()).address();
  }

  long gain(int user) {
    return ledger.balance(address(user)) - BALANCE;
  }

  long height() {
    return ledger.checkpoint().height();
  }

  long held() {
    return ledger.checkpoint().supply().held();
  }

  /** A call of an example, all of whose purses are the user's. */
  Invocation by(int user, String file, Object... arguments) {
    VerifiedProgram program = programs.computeIfAbsent(EXAMPLES.resolve(file), Crowd::prove);
    Invocation call = new Invocation(program, keys.get(user)).arguments(arguments);
    program.program().header().purses().stream()
        .skip(1)
        .forEach(_ -> call.purse(Purse.of(keys.get(user).publicKey())));
    return call;
  }

  Receipt run(Invocation call) {
    return run(List.of(call)).getFirst();
  }

  /** Makes so many calls, none of which may fault. */
  void fill(int calls, IntFunction<Invocation> call) {
    for (int first = 0; first < calls; first += CALLS_PER_CUT) {
      run(IntStream.range(first, Math.min(calls, first + CALLS_PER_CUT)).mapToObj(call).toList());
    }
  }

  /** Moves the clock on, and lets all that it sets off finish. Returns what was printed. */
  List<String> waitUntil(long timeMs) {
    nowMs = timeMs;
    List<Receipt> receipts = new ArrayList<>();
    Applied applied;
    do {
      applied = cut(List.of());
      receipts.addAll(applied.receipts());
    } while (applied.hasCarriedWork());
    return Exchange.output(receipts);
  }

  private List<Receipt> run(List<Invocation> calls) {
    workTicks = 0;
    List<CheckedCut.Entry> entries = calls.parallelStream().map(this::entry).toList();
    List<Receipt> done = new ArrayList<>();
    for (; done.size() < calls.size(); entries = List.of()) {
      List<Receipt> receipts = cut(entries).receipts();
      assertThat(receipts)
          .allMatch(it -> it.effects().faults().isEmpty() && it.status() != Receipt.Status.REFUSED);
      receipts.stream().filter(it -> it.status().isFinal()).forEach(done::add);
    }
    return done;
  }

  private Applied cut(List<CheckedCut.Entry> entries) {
    nowMs += 100;
    Applied applied =
        ledger.apply(
            new CheckedCut(
                ledger.checkpoint().height() + 1,
                Hash.ZERO,
                nowMs,
                List.of(new CheckedCut.Lane(0, entries))));
    workTicks += applied.workTicks();
    return applied;
  }

  private CheckedCut.Entry entry(Invocation call) {
    var deployment =
        call.sign(Desk.DOMAIN, Window.starting(nowMs, 60_000), nonce.incrementAndGet());
    return new CheckedCut.Entry(
        Authorized.check(deployment, Desk.DOMAIN).orThrow(),
        Admitted.program(deployment).orThrow());
  }

  private static VerifiedProgram prove(Path file) {
    Imports siblings = Imports.fromSources(name -> read(file.resolveSibling(name)));
    return Prover.prove(read(file), Options.DEFAULT.withImports(siblings)).orThrow().program();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
