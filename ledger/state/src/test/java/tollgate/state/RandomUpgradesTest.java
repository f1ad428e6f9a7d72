package tollgate.state;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Item;
import tollgate.protocol.Receipt;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

/**
 * Random upgrades that add columns, members and imports, against a model that is only text. After
 * each cut the exchange recounts all deposits, and compares with a ledger from a snapshot.
 */
class RandomUpgradesTest {
  /** A new column's type, a value in the source, and how that and its blank are printed. */
  private record Column(String type, String source, String filled, String blank) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("Nat", "7", "7", "0"),
          new Column("Bool", "true", "true", "false"),
          new Column("String<250>", "\"x\"", "\"x\"", "\"\""),
          new Column("Option<State>", "some(State.M0)", "[\"M0\"]", "[]"),
          new Column("Option<Option<Int>>", "some(none)", "[[]]", "[]"),
          new Column("List<Nat, 20>", "[1, 2]", "[1, 2]", "[]"),
          new Column("(Int, Option<String<200>>)", "(3, some(\"y\"))", "(3, [\"y\"])", "(0, [])"));

  @SuppressWarnings("InlineFormatString") // A whole source reads better apart.
  private static final String LOADS =
      """
      ends by 5000000 to owner upgradable<16> by owner after 1000 {
        enum State { %s }
        table loads: Nat -> (pay: Stack, state: State%s)
        method post(id: Nat, state: State, pay: Stack) { loads.put(id, (pay, state%s)) }
        method drop(id: Nat) { loads.remove(id) }
        method mark(id: Nat) { fill(id) }
        method later(id: Nat) { fill(id) at now() + 1500 }
        method move(id: Nat) { let (_, load) = loads.takeFirst() else return; loads.put(id, load) }
        method show(id: Nat) { emit(loads.get(id) else return) }
        private method fill(id: Nat) {
          var load = loads.take(id) else return
          %s
          loads.put(id, load)
        }
      }
      """;

  private static final int USERS = 4;

  private record Timer(long dueMs, int id) {}

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(100, 1 << 30));
  private final ServiceStory story = new ServiceStory(exchange);

  private final List<Column> columns = new ArrayList<>();
  private final TreeMap<Integer, List<String>> rows = new TreeMap<>();
  private final List<Timer> timers = new ArrayList<>();
  private int members = 1;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rowsKeepTheirValuesAndDepositsGoBackAsTheyWerePaid(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    long keptAtFirst = exchange.ledger.keptBytes();
    Published s = story.deploy("s", source());
    for (int step = 0; step < 70; step++) {
      if (step % 14 == 13) {
        upgrade(s, random);
      } else {
        call(s, random);
      }
      assertThat(story.read(s, new Query.Rows("loads", List.of(), null, 9)))
          .isEqualTo(
              rows.keySet().stream()
                  .map(id -> "(" + id + ", " + printed(id) + ")")
                  .collect(joining(", ", "[", "]")));
    }
    exchange.runOut();

    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptAtFirst);
    for (int user = 1; user <= USERS; user++) {
      assertThat(exchange.money(user)).isEqualTo(Exchange.MONEY);
      assertThat(exchange.ledger.balance(Exchange.main(user).address()))
          .isEqualTo(Exchange.FUEL - burntBy(user));
    }
  }

  private long burntBy(int user) {
    return exchange.receipts.stream()
        .flatMap(it -> it.items().stream())
        .filter(it -> it.kind() == Item.Kind.FUEL)
        .filter(it -> it.purse().equals(Exchange.main(user).address()))
        .mapToLong(it -> -it.amount())
        .sum();
  }

  /** Timers that are due during the notice run under the old code. */
  private void upgrade(Published s, Random random) {
    exchange.nowMs += 2000;
    exchange.cut();
    runTimers();
    int id = random.nextInt(5);
    story.call(1, "s.later(%d)".formatted(id), s);
    timers.add(new Timer(exchange.nowMs + 1500, id));

    members += random.nextInt(2);
    for (int more = random.nextInt(3); more > 0; more--) {
      Column column = COLUMNS.get(random.nextInt(COLUMNS.size()));
      columns.add(column);
      rows.values().forEach(it -> it.add(column.blank()));
    }
    assertThat(Exchange.faults(story.upgrade(s, source()))).isEmpty();
  }

  private void call(Published s, Random random) {
    int id = random.nextInt(5);
    int member = random.nextInt(members + 1);
    int pay = 1 + random.nextInt(9);
    String method =
        List.of("post", "post", "drop", "mark", "later", "move", "show").get(random.nextInt(7));
    String more = method.equals("post") ? ", \"M\" ++ \"%d\", draw(wallet, %d)" : "";
    String body = "s.%s(%d%s)".formatted(method, id, more.formatted(member, pay));
    Receipt receipt = story.call(1 + random.nextInt(USERS), body, s);
    runTimers();

    boolean isStrange = method.equals("post") && member == members;
    assertThat(Exchange.faults(receipt)).hasSize(isStrange ? 1 : 0);
    switch (isStrange ? "" : method) {
      case "post" -> {
        rows.put(id, new ArrayList<>(List.of(String.valueOf(pay), "\"M" + member + "\"")));
        columns.forEach(it -> rows.get(id).add(it.filled()));
      }
      case "drop" -> rows.remove(id);
      case "mark" -> fill(id);
      case "later" -> timers.add(new Timer(exchange.nowMs + 1500, id));
      case "move" -> {
        if (!rows.isEmpty()) {
          rows.put(id, rows.pollFirstEntry().getValue());
        }
      }
      case "show" ->
          assertThat(receipt.effects().events().stream().map(it -> it.value()))
              .isEqualTo(rows.containsKey(id) ? List.of(printed(id)) : List.of());
      default -> {}
    }
  }

  private void runTimers() {
    while (!timers.isEmpty() && timers.getFirst().dueMs() <= exchange.nowMs) {
      fill(timers.removeFirst().id());
    }
  }

  private void fill(int id) {
    if (rows.containsKey(id) && !columns.isEmpty()) {
      rows.get(id).set(1 + columns.size(), columns.getLast().filled());
    }
  }

  private String printed(int id) {
    return "(" + String.join(", ", rows.get(id)) + ")";
  }

  /** New members come first, since their order must not matter. */
  private String source() {
    int count = columns.size();
    return LOADS.formatted(
        IntStream.range(0, members).mapToObj(i -> "M" + (members - 1 - i)).collect(joining(", ")),
        IntStream.range(0, count)
            .mapToObj(i -> ", c" + i + ": " + columns.get(i).type())
            .collect(joining()),
        columns.stream().map(it -> ", " + it.source()).collect(joining()),
        count == 0 ? "" : "load.c" + (count - 1) + " = " + columns.getLast().source());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aServiceGainsJustTheImportsThatDoNotLeadBack(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    Map<Published, List<Published>> imports = new HashMap<>();
    List<Published> all = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      all.add(story.deploy("s" + i, relay(i, List.of())));
      imports.put(all.getLast(), List.of());
    }
    for (int round = 0; round < 10; round++) {
      // Two are posted within one notice, and each is judged when it is posted and when it is due.
      Map<Integer, List<Published>> posted = new TreeMap<>();
      int first = random.nextInt(5);
      for (int i : List.of(first, first + 1)) {
        Published service = all.get(i);
        Published partner = all.get(random.nextBoolean() ? 2 * first + 1 - i : random.nextInt(6));
        List<Published> next = new ArrayList<>(imports.get(service));
        if (!next.contains(partner)) {
          next.add(partner);
          var code = story.successor(service, relay(i, next), next.toArray(Published[]::new));
          boolean isCircle = leads(imports, partner, service);
          assertThat(Exchange.faults(story.post(0, service, code.orThrow().program().bytes())))
              .hasSize(isCircle ? 1 : 0);
          posted.put(i, isCircle ? imports.get(service) : next);
        }
      }
      for (int cuts = 0; cuts < 22; cuts++) {
        exchange.cut();
      }
      posted.forEach(
          (i, next) -> {
            if (next.stream().noneMatch(it -> leads(imports, it, all.get(i)))) {
              imports.put(all.get(i), next);
            }
          });
      for (Published service : all) {
        List<Published> partners = imports.get(service);
        assertThat(story.running(service).header().imports()).hasSameSizeAs(partners);
        for (Published it : partners) {
          assertThat(story.read(service, new Query.View("via_" + it.label(), List.of())))
              .isEqualTo(String.valueOf(all.indexOf(it)));
        }
      }
    }
  }

  private static boolean leads(
      Map<Published, List<Published>> imports, Published from, Published to) {
    return from.equals(to) || imports.get(from).stream().anyMatch(it -> leads(imports, it, to));
  }

  private static String relay(int number, List<Published> partners) {
    return partners.stream()
        .map(it -> "view via_%s(): Nat { return %1$s.ask() }\n".formatted(it.label()))
        .collect(
            joining(
                "",
                "ends never upgradable by owner after 1000 { view ask(): Nat { return %d }\n"
                    .formatted(number),
                "}"));
  }
}
