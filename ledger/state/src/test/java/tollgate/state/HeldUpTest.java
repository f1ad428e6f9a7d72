package tollgate.state;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Effects;
import tollgate.protocol.Receipt;

/** What strangers can make an accepted run wait for, and what a payer can do about it. */
class HeldUpTest {
  private static final String JOURNAL =
      """
      new add, archive, follow, entries, copies, keep, count in {
        publish add | publish archive | publish follow | entries!([]) | count!(0) | @"copies"!(*copies) |
        contract add(@entry: String) = { for (@all <- entries) { entries!(all ++ [entry]) | emit(1) } } |
        contract archive() = { for (@all <- entries) { ARCHIVING } } |
        contract keep(@all) = { entries!(all) | copies!(all) } |
        contract follow() = { for (@all <- entries) { @"bell"!() | entries!(all) } }
      }""";

  /** Stores copies of a text from a funding slot, and so with no deposit behind them. */
  private static final String HOARD =
      """
      new loop in {
        contract loop(@i, @v) = { if (i > 0) { @"hog"!(v) | loop!(i - 1, v) } } |
        let @fuel <- draw(payer, 2000) in {% loop!(200, text) %}[fuel] else Nil
      }""";

  private Exchange exchange =
      new Exchange(Budget.DEFAULT, 1L << 50, new Tariff(1000, 4 << 20)).withoutChecks();

