package tollgate.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.contract;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.shape;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Encoder;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.state.store.NodeLog;
import tollgate.state.store.Scratch;
import tollgate.state.store.Storage;
import tollgate.state.store.Store;

/** Rules 4 bound neither what a cut writes nor the programs that it loads. The heap must hold. */
class SmallHeapTest {
  private static final int HEAP_MIB = 160;
  private static final Shape PAYING = shape(Linear.of(1));
  private static final ChannelType CALLED = ChannelType.of(PAYING);

  private record FileLog(RandomAccessFile file) implements NodeLog {
    @Override
    public long end() {
      try {
        return file.length();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void append(byte[] bytes, int length) {
      try {
        file.seek(file.length());
        file.write(bytes, 0, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public byte[] read(long offset, int length) {
      try {
        byte[] bytes = new byte[length];
        file.seek(offset);
        file.readFully(bytes);
        return bytes;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private record OneScratchFile(FileLog log) implements Scratch {
    @Override
    public long append(long file, byte[] bytes) {
      log.append(bytes, bytes.length);
      return log.end() - bytes.length;
    }

    @Override
    public byte[] read(long file, long offset, int length) {
      return log.read(offset, length);
    }

    @Override
    public void deleteBefore(long file) {}
  }

  /** The checkpoints are those of a build that kept everything in memory, and was given 8 GiB. */
  @ParameterizedTest
  @CsvSource({"writes, a0e98f8939f36c0d4cacee8a", "programs, 46e279ebeca0259ca2217986"})
  void rules4GiveTheSameCheckpoints(String history, String checkpoint, @TempDir Path folder)
      throws IOException, InterruptedException {
    assertPrints(history, HEAP_MIB, checkpoint, folder);
  }

  @Test
  void fourMillionIdsFitAlsoAtAStartAndAreTooManyUntilTheirWindowsClose(@TempDir Path folder)
      throws IOException, InterruptedException {
    assertPrints("ids", HEAP_MIB, "true 4096000 false", folder);
  }

  /** Its own door closes at 32 MiB of them, but other lanes go on. */
  @Test
  void idsThatOtherLanesBringPastTheCeilingTakeNoMoreHeap(@TempDir Path folder)
      throws IOException, InterruptedException {
    assertPrints("ids", 48, " 4096000 ", folder);
  }

  private void assertPrints(String history, int heapMib, String expected, Path folder)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of(java, "-Xmx" + heapMib + "m", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(history, folder.resolve("log").toString()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).contains(expected);
    assertThat(jvm.waitFor()).isZero();
  }

  public static void main(String[] args) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(args[1], "rw");
        RandomAccessFile scratch = new RandomAccessFile(args[1] + "-scratch", "rw")) {
      Storage storage =
          new Storage(
              new FileLog(file),
              4 << 20,
              64 << 20,
              false,
              new OneScratchFile(new FileLog(scratch)));
      if (args[0].equals("ids")) {
        Store store = new Store(storage);
        System.out.print(rememberManyIds(store).areTooMany());
        JudgedIds again = Commons.open(store).judged();
        System.out.print(" " + again.size());
        again.beginCut(1000 * JudgedIds.SHELF_MS);
        again.endCut(5000);
        System.out.print(" " + again.areTooMany());
        return;
      }
      Exchange exchange =
          new Exchange(Edition.RULES_4, Budget.DEFAULT, 1L << 40, Tariff.DEVELOPMENT, storage)
              .withoutChecks();
      if (args[0].equals("writes")) {
        fireOneHeavyContract(exchange);
      } else {
        callManyLargePrograms(exchange);
      }
      exchange.cut();
      System.out.print(exchange.ledger.checkpoint().hash());
    }
  }

  private static JudgedIds rememberManyIds(Store store) {
    JudgedIds judged = new JudgedIds(store);
    for (int height = 0; height < 4096; height++) {
      for (int i = 0; i < (height % 2 == 0 ? 500 : 1500); i++) {
        judged.add(new Encoder().nat(height).nat(i).digest(), height / 32 * JudgedIds.SHELF_MS);
      }
      judged.endCut(height);
      store.commit();
    }
    return judged;
  }

  /** Each deployment of a batch leaves a firing that holds 4 MiB. */
  private static void fireOneHeavyContract(Exchange exchange) {
    Proc parked = contract(bind(text("n"), PAYING), Collections.nCopies(64, 1), Proc.NIL);
    Proc body = let(text("x".repeat(60_000)), binder(1), parked);
    exchange.cut(exchange.deploy(0, checked(Header.PLAIN, 4, body), it -> it));
    exchange.settle();
    VerifiedProgram call = checked(Header.PLAIN, 2, send(text("n"), PAYING));
    exchange.cutOf(
        List.of(Stream.generate(() -> exchange.deploy(1, call, it -> it)).limit(48).toList()));
  }

  /** Calls wait for their last import, so each cut loads all the others. Then all run at once. */
  private static void callManyLargePrograms(Exchange exchange) {
    Expr dense = apply(Op.LIST, Collections.nCopies(250, apply(Op.LIST)).toArray(Expr[]::new));
    Proc unused =
        contract(bind(text("never"), shape(Linear.of(100_000))), List.of(), evaluating(dense));
    List<Import> imports = new ArrayList<>();
    CheckedCut.Entry last = null;
    for (int i = 0; i <= 120; i++) {
      var published = List.of(new Header.Publication("c" + i, -1, CALLED));
      Header header =
          new Header(List.of(), List.of("payer"), List.of(), published, List.of(), List.of());
      Proc body = par(contract(bind(slot(1), PAYING), List.of(), Proc.NIL), unused);
      if (last != null) {
        exchange.cut(last);
      }
      last = exchange.deploy(0, checked(header, 4, body), it -> it);
      imports.add(
          new Import(new Name(Exchange.main(0).address(), "c" + i), last.authorized().id()));
    }
    for (int from = 0; from < 120; from += 30) {
      List<Import> wanted = new ArrayList<>(imports.subList(from, from + 30));
      wanted.add(imports.getLast());
      var names = wanted.stream().map(it -> new Header.Import(it.name().label(), CALLED)).toList();
      Header header =
          new Header(List.of(), List.of("payer"), names, List.of(), List.of(), List.of());
      Proc[] sends =
          IntStream.rangeClosed(1, 31).mapToObj(i -> send(slot(i), PAYING)).toArray(Proc[]::new);
      exchange.cut(
          exchange.deploy(
              1,
              checked(header, 62, par(sends)),
              it -> {
                wanted.forEach(it::importing);
                return it;
              }));
    }
    exchange.cut(last);
    exchange.settle();
  }

  private static Proc evaluating(Expr value) {
    return new Proc.Par(Collections.nCopies(50, let(value, Pattern.WILDCARD, Proc.NIL)));
  }

  private static VerifiedProgram checked(Header header, long bound, Proc body) {
    Program program = new Program(header, Linear.of(bound), body, "");
    return Checker.check(ProgramCodec.encode(program)).orThrow();
  }
}
