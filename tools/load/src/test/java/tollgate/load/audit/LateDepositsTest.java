package tollgate.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.load.audit.AuditTest.TRUE;
import static tollgate.load.audit.AuditTest.with;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.load.plan.Action;
import tollgate.load.record.Line;
import tollgate.load.record.Run;
import tollgate.load.record.Share;
import tollgate.protocol.Amount;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;

/**
 * A deposit may follow its program's end by some cuts. Each audit here begins right at that end,
 * and must go on until the deposit has come or is overdue. A cut is made every 100 ms.
 */
class LateDepositsTest {
  private static final long DEPOSIT = 8;

  @ParameterizedTest
  @CsvSource({"10, 0", "60, 1"})
  void ofAPaymentThatWasCarried(int cutsLate, int violations) throws IOException {
    Receipt whole =
        last(
            it ->
                it.status() == Receipt.Status.EXECUTED
                    && TRUE.planned().get(it.id()).action() instanceof Action.Transfer);
    Movements all = whole.movements();
    List<Amount> deposit = List.of(new Amount(all.debits().getFirst().purse(), DEPOSIT));
    Receipt end = moving(whole, Receipt.Status.EXECUTED, all.credits());
    Rehearsed carried =
        TRUE.replacing(
            whole,
            with(
                with(whole, "status", Receipt.Status.RUNNING),
                "movements",
                new Movements(join(all.debits(), deposit), List.of(), all.burnt())),
            with(end, "charge", with(whole.charge(), "held", DEPOSIT)));
    Receipt refund = moving(whole, Receipt.Status.FOLLOW_UP, deposit);

    assertThat(audit(carried, refund, cutsLate))
        .filteredOn(it -> it.contains(whole.id() + " moved "))
        .hasSize(violations);
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "60, 1"})
  void ofAnAuctionThatHasClosed(int cutsLate, int violations) throws IOException {
    Receipt refund =
        last(
            it ->
                it.status() == Receipt.Status.FOLLOW_UP
                    && it.reductions() == 0
                    && !it.movements().credits().isEmpty());

    assertThat(audit(TRUE.replacing(refund), refund, cutsLate))
        .filteredOn(it -> it.contains("of its deposits and fuel"))
        .hasSize(violations);
  }

  /** The messages of an audit that sees no height past the refund's own until it reads the cuts. */
  private static List<String> audit(Rehearsed without, Receipt refund, int cutsLate)
      throws IOException {
    Rehearsed network =
        without.changing(
            refund.height() + cutsLate,
            cut -> new Witness.Cut(cut.checkpoint(), join(cut.receipts(), List.of(refund))));
    assertThat(network.receipts()).contains(refund);
    return auditFrom(refund.height(), network);
  }

  static List<String> auditFrom(long height, Rehearsed network) throws IOException {
    AtomicLong shown = new AtomicLong(height);
    Witness growing =
        (Witness)
            Proxy.newProxyInstance(
                Witness.class.getClassLoader(),
                new Class<?>[] {Witness.class},
                (_, called, arguments) -> {
                  if (called.getName().equals("cuts")) {
                    shown.set(network.height());
                  }
                  return called.getName().equals("height")
                      ? shown.get()
                      : called.invoke(network, arguments);
                });
    Run all = network.record(Share.ALL);
    List<Line.Sent> sent =
        all.sent().stream().filter(it -> it.answer().height() <= height).toList();
    AuditResult result = AuditTest.audit(new Run(all.header(), List.of(), sent), growing);
    assertThat(result.unchecked()).noneMatch(it -> it.contains("deposit"));
    return result.violations().stream().map(AuditResult.Violation::message).toList();
  }

  private static Receipt moving(Receipt receipt, Receipt.Status status, List<Amount> credits) {
    return with(with(receipt, "status", status), "movements", new Movements(List.of(), credits, 0));
  }

  private static Receipt last(Predicate<Receipt> wanted) {
    return TRUE.receipts().filter(wanted).toList().getLast();
  }

  private static <T> List<T> join(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
