package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.service.Service;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;
import tollgate.prover.Proof;
import tollgate.state.ServiceStory.Published;

/**
 * Writes each random service in several ways that mean the same, and takes each through the same
 * calls, freezes, upgrade and end. Each is refused or gives the same results, and no timer or end
 * faults.
 */
@SuppressWarnings("InlineFormatString") // They are sources.
class RewritesTest {
  private enum Style {
    PLAIN,
    CONSTANTS,
    TEMPORARIES,
    DOTS,
    COLUMNS
  }

  private static final String BANK =
      """
      ends never {
        freezable asset dollar
        method issue() { deposit(mint(dollar, 900), caller()) }
        method block(on: Bool) { freeze(dollar, caller(), on) }
        view fee(): Nat { return 3 }
      }""";

  private static final String DESK =
      """
      ends by 5000000 to owner upgradable<4> by owner after 0 {
        %s
        cell pot: Stack<usd>
        table deals: Nat -> (%s, pay: Stack<usd>)
        private view half(n: Nat): Nat { return n / 2 }
        method open(id: Nat, pay: Stack<usd>) { deals.put(id, (%s, pay: pay)) }
        method fund(pay: Stack<usd>) { pot = pay }
        method settle(id: Nat) { let deal = deals.take(id) else return; %s; refund(deal.pay) }
        private method expire(id: Nat) { let deal = deals.take(id) else return; %s; refund(deal.pay) }
        method plan(id: Nat) { expire(id) at now() + 120 }
        on end { %s }
      }""";

  @Test
  void eachWayOfWritingAServiceIsRefusedOrDoesTheSame() {
    int compared = 0;
    for (long seed = 0; seed < 12; seed++) {
      Optional<List<Object>> plain = run(seed, Style.PLAIN, Style.PLAIN);
      for (Style style : List.of(Style.CONSTANTS, Style.TEMPORARIES, Style.DOTS, Style.COLUMNS)) {
        Optional<List<Object>> other = run(seed, seed % 2 == 0 ? style : Style.PLAIN, style);
        if (plain.isPresent() && other.isPresent()) {
          assertThat(other).as("seed %d, %s", seed, style).isEqualTo(plain);
          compared++;
        }
      }
    }
    assertThat(compared).isGreaterThan(12);
  }

  /** Empty if either version is refused. */
  private static Optional<List<Object>> run(long seed, Style first, Style second) {
    Exchange exchange = new Exchange(Budget.DEFAULT);
    ServiceStory story = new ServiceStory(exchange);
    Random random = new Random(new Random(seed).nextLong());
    Published bank = story.deploy("bank", BANK);
    Hash usd =
        story.name("usd", new Service.Asset("dollar", true).idIn(bank.entry().authorized().id()));
    story.name("miles", random.nextInt(2) * 4L);
    Published desk;
    try {
      desk = story.deploy("desk", new Writer(seed, first).service(), bank);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
    if (!(story.successor(desk, new Writer(seed, second).service(), bank) instanceof Proof next)) {
      return Optional.empty();
    }
    for (int user = 1; user <= 2; user++) {
      story.call(user, "bank.issue()", bank);
      story.call(
          user,
          "desk.open(%d, draw<usd>(wallet, 200)); desk.fund(draw<usd>(wallet, 90))".formatted(user),
          desk);
    }
    List<Object> results = new ArrayList<>();
    for (int step = 0; step < 4; step++) {
      if (step == 1) {
        story.post(0, desk, next.program().bytes());
      }
      String call =
          List.of("desk.settle(1)", "desk.plan(2)", "bank.block(true)").get(random.nextInt(3));
      results.add(story.call(random.nextInt(3), call, desk, bank).status());
    }
    exchange.runOut();
    assertThat(exchange.receipts)
        .as("seed %d, %s", seed, second)
        .filteredOn(it -> it.status() == Receipt.Status.FOLLOW_UP)
        .flatMap(Exchange::faults)
        .isEmpty();
    for (int user = 0; user <= 2; user++) {
      results.add(exchange.ledger.account(usd, Exchange.wallet(user).address()).balance());
    }
    return Optional.of(results);
  }

  /** Its choices depend only on its seed. */
  private static final class Writer {
    private final Random random;
    private final Style style;
    private final List<String> constants = new ArrayList<>();

    Writer(long seed, Style style) {
      this.random = new Random(new Random(~seed).nextLong());
      this.style = style;
    }

    String service() {
      String settle = payment("deal.pay", "bank.fee() + " + amount(), "deal.seller");
      String expire = payment("deal.pay", amount(), oneOf("deal.seller", "deal.buyer"));
      String end = payment("pot", amount(), "owner");
      return DESK.formatted(
          String.join("\n", constants),
          columns("buyer: Address", "seller: Address"),
          columns("buyer: caller()", "seller: owner"),
          settle,
          expire,
          end);
    }

    private String payment(String stack, String amount, String payee) {
      String share = amount + " + " + call("half", "count(" + stack + ")", "");
      String piece = call("split", stack, share) + " else ()";
      return style == Style.TEMPORARIES
          ? "let to = %s; let n = %s; let due = split(%s, n) else (); deposit(due, to) else refund(due)"
              .formatted(payee, share, stack)
          : "let due = %s; %s else refund(due)".formatted(piece, call("deposit", "due", payee));
    }

    private String amount() {
      String amount = oneOf("7", "miles * 3", "miles - 2", "miles / 2", "miles % 3", "60 / miles");
      if (style != Style.CONSTANTS) {
        return "(" + amount + ")";
      }
      String name = "AMOUNT" + constants.size();
      constants.add("const " + name + " = " + amount);
      return name;
    }

    private String call(String function, String first, String rest) {
      return style == Style.DOTS
          ? "%s.%s(%s)".formatted(first, function, rest)
          : "%s(%s, %s)".formatted(function, first, rest);
    }

    private String columns(String one, String other) {
      return style == Style.COLUMNS ? other + ", " + one : one + ", " + other;
    }

    private String oneOf(String... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
