package tollgate.load.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.load.Desk;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Window;

/** The examples' users, on a ledger in memory. A user's wallet pays for no fuel. */
final class Exchange {
  private final Desk desk;
  private long nonce;

  Exchange() {
    this(new Desk());
  }

  Exchange(Desk desk) {
    this.desk = desk;
  }

  static Purse wallet(int user) {
    return DevelopmentPurses.purse(user, 1);
  }

  static Hash identity(int user) {
    return DevelopmentPurses.purse(user, 0).address();
  }

  static Invocation by(int user, Example example) {
    return new Invocation(example.program(), DevelopmentPurses.key(user));
  }

  /** A name that an earlier deployment published. */
  static Import nameOf(Receipt publisher, String label) {
    Name name =
        publisher.effects().names().stream()
            .filter(published -> published.label().equals(label))
            .findAny()
            .orElseThrow();
    return new Import(name, publisher.id());
  }

  static List<String> output(List<Receipt> receipts) {
    return receipts.stream().flatMap(receipt -> receipt.effects().output().stream()).toList();
  }

  long inMs(long delayMs) {
    return desk.nowMs() + delayMs;
  }

  Deployment sign(Invocation invocation) {
    return invocation.sign(Desk.DOMAIN, Window.starting(desk.nowMs(), 60_000), nonce++);
  }

  /** Runs one deployment in a cut of its own, and gives its receipt. */
  Receipt run(Invocation invocation) {
    Deployment deployment = sign(invocation);
    return desk.cut(1, List.of(deployment)).receipts().stream()
        .filter(receipt -> receipt.id().equals(deployment.id()))
        .findAny()
        .orElseThrow();
  }

  List<String> outputOf(Invocation invocation) {
    return run(invocation).effects().output();
  }

  /** Runs several in one cut, which comes after a delay. */
  List<Receipt> after(long delayMs, Invocation... invocations) {
    return desk.cut(delayMs, Stream.of(invocations).map(this::sign).toList()).receipts();
  }

  long gain(int user) {
    return gain(wallet(user));
  }

  long gain(Purse purse) {
    return desk.ledger().balance(purse.address()) - DevelopmentPurses.BALANCE;
  }

  /** Every parked term holds a token or a name, so none is left. */
  void assertNothingLeftOf(Receipt opening) {
    assertThat(desk.ledger().checkpoint().supply().held()).isZero();
    assertThat(opening.effects().names()).allMatch(name -> desk.ledger().published(name).isEmpty());
  }
}
