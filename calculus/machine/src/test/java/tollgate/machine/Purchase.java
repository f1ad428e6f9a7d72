package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.kernel.Limits;
import tollgate.machine.value.Fault;

/**
 * A way to get the most work or the most lasting state for a token: one dear term, repeated in a
 * loop over the largest arguments that the limits allow.
 *
 * @param term it may use the arguments {@code x} and {@code y}, and the counter {@code i}
 * @param setting a program that runs first, and is not counted
 */
record Purchase(String name, String term, Data x, Data y, String setting) {
  private static final int REPEATS = 10;
  private static final int BYTES_MAX = Limits.VALUE_BYTES_MAX - Limits.NODE_BYTES;
  private static final int ITEMS_MAX = Limits.ITEMS_MAX - 1;
  private static final Data LIST = numbers(ITEMS_MAX);

  /** One step's worth for a bulk primitive. */
  private static final Data CHUNK_LIST = numbers(ITEMS_MAX / 2);

  private static final String CROWD =
      """
      new loop in {
        contract loop(@i) = { if (i > 0) { for (@[_] <- @"c") { Nil } | loop!(i - 1) } } | loop!(5000)
      }
      """;

  static final List<Purchase> ALL =
      List.of(
          new Purchase("add", unused("i + 1"), Data.NIL),
          new Purchase(
              "caught fault", "try { " + unused("i / x") + " } else { Nil }", new Data.Int(0)),
          new Purchase("compare lists", unused("x == y"), LIST, numbers(ITEMS_MAX), "Nil"),
          new Purchase("list to set", unused("x.toSet()"), CHUNK_LIST),
          new Purchase(
              "set pattern", unused("x matches Set(" + "~Int, ".repeat(30) + "_ ..._)"), set()),
          new Purchase("print", "out!(x)", LIST),
          new Purchase("keccak", "keccak!(x, *sink)", blob(BYTES_MAX)),
          new Purchase(
              "secp256k1", "secp!(x, y, " + generator() + ", *sink)", blob(32), signature(), "Nil"),
          new Purchase("long open name", "@x!()", LIST),
          new Purchase("failed matches", "@\"c\"!(i)", Data.NIL, Data.NIL, CROWD),
          new Purchase("park messages", "@\"d\"!(i)", Data.NIL),
          new Purchase("park wide messages", "@\"d\"!(" + "x, ".repeat(15) + "x)", blob(248)),
          new Purchase(
              "park slices of a list", "@\"d\"!(" + slices("x.slice(i, 3%d#)") + ")", CHUNK_LIST),
          new Purchase(
              "park fresh bytes", "@\"d\"!(" + slices("x.slice(i, 32%d#)") + ")", blob(32_760)));

  Purchase(String name, String term, Data x) {
    this(name, term, x, Data.NIL, "Nil");
  }

  /** What each of the term's tokens bought, and the most time and state of any one cut. */
  record Price(long nanos, long bytes, long worstCutNanos, long worstCutBytes) {}

  /** Runs so many turns of the loop. The tokens of the same loop with no term are not counted. */
  Price price(int turns) {
    World idle = new Purchase(name, "Nil", x, y, setting).prepare(turns);
    idle.settle();
    World world = prepare(turns);
    long bytes = -world.storedBytes();
    long nanos = 0;
    long worstCutNanos = 0;
    long worstCutBytes = 0;
    do {
      long bytesBefore = world.storedBytes();
      world.cut();
      worstCutBytes = Math.max(worstCutBytes, world.storedBytes() - bytesBefore);
      nanos += world.lastCutNanos;
      worstCutNanos = Math.max(worstCutNanos, world.lastCutNanos);
    } while (world.machine.carried() > 0);
    assertThat(world.history)
        .flatMap(Progress::notices)
        .allMatch(notice -> notice.reason() == Fault.Reason.CROWDED);
    long tokens = world.machine.totals().spent() - idle.machine.totals().spent();
    return new Price(
        nanos / tokens, (bytes + world.storedBytes()) / tokens, worstCutNanos, worstCutBytes);
  }

  private World prepare(int turns) {
    World world = new World();
    world.deploy("host", setting);
    world.settle();
    // More would be more than one activation may make or publish.
    int repeats = term.contains("slice") ? 1 : REPEATS;
    List<String> terms =
        IntStream.range(0, repeats).mapToObj(n -> term.replace("#", "" + n)).toList();
    String source =
        """
        param x, y, turns: Nat
        new loop, sink, out(`rho:io:stdout`), keccak(`rho:crypto:keccak256Hash`),
            secp(`rho:crypto:secp256k1Verify`) in {
          contract loop(@i) = { if (i > 0) { %s | loop!(i - 1) } } | loop!(turns)
        }
        """
            .formatted(String.join(" | ", terms));
    world.deploy("buyer", source, x, y, new Data.Int(turns));
    return world;
  }

  private static String unused(String expression) {
    return "match " + expression + " { _ => Nil }";
  }

  /** As many different slices as a message has room for. */
  private static String slices(String slice) {
    return IntStream.range(0, Limits.ARITY_MAX)
        .mapToObj(field -> slice.formatted(60 + field))
        .collect(Collectors.joining(", "));
  }

  private static Data numbers(int count) {
    List<Data> items = new ArrayList<>();
    IntStream.range(0, count).forEach(i -> items.add(new Data.Int(Long.MIN_VALUE + i)));
    Collections.shuffle(items, new Random(1));
    return new Data.ListOf(items);
  }

  /** Every item of a pattern has to pass all the Ints to reach a member that it fits. */
  private static Data set() {
    List<Data> members = new ArrayList<>(numbers(300).children());
    IntStream.range(0, 31).forEach(i -> members.add(new Data.Text("" + i)));
    return new Data.SetOf(members);
  }

  private static Data blob(int length) {
    byte[] bytes = new byte[length];
    new Random(2).nextBytes(bytes);
    return new Data.Blob(Bytes.wrap(bytes));
  }

  /** Well-formed, so that it is not refused before the curve arithmetic. */
  private static Data signature() {
    return new Data.Blob(Bytes.fromHex("3044" + ("0220" + "5a".repeat(32)).repeat(2)));
  }

  private static String generator() {
    return "\"0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798\".hexToBytes()";
  }

  @Override
  public String toString() {
    return name;
  }
}
