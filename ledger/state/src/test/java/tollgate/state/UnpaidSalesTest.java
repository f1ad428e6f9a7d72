package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.machine.Budget;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

/**
 * Writes each random shop twice: one aborts where the other returns or goes on. The first must
 * prove. The second is refused, or else gets the price of every seat that it sells, as the first
 * does.
 */
class UnpaidSalesTest {
  @Test
  void aShopThatProvesIsPaidForAllThatItSells() {
    int proved = 0;
    for (long seed = 0; seed < 400; seed++) {
      String shop = new Writer(seed).shop();
      String aborting = shop.replaceAll("LEAVE|STAY", "abort \"no\"");
      String lenient = shop.replace("LEAVE", "return").replace("STAY", "()");
      assertThat(proves(aborting)).as(aborting).isTrue();
      if (proves(lenient)) {
        assertThatSalesArePaid(aborting);
        assertThatSalesArePaid(lenient);
        proved++;
      }
    }
    assertThat(proved).isGreaterThan(20);
  }

  private static boolean proves(String shop) {
    return Prover.prove("purse owner\nservice \"shop\" " + shop) instanceof Proof;
  }

  private static void assertThatSalesArePaid(String source) {
    Exchange exchange = new Exchange(Budget.DEFAULT);
    ServiceStory story = new ServiceStory(exchange);
    Published shop = story.deploy("shop", source);
    for (int offer : List.of(50, 150, 250)) {
      for (int taken = 0; taken <= 2; taken++) {
        story.call(1, "shop.buy(%d, draw(wallet, %d))".formatted(taken, offer), shop);
        assertThat(exchange.money(0) - Exchange.MONEY)
            .as(source)
            .isGreaterThanOrEqualTo(100 * Long.parseLong(story.read(shop, new Query.Cell("sold"))));
      }
    }
  }

  private static final class Writer {
    private final Random random;
    private final List<String> helpers = new ArrayList<>();

    Writer(long seed) {
      random = new Random(new Random(seed).nextLong());
    }

    String shop() {
      String body =
          switch (random.nextInt(4)) {
            case 0 -> "each seat in [1, 2] { %s }".formatted(sale("deposit(%s, owner)", false));
            case 1 ->
                "var due: Stack = (); each seat in [1, 2] { %s }; deposit(due, owner)"
                    .formatted(sale("due = join(due, %s, caller())", false));
            default -> "let seat = 1; " + sale("deposit(%s, owner)", true);
          };
      return "ends never { cell sold: Nat\n%s\nmethod buy(taken: Nat, pay: Stack) { %s } }"
          .formatted(String.join("\n", helpers), body);
    }

    private String sale(String keeping, boolean mayHandOn) {
      String sure = keeping.formatted("pay.split(100) else abort \"short\"");
      String payment =
          oneOf(
              sure,
              keeping.formatted("pay.split(100) else LEAVE"),
              "let part = pay.split(100) else LEAVE; " + keeping.formatted("part"),
              "if (count(pay) >= 100) { %s } else { %s }".formatted(sure, oneOf("LEAVE", "STAY")),
              "let few = count(pay) < 100; if (few) { STAY } else { %s }".formatted(sure),
              "if (count(pay) < 100) { LEAVE }; " + sure);
      while (mayHandOn && random.nextInt(3) == 0) {
        payment = helper("pay: Stack", payment) + "(pay)";
      }
      String goods = random.nextBoolean() ? "sold += 1" : helper("", "sold += 1") + "()";
      List<String> lines =
          new ArrayList<>(
              List.of(payment, goods, oneOf("emit(seat)", "if (seat == taken) { LEAVE }")));
      Collections.shuffle(lines, random);
      return String.join("; ", lines);
    }

    private String helper(String parameters, String body) {
      String name = "help" + helpers.size();
      helpers.add("private method %s(%s) { %s }".formatted(name, parameters, body));
      return name;
    }

    private String oneOf(String... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
