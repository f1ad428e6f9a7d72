package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut.Entry;

/** User 7 is a stranger, who listens on an open name that others send on. */
class SquattersTest {
  private static final String REFUSED = "journal/bugs/squatter-has-calls-refused.md";
  private static final String DEAR = "contract @\"result\"(@x) = { emit(x) | emit(x) }";
  private static final String TIMED =
      "for (_ <- @\"result\") { Nil } until now() + 500000 else { Nil }";
  private static final String LOOP =
      "new go in { contract go(@i: Nat) = { if (i > 0) { go!(i - 1) } else { %s } } | go!(30000) }";
  private static final String LONG_CALL = LOOP.formatted("@\"result\"!(1)");

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @Test
  void aLongCallRunsBesideAListenerThatHasNoDeadline() {
    exchange.cut(exchange.deploy(7, "for (_ <- @\"result\") { Nil }"));

    assertThat(fateOf(exchange.sendTo(1, LONG_CALL))).isEqualTo("EXECUTED");
  }

  @Test
  void oneOfUpToSixteenSlicesRunsBesideAnyListener() {
    exchange.cut(exchange.deploy(7, TIMED));

    assertThat(fateOf(exchange.sendTo(1, LONG_CALL.replace("30000", "3000"))))
        .isEqualTo("EXECUTED");
  }

  @Test
  @ExpectedToFail(value = REFUSED, withExceptions = AssertionError.class)
  void andBesideOneThatHas() {
    exchange.cut(exchange.deploy(7, TIMED));

    assertThat(fateOf(exchange.sendTo(1, LONG_CALL))).isEqualTo("EXECUTED");
  }

  @Test
  @ExpectedToFail(value = REFUSED, withExceptions = AssertionError.class)
  void aTollDoesNotStopAProgramThatWasBuiltBeforeIt() {
    Entry built = exchange.deploy(1, "@\"result\"!(1)");
    exchange.cut(exchange.deploy(7, DEAR));

    assertThat(fateOf(built)).isEqualTo("EXECUTED");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/valid-rholang-refused.md",
      withExceptions = AssertionError.class)
  void aLongCallOnAComputedNameRunsWhereNoOneListens() {
    String source = "param job: String\n" + LOOP.formatted("@(\"job\", job)!(1)");

    assertThat(fateOf(exchange.sendTo(1, source, new Data.Text("a")))).isEqualTo("EXECUTED");
  }

  /** Each payment shares its {@code try} with the other's order. */
  @Test
  void noShopIsPaidWhoseOrderBounced() {
    String source =
        """
        param baker: Address
        param bakersDesk: String
        param miller: Address
        param millersDesk: String
        purse wallet
        try { deposit(draw(wallet, 900), baker) | @millersDesk!("flour") } else { Nil } |
        try { deposit(draw(payer, 1), miller) | @bakersDesk!("bread") } else { Nil }""";
    exchange.cut(exchange.deploy(7, DEAR));
    List<Data> shops =
        List.of(
            Exchange.address(Exchange.wallet(2)),
            new Data.Text("result"),
            Exchange.address(Exchange.wallet(3)),
            new Data.Text("mill"));
    if (Prover.prove(source) instanceof Proof proof) {
      exchange.cut(exchange.deploy(1, proof.program(), it -> it.arguments(shops)));
    }

    boolean isOrdered = exchange.receipts.stream().anyMatch(it -> !it.effects().events().isEmpty());
    assertThat(exchange.money(2) - Exchange.MONEY).isEqualTo(isOrdered ? 900 : 0);
  }

  private String fateOf(Entry call) {
    exchange.cut(call);
    exchange.settle();
    return exchange.fate(call);
  }
}
