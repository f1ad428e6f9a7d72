package tollgate.state;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tollgate.kernel.Data;
import tollgate.kernel.check.Checker;
import tollgate.kernel.hostile.Family;
import tollgate.machine.Budget;
import tollgate.machine.value.Code;
import tollgate.machine.value.Value;

/**
 * Prints figures for the journal. Run it on this module's test class path, with {@code
 * -Dtollgate.root} and the serial collector. {@code heap} compares what hogs really keep with what
 * is counted; {@code programs} and {@code lodgings} do so for code and for purses; {@code full}
 * reaches both ceilings; {@code bursts} times the cuts that are not sliced.
 */
@SuppressWarnings("ReachabilityFenceUsage") // After an exception there is nothing left to measure.
final class Measurements {
  private static final String HOG =
      """
      param x, n: Nat
      new loop, own, insert(`rho:registry:insertArbitrary`) in {
        @"escaped"!(*own) | for (<- @"retire") { retire() } |
        contract loop(@i) = { if (i > 0) { %s | loop!(i - 1) } } | loop!(n)
      }
      """;

  private record Hog(String term, Data argument) {}

  private Measurements() {}

  public static void main(String[] args) {
    switch (args[0]) {
      case "heap" -> hogs().forEach(Measurements::heap);
      case "programs" -> programs();
      case "lodgings" -> lodgings();
      case "full" -> BothFull.measure();
      default -> IntStream.range(0, 4).forEach(_ -> bursts());
    }
  }

  private static Map<String, Hog> hogs() {
    Data text = new Data.Text("я" + "x".repeat(32_000));
    Map<String, Hog> hogs = new LinkedHashMap<>();
    hogs.put("Ints on one name", new Hog("@\"a\"!(i)", Data.NIL));
    hogs.put("a new name each", new Hog("new c in { c!(i) | own!(*c) }", Data.NIL));
    hogs.put("an open name each", new Hog("@i!(i)", Data.NIL));
    hogs.put(
        "receives", new Hog("for (@=i <- @i) { Nil } until 1000000000 else { Nil }", Data.NIL));
    hogs.put("joins", new Hog("for (<- @(i, 1) & <- @(i, 2) & <- @(i, 3)) { Nil }", Data.NIL));
    hogs.put("timers", new Hog("own!(i) at 1000000000", Data.NIL));
    hogs.put("the registry", new Hog("insert!(i, *own)", Data.NIL));
    hogs.put("long texts", new Hog("own!(x.slice(0, 16000 + i % 9000))", text));
    hogs.put("short texts", new Hog("own!(" + "x.slice(0, 1), ".repeat(15) + "i)", text));
    hogs.put("nested lists", new Hog("own!(" + "[".repeat(60) + "i" + "]".repeat(60) + ")", text));
    hogs.put("lists of Ints", new Hog("own!([" + "i + 1, ".repeat(200) + "i])", Data.NIL));
    hogs.put("quotes", new Hog("own!({ " + "@\"q\"!(i) | ".repeat(50) + "Nil })", Data.NIL));
    return hogs;
  }

  private static void heap(String name, Hog hog) {
    Exchange exchange = new Exchange(Budget.DEFAULT).withoutChecks();
    Cut.Entry entry = exchange.deploy(1, HOG.formatted(hog.term()), hog.argument(), count(25_000));
    compareHeap(name, exchange, entry);
  }

  private static void compareHeap(String name, Exchange exchange, Cut.Entry entry) {
    long before = heapBytes();
    exchange.cut(entry);
    exchange.settle();
    double counted = exchange.ledger.keptBytes();
    long live = heapBytes() - before;
    Ledger restored = exchange.restored();
    long afterRestoring = heapBytes() - before - live;
    System.out.printf(
        "%-18s counted %4.1f MiB; real/counted %.2f, restored %.2f%n",
        name, counted / (1 << 20), live / counted, afterRestoring / counted);
    Reference.reachabilityFence(List.of(exchange, restored));
  }

