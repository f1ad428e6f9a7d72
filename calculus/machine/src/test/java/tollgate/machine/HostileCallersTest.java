package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.machine.Snippets.pick;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;

/**
 * Whatever callers send, a generated contract that proves with no flag keeps its state and pays
 * each party its due. {@code -Dtollgate.seeds} runs more of them.
 */
class HostileCallersTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 400);
  private static final int CALLS = 12;
  private static final long OFFER = 7;

  private static final Data CARRIER = blob(World.address("carrier").toBytes());

  /** The longest of each kind weigh all that a value may. */
  private static final Map<String, List<Data>> VALUES =
      Map.of(
          "Int",
          LongStream.of(Long.MIN_VALUE, -1, 0, 1, 2, 7, Long.MAX_VALUE / 2 + 1, Long.MAX_VALUE)
              .<Data>mapToObj(Data.Int::new)
              .toList(),
          "String",
          Stream.of(
                  "",
                  "a",
                  "🚚",
                  "${a}${a}",
                  "é".repeat(1000),
                  "f".repeat(40_000),
                  "x".repeat(65_528))
              .<Data>map(Data.Text::new)
              .toList(),
          "ByteArray",
          Stream.of(0, 3, 32, 40_000, 65_528).map(it -> blob(new byte[it])).toList(),
          "List",
          List.of(
              list(), list(Data.NIL), list(text(65_520)), nested(63), new Data.ListOf(ints(8191))),
          "Set",
          Stream.of(ints(0), ints(2), List.of(text(65_520)), ints(8191))
              .<Data>map(Data.SetOf::new)
              .toList(),
          "Map",
          List.of(
              new Data.MapOf(List.of()),
              entry(Data.NIL),
              entry(new Data.Int(Long.MIN_VALUE)),
              entry(text(65_511)),
              new Data.MapOf(ints(4095).stream().map(it -> new Data.Entry(it, it)).toList())),
          "Bool",
          List.of(new Data.Bool(false), new Data.Bool(true)),
          "Address",
          List.of(blob(new byte[32]), blob(World.address("eve").toBytes())),
          "Any",
          List.of(
              Data.NIL, new Data.Uri("rho:id:none"), new Data.Tuple(List.of(text(1), nested(62)))));

  /** What goes in place of an argument, and what a stranger may do beside its call. */
  private static final List<String> NAMES =
      List.of("*own", "[*own]", "{\"a\": *own}", "bundle0{*own}", "{ own!(1) }", "*print");

  private static final List<String> SQUATS =
      List.of("for (@v: Address <- @\"news\") { Nil }", "@\"news\"!(*own)", "@\"news\"!(a)");

  @Test
  void noCallerVoidsOrRobsAnEscrowThatProves() {
    int proved = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      proved += attackEscrow(seed) ? 1 : 0;
    }
    assertThat(proved).isGreaterThan(SEEDS / 8);
  }

  /** Returns whether it proved. */
  static boolean attackEscrow(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    Escrow escrow = Escrow.of(random);
    if (!(Prover.prove(escrow.source()) instanceof Proof first)) {
      return false;
    }
    World world = new World().recounting(false);
    world.deploy("ada", first.program(), CARRIER);
    world.settle();
    if (world.machine.published(World.address("ada"), "call").isEmpty()) {
      return false;
    }
    Options withFirst =
        Options.DEFAULT.withImports(Imports.NONE.withSources(_ -> Optional.of(escrow.source())));
    int upgradeAt = escrow.upgrade().isEmpty() ? -1 : random.nextInt(CALLS);
    for (int call = 0; call < CALLS; call++) {
      if (call == upgradeAt && Prover.prove(escrow.upgrade(), withFirst) instanceof Proof second) {
        world.deploy("ada", second.program(), CARRIER);
      }
      call(world, escrow, random);
      if (random.nextBoolean()) {
        world.settle();
      }
    }
    drain(world);
    world.cutAt(Escrow.CLOSE_MS);
    drain(world);
    if (world.machine.published(World.address("ada"), "close").isPresent()) {
      world.deploy("ada", "import close\nclose!()");
      drain(world);
    }

    List<String> output = world.history.stream().flatMap(it -> it.output().stream()).toList();
    int served = Collections.frequency(output, "\"served\"");
    String story =
        "seed %d%n%s%n%s%n%s"
            .formatted(
                seed,
                escrow.source(),
                escrow.upgrade(),
                world.history.stream()
                    .flatMap(it -> it.notices().stream())
                    .filter(it -> it.program().equals(first.program().hash()) || upgradeAt >= 0)
                    .map(
                        it ->
                            "%s at %d:%d: %s"
                                .formatted(it.kind(), it.line(), it.column(), it.detail()))
                    .distinct()
                    .toList());
    assertThat(output).as(story).hasSize(served + 1).endsWith("" + served);
    assertThat(Stream.of("carrier", "ada.wallet", "eve.wallet").map(world::balance))
        .as(story)
        .containsExactly(500 + OFFER * served, -500L, -OFFER * served);
    return true;
  }

  /** Most values have the type that is expected, so that they get past a sort. */
  private static void call(World world, Escrow escrow, Random random) {
    List<Data> values = new ArrayList<>();
    List<String> fields = new ArrayList<>();
    List<String> sorts = new ArrayList<>();
    for (String expected : escrow.types()) {
      boolean isFree = expected.equals("Any") || random.nextInt(6) == 0;
      String type = isFree ? pick(Snippets.TYPES, random) : expected;
      fields.add(
          isFree && random.nextInt(4) == 0 ? pick(NAMES, random) : values.isEmpty() ? "a" : "b");
      values.add(pick(VALUES.get(type), random));
      sorts.add(type);
    }
    String source =
        """
        param a: %s, b: %s
        purse wallet
        import call
        new own, print(`rho:io:stderr`) in { call!(%s, draw(wallet, %d)) | %s }"""
            .formatted(
                sorts.getFirst(),
                sorts.getLast(),
                String.join(", ", fields),
                OFFER,
                random.nextInt(4) == 0 ? pick(SQUATS, random) : "Nil");
    if (world.attempt(source) instanceof Proof proof
        && proof.program().instantiate(values, List.of(Hash.ZERO, Hash.ZERO)) instanceof Instance) {
      // Enough to double a number until it overflows, or to nest a value too deep.
      for (int times = random.nextInt(3 * CALLS) == 0 ? 70 : 1; times > 0; times--) {
        world.deploy("eve", proof.program(), values.toArray(Data[]::new));
      }
    }
  }

  /** Timers that calls set are due a few cuts later, one after another. */
  private static void drain(World world) {
    for (int quiet = 0; quiet < 3; ) {
      int before = world.history.size();
      world.settle();
      quiet = world.history.size() == before ? quiet + 1 : 0;
    }
  }

  private static Data blob(byte[] bytes) {
    return new Data.Blob(Bytes.wrap(bytes));
  }

  private static Data text(int length) {
    return new Data.Text("x".repeat(length));
  }

  private static Data list(Data... items) {
    return new Data.ListOf(List.of(items));
  }

  private static Data nested(int depth) {
    return depth == 0 ? Data.NIL : list(nested(depth - 1));
  }

  private static Data entry(Data value) {
    return new Data.MapOf(List.of(new Data.Entry(new Data.Text("a"), value)));
  }

  private static List<Data> ints(int count) {
    return LongStream.range(0, count).<Data>mapToObj(Data.Int::new).toList();
  }
}
