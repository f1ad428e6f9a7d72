package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.Service;
import tollgate.machine.Budget;
import tollgate.protocol.Item;
import tollgate.protocol.Receipt;
import tollgate.state.ServiceStory.Published;

/**
 * Random contracts of both engines split, join, rehome, store and pay several users' money. Each
 * receipt must show what a {@link CoinModel} saw. {@code -Dtollgate.seeds=N} searches further.
 */
class RandomPaymentsTest {
  private static final int USERS = 4;
  private static final List<Hash> WALLETS =
      IntStream.range(0, USERS).mapToObj(user -> Exchange.wallet(user).address()).toList();

  /** Code with a hole for what follows, and the same on the model. */
  private record Step(String code, Runnable play) {
    static Step of(String code, Runnable... acts) {
      return new Step(code, () -> Stream.of(acts).forEach(Runnable::run));
    }

    Step then(Step next) {
      return of(with(next.code), play, next.play);
    }

    String with(String rest) {
      return code.replace("...", rest);
    }
  }

  private final CoinModel model = new CoinModel();
  private Exchange exchange = new Exchange(Budget.DEFAULT);
  private ServiceStory story = new ServiceStory(exchange);
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tollgate.seeds", 6));
  }

  /** A call sets two timers, which share a receipt. Odd seeds move an asset. */
  @ParameterizedTest
  @MethodSource("seeds")
  void services(int seed) {
    random = new Random(new Random(seed).nextLong());
    boolean isAsset = seed % 2 == 1;
    List<Step> bodies = new ArrayList<>();
    StringBuilder source =
        new StringBuilder(
            """
        ends never {
          asset coin
          method issue() { deposit(mint(coin, 1000), caller()) }
          cell a: Stack; cell b: Stack; cell c: Stack
          table rows: Nat -> Stack
        """);
    for (int i = 0; i < 8; i++) {
      Step body =
          Step.of(
              "a = join(a, s, %s); ...".formatted(address(0)),
              () -> model.move("s", "a"),
              () -> model.rehome("a", 0));
      for (int left = random.nextInt(3, 12); left > 0; left--) {
        body = body.then(serviceStep(isAsset));
      }
      bodies.add(body);
      String timers = i < 4 ? "m%d(b) at now(); m%d(()) at now()".formatted(4 + i, 7 - i) : "";
      source.append(
          "%s method m%d(s: Stack) { %s }\n"
              .formatted(i < 4 ? "" : "private", i, body.with(timers)));
    }
    Published box =
        story.deploy("box", (source + "}").replace("Stack", isAsset ? "Stack<coin>" : "Stack"));
    story.name("usd", new Service.Asset("coin", false).idIn(box.entry().authorized().id()));
    IntStream.range(0, USERS).forEach(user -> story.call(user, "box.issue()", box));
    for (int call = 0; call < 20; call++) {
      int user = random.nextInt(USERS);
      int method = random.nextInt(4);
      model.draw("s", user, 12);
      bodies.get(method).play().run();
      String block = "box.m%d(draw<%s>(wallet, 12))".formatted(method, isAsset ? "usd" : "token");
      assertThat(shownBy(List.of(story.call(user, block, box)))).isEqualTo(model.endReceipt());
      model.move("b", "s");
      bodies.get(4 + method).then(bodies.get(7 - method)).play().run();
      assertThat(shownBy(exchange.cut().receipts())).isEqualTo(model.endReceipt());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void plainContracts(int seed) {
    random = new Random(new Random(seed).nextLong());
    Step body = Stream.generate(this::plainStep).limit(14).reduce(Step::then).orElseThrow();
    Published box =
        story.deployPlain(
            "box",
            """
        new box, state in {
          publish box | state!((), (), ()) |
          contract box(@s: Stack) = { for (@a: Stack, @b: Stack, @c: Stack <- state) { %s } }
        }"""
                .formatted(body.with("state!(a, b, c)")));
    for (int call = 0; call < 20; call++) {
      int user = random.nextInt(USERS);
      int count = 4 * random.nextInt(1, 6);
      model.draw("s", user, count);
      body.play().run();
      model.refund("s");
      assertThat(shownBy(exchange.cut(send(user, count, box)).receipts()))
          .isEqualTo(model.endReceipt());
    }
  }

  /** The pool has a run for each payment, and under a small budget takes many cuts to pay. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1"})
  void aLongPoolThatIsRehomedAndPaidComesFromThoseWhoPaidIn(boolean isSlow, int via) {
    if (isSlow) {
      exchange = new Exchange(new Budget(20, 40, 80, 80, 2, 12));
      story = new ServiceStory(exchange);
    }
    Published box =
        story.draftPlain(
            "box",
            """
        new box, pot in {
          publish box | pot!(()) |
          contract box(@s: Stack) = {
            for (@all: Stack <- pot) {
              if (count(s) == 1) { pot!(join(all, s)) } else {
                deposit(rehome(join(rehome(all, %s), s), %s), %s) | pot!(())
              }
            }
          }
        }"""
                .formatted(address(2), address(via), address(1)));
    exchange.cut(box.entry());
    for (int i = 0; i <= 90; i++) {
      exchange.settle();
      exchange.cut(send(1 + i % 3, 1 + i / 90, box));
    }
    exchange.runOut();
    Map<String, Long> shown = shownBy(exchange.receipts);
    shown.keySet().removeIf(it -> it.contains("rehome"));
    assertThat(shown).isEqualTo(Map.of("1 payment 2", 30L, "1 payment 3", 30L));
  }

  private Step serviceStep(boolean mayBurn) {
    List<String> cells = shuffled("a", "b", "c");
    String x = cells.get(0);
    String y = cells.get(1);
    String row = "" + random.nextInt(2);
    int count = random.nextInt(1, 9);
    int user = random.nextInt(USERS);
    String part = "%s.split(%d) else ()".formatted(y, count);
    Runnable split = () -> model.split(y, count, "part");
    return switch (random.nextInt(mayBurn ? 9 : 8)) {
      case 0, 1, 2 ->
          Step.of(
              "%s = join(%1$s, %s, %s); ...".formatted(x, part, address(user)),
              () -> model.split(y, count, x),
              () -> model.rehome(x, user));
      case 3 -> Step.of("%s = %s; ...".formatted(x, part), split, () -> model.overwrite("part", x));
      case 4 ->
          Step.of(
              "deposit(%s, %s); ...".formatted(part, address(user)),
              split,
              () -> model.deposit("part", user));
      case 5 ->
          Step.of(
              "rows.put(%s, %s); ...".formatted(row, part),
              split,
              () -> model.overwrite("part", row));
      case 6 ->
          Step.of(
              "%s = rows.take(%s) else (); ...".formatted(x, row), () -> model.overwrite(row, x));
      case 7 ->
          Step.of(
              "%s = rehome(%1$s, %s); ...".formatted(x, address(user)),
              () -> model.rehome(x, user));
      default -> Step.of("burn(%s); ...".formatted(part), split, () -> model.burn("part"));
    };
  }

  /** Each stack has one home, since a split of a pool chooses whose tokens leave. */
  private Step plainStep() {
    List<String> stacks = shuffled("a", "b", "c", "s");
    String x = stacks.get(0);
    String y = stacks.get(1);
    int count = random.nextInt(1, 5);
    int user = random.nextInt(USERS);
    Runnable split = () -> model.split(y, model.count(y) * count / 4, "part");
    Runnable join = () -> model.move("part", x);
    Runnable rehome = () -> model.rehome(x, user);
    Step step =
        switch (random.nextInt(6)) {
          case 0, 1 ->
              Step.of(
                  "SPLIT { let @X <- rehome(join(X, part), TO) in { ... } } ELSE",
                  split,
                  join,
                  rehome);
          case 2, 3 ->
              Step.of(
                  "SPLIT { let @X <- join(rehome(X, TO), rehome(part, TO)) in { ... } } ELSE",
                  split,
                  join,
                  rehome);
          case 4 ->
              Step.of(
                  "SPLIT { deposit(part, TO) | { ... } } ELSE",
                  split,
                  () -> model.deposit("part", user));
          default ->
              Step.of(
                  "new via in { via!(rehome(X, TO)) | for (@X: Stack <- via) { ... } }", rehome);
        };
    String code =
        step.code()
            .replace("X", x)
            .replace(
                "SPLIT", "split %s at count(%1$s) * %d / 4 into part, %1$s".formatted(y, count))
            .replace("ELSE", "else { state!(a, b, c) }")
            .replace("TO", address(user));
    return new Step(code, step.play());
  }

  private List<String> shuffled(String... names) {
    List<String> all = new ArrayList<>(List.of(names));
    Collections.shuffle(all, random);
    return all;
  }

  private CheckedCut.Entry send(int user, int count, Published box) {
    return story.entry(
        user, "purse w\nimport box from \"box.rho\"\nbox!(draw(w, %d))".formatted(count), box);
  }

  private static String address(int user) {
    return "\"%s\".toAddress()".formatted(TextForm.ADDRESS.format(WALLETS.get(user)));
  }

  /** The {@link Exchange} has checked that each has its other side. */
  private static Map<String, Long> shownBy(List<Receipt> receipts) {
    Map<String, Long> shown = new TreeMap<>();
    for (Receipt receipt : receipts) {
      assertThat(Exchange.faults(receipt)).isEmpty();
      for (Item item : receipt.items()) {
        if (item.counterparty() != null && item.amount() > 0) {
          String kind = item.kind().name().toLowerCase(Locale.ROOT);
          shown.merge(
              WALLETS.indexOf(item.purse())
                  + " "
                  + kind
                  + " "
                  + WALLETS.indexOf(item.counterparty()),
              item.amount(),
              Long::sum);
        }
      }
    }
    return shown;
  }
}