  private static void lodgings() {
    String source =
        """
        param n: Nat
        new pay in {
          pay!(n, draw(payer, n)) |
          contract pay(@i, @funds) = {
            if (i > 0) {
              split funds at 1 into one, rest {
                deposit(one, ("%s" ++ (100000 + i).toString()).toUtf8Bytes()) | pay!(i - 1, rest)
              } else { Nil }
            }
          }
        }"""
            .formatted("x".repeat(26));
    Exchange exchange = new Exchange(Budget.DEFAULT.withPursesMax(0)).withoutChecks();
    compareHeap("lodgings", exchange, exchange.deploy(1, source, count(30_000)));
  }

  private static void programs() {
    for (Family family : Family.values()) {
      if (family.isValid()) {
        program(family.name(), family.program(60_000, 1), List.of());
      }
    }
    Data nested = Data.NIL;
    for (int depth = 0; depth < 60; depth++) {
      nested = new Data.ListOf(List.of(nested));
    }
    String source = "@0!(" + "[".repeat(60) + "Nil" + "]".repeat(60) + ") | ";
    program(
        "nested literals",
        Exchange.prove(source.repeat(100) + "Nil").bytes(),
        Collections.nCopies(100, nested));
    program("auction.rho", Exchange.prove(Exchange.example("auction.rho")).bytes(), List.of());
  }

  private static void program(String name, byte[] bytes, List<Data> literals) {
    List<Object> kept = new ArrayList<>();
    long counted = 0;
    long before = heapBytes();
    for (int copy = 0; copy < 20; copy++) {
      Code code = new Code(Checker.check(bytes.clone()).orThrow());
      kept.addAll(List.of(code, bytes.clone()));
      literals.forEach(literal -> kept.add(Value.of(literal)));
      counted += code.footprint();
    }
    double real = heapBytes() - before;
    System.out.printf(
        "%-22s %5d bytes: %5.1f of heap each; real/counted %.2f%n",
        name, bytes.length, real / 20 / bytes.length, real / counted);
    Reference.reachabilityFence(kept);
  }

  private static void bursts() {
    String own = HOG.formatted("own!(i)");
    String backlog = own.replace("retire()", "contract own(_) = { Nil }");
    System.out.printf(
        "the worst cut, in ms: a backlog %.1f, a retirement %.1f, a stack %.1f%n",
        worstCutMs(filled(backlog), "@\"retire\"!()"),
        worstCutMs(filled(own), "@\"retire\"!()"),
        worstCutMs(paidInto(), "@\"retire\"!()"));
  }

  private static Exchange filled(String source) {
    Exchange exchange = new Exchange(Budget.DEFAULT).withoutChecks();
    exchange.cut(exchange.deploy(1, source, new Data.Text("x".repeat(32)), count(16_000)));
    exchange.settle();
    return exchange;
  }

  /** A stack of as many runs as a signer has room for, each with a home of its own. */
  private static Exchange paidInto() {
    return filled(
        """
        param x, n: Nat
        new loop, pot in {
          for (<- @"retire") { retire() } | for (<- @"never"; _ <- pot) { Nil } |
          contract loop(@i, @rest, @all) = {
            if (i > 0) {
              split rest at 1 into one, left {
                loop!(i - 1, left, join(all, rehome(one, (i, x).toByteArray().slice(0, 32))))
              } else { Nil }
            } else { pot!(all) }
          } | loop!(60000, draw(payer, 60000), ())
        }
        """);
  }

  private static double worstCutMs(Exchange exchange, String trigger) {
    long keptBytes = exchange.ledger.keptBytes();
    Cut.Entry[] entries = {exchange.deploy(2, trigger)};
    long worstNanos = 0;
    do {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      exchange.cut(entries);
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
      worstNanos = Math.max(worstNanos, nanos);
      entries = new Cut.Entry[0];
    } while (exchange.ledger.sizes().running() > 0);
    System.out.printf("(%,d KiB to %,d) ", keptBytes >> 10, exchange.ledger.keptBytes() >> 10);
    return worstNanos / 1e6;
  }

  private static Data count(long value) {
    return new Data.Int(value);
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