  @Test
  void aPayerWhoPutsUpSpareRoomNeverWaitsAndGetsTheRestBack() {
    CheckedCut.Entry journal = fullJournal();
    rationRoom();
    Receipt receipt = send(call(journal, "archive", "archive!()", new Data.Int(100_000)));

    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(receipt.surcharge().deposit()).isGreaterThan(1000 * Tariff.units(100_000));
    assertThat(receipt.charge().held()).isLessThan(1000 * Tariff.units(30_000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "keep!(all)",
        "new a, b in { a!(all) | for (@x <- a) { b!(x) } | for (@y <- b) { keep!(y) } }",
        "for (@n <- count) { count!(n) | entries!(all) | copies!(all) }"
      })
  void aCallThatCopiesGrownStateHoldsNoOtherCallerUp(String archiving) {
    CheckedCut.Entry journal = fullJournal(archiving);
    rationRoom();
    Receipt archived = send(call(journal, "archive", "archive!()", new Data.Int(0)));
    assertThat(archived.status()).isEqualTo(Receipt.Status.RUNNING);

    assertServesOthers(journal);
    for (int cuts = 0; archived.status() == Receipt.Status.RUNNING; cuts++) {
      assertThat(cuts).isLessThan(200);
      exchange.nowMs += 1_000;
      archived = receiptOf(archived, exchange.cut());
      assertServesOthers(journal);
    }
    assertThat(archived.status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void norDoesOneThatPutsOneOfTwoRowsBackAtOnce() {
    String source =
        """
        new add, archive, rows, keep, copies in {
          publish add | publish archive | rows!(1, []) | rows!(2, []) | @"copies"!(*copies) |
          contract add(@entry: String) = { for (@2, @all <- rows) { rows!(2, all ++ [entry]) | emit(1) } } |
          contract archive() = { for (@1, @a <- rows & @2, @b <- rows) { rows!(1, a) | keep!(b) } } |
          contract keep(@b) = { rows!(2, b) | copies!(b) }
        }""";
    CheckedCut.Entry book = filled(source);
    rationRoom();
    send(call(book, "archive", "archive!()", new Data.Int(0)));

    assertServesOthers(book);
  }

  @Test
  void norDoesOneWhoseOwnCodeUsesUpItsRoomMeanwhile() {
    CheckedCut.Entry journal = fullJournal();
    rationRoom();
    String hoard =
        """
        archive!() | let @text <- "%s" in let @fuel <- draw(payer, 99) in
        {%% new go in { go!() | for (<- go) { %s } } %%}[fuel] else Nil"""
            .formatted("x".repeat(1_000), String.join(" | ", nCopies(30, "@\"hog\"!(text)")));
    for (int spareBytes = 0; spareBytes < 60_000; spareBytes += 10_000) {
      send(call(journal, "archive", hoard, new Data.Int(spareBytes)));
      assertServesOthers(journal);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/strangers-hold-a-contract.md",
      withExceptions = AssertionError.class)
  void norDoesOneThatAsksAnotherProgramWhileItHasTheState() {
    send(exchange.deploy(2, "for (ret <- @\"clock\") { ret!() }"));
    CheckedCut.Entry journal =
        fullJournal("new ret in { @\"clock\"!(*ret) | for (<- ret) { keep!(all) } }");
    rationRoom();
    send(call(journal, "archive", "archive!()", new Data.Int(0)));

    assertServesOthers(journal);
  }

  @Test
  void aStrangersCodeThatACallWakesDoesNotStopIt() {
    CheckedCut.Entry journal = fullJournal();
    listenAndHoard();
    rationRoom();

    assertThat(send(call(journal, "follow", "follow!()", new Data.Int(0))).status())
        .isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void notEvenIfThatCodeIsWhatStartsTheRationing() {
    CheckedCut.Entry journal = fullJournal();
    listenAndHoard();

    Receipt last = send(call(journal, "follow", "follow!()", new Data.Int(0)));
    for (int cuts = 0; cuts < 20 && last.status() == Receipt.Status.RUNNING; cuts++) {
      last = receiptOf(last, exchange.cut());
    }
    assertThat(last.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(exchange.cut().hasCarriedWork()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"retire()", "close!() at now() + 100", "clear!(150)"})
  void norDoesItHoldWhatTheCallSendsHome(String ending) {
    exchange = new Exchange(Budget.DEFAULT, 1L << 50, new Tariff(1000, 4 << 20));
    String source =
        """
        new back, cancel, pledges, close, clear in {
          publish back | publish cancel | contract back(@n: Int) = { pledges!(n) } |
          contract close() = { @"bell"!() | retire() } |
          contract clear(@n) = { if (n > 0) { for (_ <- pledges) { clear!(n - 1) } } } |
          contract cancel() = { %s | %s }
        }"""
            .formatted(ending, ending.startsWith("close") ? "Nil" : "@\"bell\"!()");
    CheckedCut.Entry fund = exchange.deploy(0, source);
    send(fund);
    String pledges = "import back\n" + String.join(" | ", nCopies(150, "back!(1)"));
    send(exchange.callOf(2, pledges, fund, "back"));
    exchange.settle();
    long held = heldByUsers()[2];
    listenAndHoard();
    rationRoom();

    send(call(fund, "cancel", "cancel!()", new Data.Int(0)));
    IntStream.range(0, 10).forEach(_ -> exchange.cut());
    // The last 32 deposits that a call frees are its run's to use.
    assertThat(heldByUsers()[2]).isLessThanOrEqualTo(ending.startsWith("clear") ? held / 4 : 0);
  }

  private void listenAndHoard() {
    String listener = "param text: String\nfor (<- @\"bell\") { " + HOARD + " }";
    send(exchange.sendTo(6, listener, new Data.Text("x".repeat(20_000))));
  }

  @Test
  void norDoesItUseUpTheDepositFirstOrGetLost() {
    exchange = new Exchange(Budget.DEFAULT, 1L << 50, new Tariff(1000, 4 << 20));
    String source =
        """
        new add, entries, a, b, c in {
          publish add | contract add(@text: String) = { @"bell"!() | a!(text) } |
          contract a(@text) = { b!(text) } | contract b(@text) = { c!(text) } |
          contract c(@text) = { @"entries"!(text) | @"entries"!(text) | emit("added") }
        }""";
    CheckedCut.Entry board = exchange.deploy(0, source);
    send(board);
    String listener =
        """
        new loop in {
          contract loop(@i) = { if (i > 0) { @"junk"!(i) | loop!(i - 1) } else { emit("done") } } |
          let @fuel <- draw(payer, 1000) in for (<- @"bell") { {% loop!(100) %}[fuel] else Nil }
        }""";
    send(exchange.sendTo(6, listener));
    rationRoom();
    Data text = new Data.Text("x".repeat(2_000));
    CheckedCut.Entry call =
        exchange.callOf(1, "param text: String\nimport add\nadd!(text)", board, "add", text);

    Receipt receipt = send(call);
    assertThat(receipt.status()).isEqualTo(Receipt.Status.EXECUTED);
    assertThat(receipt.effects().events()).hasSize(1);
    for (int cuts = 0; receipt.status().isFinal() || receipt.effects().events().isEmpty(); cuts++) {
      assertThat(cuts).isLessThan(200);
      exchange.nowMs += 1_000;
      receipt = receiptOf(receipt, exchange.cut());
    }
    assertThat(receipt.status()).isEqualTo(Receipt.Status.FOLLOW_UP);
  }

  /** A call to the stranger's program finds the listener in the way of a timer. */
  @Test
  void notEvenIfTheStrangerHurriesItOn() {
    String source =
        """
        new add, spin in {
          publish add | contract add() = { @"bell"!() | spin!(40000) } |
          contract spin(@i) = { if (i > 0) { spin!(i - 1) } else { emit("added") } }
        }""";
    CheckedCut.Entry board = exchange.deploy(0, source);
    send(board);
    rationRoom();
    String listener =
        """
        new poke in {
          publish poke | contract poke() = { Nil } | poke!() at now() + 100 |
          for (<- @"bell") { emit("heard") }
        }""";
    CheckedCut.Entry stranger = exchange.sendTo(6, listener);
    send(stranger);
    Receipt last = send(exchange.callOf(1, "import add\nadd!()", board, "add"));
    List<Effects.Event> events = new ArrayList<>();
    while (last.status() == Receipt.Status.RUNNING) {
      Receipt next =
          receiptOf(
              last, exchange.cut(exchange.callOf(6, "import poke\npoke!()", stranger, "poke")));
      events.addAll(next.equals(last) ? List.of() : next.effects().events());
      last = next;
    }

    assertThat(events).extracting(Effects.Event::value).containsExactly("\"added\"", "\"heard\"");
  }

  /** Later rules refuse such a call, as {@link LateCallsTest} shows. */
  @Test
  void aLongCallThatWasAcceptedInTimeIsServedBeforeTheDeadline() {
    String source =
        """
        param deadline: Int
        new knock, knocked in {
          publish knock | contract knock() = { knocked!() } |
          for (<- knocked) { retire() } until deadline else { retire() }
        }""";
    exchange =
        new Exchange(Edition.RULES_7, Budget.DEFAULT, 1L << 50, Tariff.DEVELOPMENT).withoutChecks();
    CheckedCut.Entry gate = exchange.deploy(0, source, new Data.Int(exchange.nowMs + 200));
    send(gate);
    String slow =
        "new loop in { contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { knock!() } } | loop!(400000) }";
    Receipt last = send(call(gate, "knock", slow, new Data.Int(0)));
    while (last.status() == Receipt.Status.RUNNING) {
      last = receiptOf(last, exchange.cut());
    }

    assertThat(last.status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  @Test
  void aReaderWhoTakesFortyMessagesAtOnceLeavesThemTheirDepositors() {
    String source =
        """
        new read, rows, fill, take in {
          publish read | fill!(40) | contract fill(@i: Nat) = { if (i > 0) { rows!(i) | fill!(i - 1) } } |
          contract read() = { %s %s %s }
        }"""
            .formatted(
                forEach(40, "for (@r%d <- rows) {", " "),
                forEach(40, "rows!(r%d)", " | "),
                "}".repeat(40));
    CheckedCut.Entry board = exchange.deploy(0, source);
    send(board);
    exchange.settle();
    send(call(board, "read", "read!()", new Data.Int(0)));
    exchange.settle();

    assertThat(exchange.ledger.held(Exchange.main(1).address())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 120})
  void eachRowThatIsPutBackKeepsItsOwnDepositorOverManyCuts(int rows) {
    exchange = new Exchange(new Budget(500, 2_000, 0, 2_000, 9, 200), 1L << 50);
    String source =
        """
        new add, clear, read, rows, take, give in {
          publish add | publish clear | publish read |
          contract add(@key: Int) = { rows!(key) } |
          contract clear(@key: Int) = { for (@{=key} <- rows) { Nil } } |
          contract read(@n: Nat) = { take!(n, n) } |
          contract take(@i, @n) = { if (i > 0) { for (_ <- rows) { take!(i - 1, n) } } else { give!(n) } } |
          contract give(@i) = { if (i > 0) { rows!(i) | give!(i - 1) } }
        }""";
    CheckedCut.Entry board = exchange.deploy(0, source);
    send(board);
    for (int key = rows; key > 0; key--) {
      finish(2 + (key - 1) % 3, board, "add", key);
    }
    long[] before = heldByUsers();
    finish(1, board, "read", rows);
    assertThat(heldByUsers()).isEqualTo(before);

    for (int key = 1; key <= rows; key += 3) {
      finish(1, board, "clear", key);
    }
    before[2] = 0;
    assertThat(heldByUsers()).isEqualTo(before);
  }

  @Test
  void aReaderOfManyRowsThatAddsNothingDoesNotWaitForRoom() {
    String source =
        """
        new add, read, rows in {
          publish add | publish read | contract add(@key: Int, @text: String) = { rows!(key, text) } |
          contract read() = { %s %s %s }
        }"""
            .formatted(
                forEach(60, "for (@%1$d, @r%1$d <- rows) {", " "),
                forEach(60, "rows!(%1$d, r%1$d)", " | "),
                "}".repeat(60));
    CheckedCut.Entry board = exchange.deploy(0, source);
    send(board);
    for (int key = 0; key < 60; key++) {
      String add = "param key: Int, text: String\nimport add\nadd!(key, text)";
      Data text = new Data.Text("x".repeat(8_000));
      send(exchange.callOf(2, add, board, "add", new Data.Int(key), text));
    }
    rationRoom();

    Receipt last = send(call(board, "read", "read!()", new Data.Int(0)));
    for (int cuts = 0; cuts < 40; cuts++) {
      last = receiptOf(last, exchange.cut());
    }
    assertThat(last.status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  private static String forEach(int count, String format, String between) {
    return String.join(between, IntStream.range(0, count).mapToObj(format::formatted).toList());
  }

  private void finish(int user, CheckedCut.Entry callee, String label, int argument) {
    String source = "param n: Nat\nimport %1$s\n%1$s!(n)".formatted(label);
    exchange.cut(exchange.callOf(user, source, callee, label, new Data.Int(argument)));
    exchange.settle();
  }

  private long[] heldByUsers() {
    return IntStream.range(0, Exchange.USERS)
        .mapToLong(user -> exchange.ledger.held(Exchange.main(user).address()))
        .toArray();
  }

  private void assertServesOthers(CheckedCut.Entry journal) {
    Receipt added = send(call(journal, "add", "add!(\"one more\")", new Data.Int(0)));
    assertThat(added.effects().events()).hasSize(1);
  }

  private CheckedCut.Entry fullJournal() {
    return fullJournal("keep!(all)");
  }

  private CheckedCut.Entry fullJournal(String archiving) {
    return filled(JOURNAL.replace("ARCHIVING", archiving));
  }

  private CheckedCut.Entry filled(String source) {
    CheckedCut.Entry journal = exchange.deploy(0, source);
    send(journal);
    for (int i = 0; i < 20; i++) {
      send(call(journal, "add", "add!(\"" + "x".repeat(1000) + "\")", new Data.Int(0)));
    }
    return journal;
  }

  private void rationRoom() {
    send(exchange.deploy(7, "param text: String\n" + HOARD, new Data.Text("x".repeat(20_000))));
    IntStream.range(0, 10).forEach(_ -> exchange.cut());
    StorageUse use = exchange.ledger.storageUse().orElseThrow();
    assertThat(use.unpaidBytes()).isGreaterThan(use.tariff().unpaidBytesMax());
  }

  private CheckedCut.Entry call(CheckedCut.Entry callee, String label, String body, Data spare) {
    String source = "param spareBytes: Nat\nimport " + label + "\n" + body;
    return exchange.callOf(1, source, callee, label, spare);
  }

  private Receipt send(CheckedCut.Entry entry) {
    List<Receipt> receipts = exchange.cut(entry).receipts();
    return receipts.stream()
        .filter(it -> it.id().equals(entry.authorized().id()))
        .findFirst()
        .orElseThrow();
  }

  private static Receipt receiptOf(Receipt earlier, Applied cut) {
    return cut.receipts().stream()
        .filter(it -> it.id().equals(earlier.id()))
        .findFirst()
        .orElse(earlier);
  }
}
