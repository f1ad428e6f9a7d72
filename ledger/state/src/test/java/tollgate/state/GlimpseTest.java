package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.machine.Budget;
import tollgate.protocol.Deployment;

class GlimpseTest {
  private final Exchange exchange = new Exchange(Budget.DEFAULT).withoutChecks();

  @Test
  void anOldGlimpseKnowsWhatLaterCutsHaveJudgedAndPaid() {
    CheckedCut.Entry payment = exchange.transfer(1, 2, 100);
    Hash payer = payment.authorized().payer();
    exchange.cut();
    Glimpse glimpse = exchange.ledger.glimpse().orElseThrow();
    assertThat(glimpse.isNew(payment.authorized().deployment())).isTrue();

    exchange.cut(payment);
    assertThat(glimpse.isNew(payment.authorized().deployment())).isFalse();
    assertThat(glimpse.balances(List.of(payer, Hash.ZERO)))
        .containsExactly(exchange.ledger.balance(payer), 0);
  }

  @Test
  void oneThatWaitsInTheLedgerIsNotNew() {
    long most = exchange.money(1) * 3 / 5;
    CheckedCut.Entry second = exchange.transfer(1, 3, most);
    exchange.cut(exchange.transfer(1, 2, most), second);
    assertThat(exchange.ledger.isDelayed(second.authorized().id())).isTrue();

    Glimpse glimpse = exchange.ledger.glimpse().orElseThrow();
    assertThat(glimpse.isNew(second.authorized().deployment())).isFalse();
  }

  @Test
  void whileCutsRunAnotherThreadNeverTakesAJudgedOneForNewNorSeesTokensFromNowhere() {
    List<Deployment> judged = new CopyOnWriteArrayList<>();
    Hash payer = exchange.transfer(1, 2, 1).authorized().payer();
    long atFirst = exchange.ledger.balance(payer);
    exchange.cut();
    Glimpse glimpse = exchange.ledger.glimpse().orElseThrow();
    AtomicBoolean isOver = new AtomicBoolean();
    CompletableFuture<Void> door =
        CompletableFuture.runAsync(
            () -> {
              while (!isOver.get()) {
                assertThat(List.copyOf(judged)).noneMatch(glimpse::isNew);
                assertThat(glimpse.balances(List.of(payer))[0]).isBetween(0L, atFirst);
              }
            });
    try {
      for (int cut = 0; cut < 30; cut++) {
        List<CheckedCut.Entry> entries =
            IntStream.range(0, 20).mapToObj(_ -> exchange.transfer(1, 2, 1)).toList();
        exchange.cutOf(List.of(entries));
        entries.forEach(it -> judged.add(it.authorized().deployment()));
      }
    } finally {
      isOver.set(true);
    }
    door.join();
  }
}
