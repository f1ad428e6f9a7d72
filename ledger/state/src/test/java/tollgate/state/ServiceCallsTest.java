package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static tollgate.state.Exchange.MONEY;
import static tollgate.state.Exchange.main;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.machine.Census;
import tollgate.machine.Holding;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.Charge;
import tollgate.protocol.Import;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Topics;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.runtime.Query;
import tollgate.state.ServiceStory.Published;

/** Direct calls. The exchange restarts a copy before every cut, and runs that on many threads. */
class ServiceCallsTest {
  private static final long PRICE = 100;
  private static final String STRANGER = literal(Hash.ofText("stranger"));
  private static final String VAULT =
      """
      ends never {
        cell calls: Nat
        table boxes: (Nat, String<8>) -> (Address, Stack)
        method put(n: Nat, name: String<8>, pay: Stack): Nat {
          calls += 1
          boxes.put((n, name), (caller(), pay))
          emit(caller(), ("put", n))
          return calls
        }
        method take(n: Nat, name: String<8>): Stack {
          let (_, pay) = boxes.take((n, name)) else abort "no \\"box\\" é"
          return pay
        }
        view amount(n: Nat, name: String<8>): Nat {
          let (_, tokens) = boxes.get((n, name)) else abort "no box"
          return tokens
        }
      }
      """;

  private final Exchange exchange =
      new Exchange(Budget.DEFAULT, Exchange.FUEL, new Tariff(PRICE, 1 << 20));
  private final ServiceStory story = new ServiceStory(exchange);
  private final Published vault = story.deploy("vault", VAULT);

  @Test
  void aCallGivesItsResultAndItsEventsAndLeavesNoRun() {
    Receipt receipt = story.call(1, "return vault.put(7, \"a\", draw(wallet, 30))", vault);

    assertThat(receipt.effects().stdout()).containsExactly("1");
    assertThat(receipt.effects().events().getFirst().value()).isEqualTo("(\"put\", 7)");
    assertThat(receipt.effects().events().getFirst().isFrom(vault.entry().authorized().id()))
        .isTrue();
    assertThat(Topics.of(receipt)).contains(wallet(1).address(), Topics.of(vault.name()));
    assertThat(receipt.charge().held()).isEqualTo(30 + PRICE);
    assertThat(exchange.ledger.holdings(wallet(1).address(), 9))
        .extracting(Holding::amount)
        .containsExactly(30L);
    assertThat(exchange.ledger.held(main(1).address())).isEqualTo(PRICE);
    assertThat(exchange.ledger.census().messages() + exchange.ledger.census().tasks()).isZero();
  }

  @Test
  void anAbortUndoesAllButItsSteps() {
    story.call(1, "vault.put(1, \"a\", draw(wallet, 30))", vault);
    Census before = exchange.ledger.census();
    Receipt receipt =
        story.call(
            2,
            "vault.put(2, \"b\", draw(wallet, 5)); deposit(vault.take(1, \"a\"), %s); vault.take(9, \"\")"
                .formatted(STRANGER),
            vault);

    assertThat(Exchange.faults(receipt)).containsExactly("aborted");
    assertThat(receipt.effects().faults().getFirst().message()).isEqualTo("no \"box\" é");
    assertThat(receipt.effects().faults().getFirst().line()).isEqualTo(12);
    assertThat(receipt.effects().events()).isEmpty();
    assertThat(exchange.ledger.census()).isEqualTo(before);
    assertThat(exchange.money(2)).isEqualTo(MONEY);
    assertThat(exchange.ledger.balance(main(2).address()))
        .isEqualTo(Exchange.FUEL - receipt.reductions());
    assertThat(story.read(vault, new Query.Cell("calls"))).isEqualTo("1");
  }

  @Test
  void aRowKeepsItsFirstDepositorUntilItGoes() {
    long keptBytes = exchange.ledger.keptBytes();
    story.call(1, "vault.put(1, \"a\", draw(wallet, 30))", vault);
    story.call(2, "vault.put(1, \"a\", draw(wallet, 40))", vault);
    assertThat(exchange.money(1)).as("an overwritten stack").isEqualTo(MONEY);
    story.call(3, "vault.put(1, \"a\", vault.take(1, \"a\"))", vault);
    assertThat(List.of(1, 2, 3))
        .map(user -> exchange.ledger.held(main(user).address()))
        .containsExactly(PRICE, 0L, 0L);
    Receipt last = story.call(4, "vault.take(1, \"a\")", vault);

    assertThat(last.movements().credits()).contains(new Amount(main(1).address(), PRICE));
    assertThat(exchange.money(4)).as("a returned stack").isEqualTo(MONEY + 40);
    assertThat(exchange.ledger.keptBytes()).isEqualTo(keptBytes);
  }

  @Test
  void aPurseStaysOpenWhileAServiceHoldsItsTokens() {
    exchange.cut(exchange.transfer(5, 6, MONEY));
    String pay = "deposit(draw(wallet, 9), %s)".formatted(literal(wallet(5).address()));
    exchange.cut(story.block(1, pay), story.block(2, pay), exchange.transfer(3, 5, 2));
    assertThat(List.of(1, 2, 3))
        .map(user -> exchange.ledger.held(main(user).address()))
        .containsExactly(PRICE, 0L, 0L);
    exchange.cut(
        story.block(5, "vault.put(1, \"a\", draw(wallet, 15))", vault), exchange.transfer(5, 6, 5));
    assertThat(exchange.money(5)).isZero();
    assertThat(exchange.ledger.held(main(1).address())).isEqualTo(PRICE);
    story.call(4, "vault.take(1, \"a\")", vault);

    assertThat(exchange.ledger.held(main(1).address())).isZero();
  }

  @Test
  void theMergeRefusesAJointOverdraftWithAPlainDeployment() {
    CheckedCut.Entry call = story.block(1, "vault.put(1, \"a\", draw(wallet, 600))", vault);
    exchange.cut(exchange.transfer(1, 2, 600), call);
    exchange.settle();

    assertThat(exchange.fate(call)).isEqualTo("short-of-funds");
    assertThat(exchange.answer(call).charge()).isEqualTo(Charge.NONE);
  }

  @Test
  void theMergeRefusesWhatAssumesTooLittleOrTheOtherKindOfContract() {
    story.draft(
        "vault",
        "ends never { method put(n: Nat, name: String<8>, pay: Stack): Nat { refund(pay); return 0 } }");
    CheckedCut.Entry cheap = story.block(1, "vault.put(1, \"a\", draw(wallet, 1))", vault);
    CheckedCut.Entry plain =
        exchange.deploy(0, "new c in { publish c as \"plain\" | contract c(_) = { Nil } }");
    exchange.cut(plain);
    story.draft("plain", "ends never { method m() { } }");
    CheckedCut.Entry ofPlain = story.block(1, "plain.m()", new Published("plain", plain));
    Options unaware =
        Options.DEFAULT.withImports(Imports.NONE.orLookup(_ -> Optional.of(ChannelType.PLAIN)));
    CheckedCut.Entry ofService =
        exchange.deploy(
            1,
            Prover.prove("import vault\nvault!(1)", unaware).orThrow().program(),
            it -> it.importing(new Import(vault.name(), vault.entry().authorized().id())));
    exchange.cut(cheap, ofPlain, ofService);

    assertThat(List.of(cheap, ofPlain, ofService))
        .map(exchange::fate)
        .containsOnly("type-conflict");
  }

  @Test
  void servicesAndPlainContractsShareTheirLabels() {
    String plain = "new c in { publish c as \"%s\" | contract c(_) = { Nil } }";
    exchange.cut(exchange.deploy(0, plain.formatted("first")));

    assertThat(
            List.of(
                exchange.deploy(0, plain.formatted("vault")),
                story.draft("vault", VAULT).entry(),
                story.draft("first", VAULT).entry()))
        .flatMap(entry -> Exchange.faults(story.run(entry)))
        .containsExactly("label-taken", "label-taken", "label-taken");
  }

  @Test
  void aCallWaitsForItsServiceAndOneWhoseStartAbortsIsNeverThere() {
    Published later = story.draft("later", VAULT);
    Published never =
        story.draft(
            "stillborn",
            "ends never { method m() { }\n on start { require now() < 0 else \"no\" } }");
    CheckedCut.Entry early = story.block(1, "later.put(1, \"a\", draw(wallet, 1))", later);
    CheckedCut.Entry hopeless = story.block(1, "stillborn.m()", never);
    exchange.cut(early, hopeless, later.entry(), never.entry());
    exchange.settle();

    assertThat(exchange.fate(early)).isEqualTo("EXECUTED");
    assertThat(exchange.fate(hopeless)).isEqualTo("import-retired");
    assertThat(exchange.ledger.isPublished(never.name())).isFalse();
  }

  @Test
  void aCallWithALongWindowRunsOnce() {
    exchange.lifetimeMs = 86_400_000;
    CheckedCut.Entry call = story.block(1, "vault.put(1, \"a\", draw(wallet, 1))", vault);
    assertThat(story.run(call).charge().held()).isEqualTo(1 + 2 * PRICE);
    exchange.nowMs += 3_600_000;
    assertThat(exchange.cut(call).dropped())
        .map(Dropped::reason)
        .containsExactly(Dropped.Reason.DUPLICATE);
    exchange.nowMs += exchange.lifetimeMs;
    exchange.cut();

    assertThat(exchange.ledger.held(main(1).address())).isEqualTo(PRICE);
  }

  @Test
  void callsThatDrawNothingCannotPassTheCapacity() {
    Published filler = filler();
    List<CheckedCut.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      entries.add(story.block(2, "filler.fill()", filler));
    }
    exchange.cutOf(List.of(entries));
    Receipt later = story.call(2, "filler.fill()", filler);

    assertThat(exchange.ledger.keptBytes()).isBetween(3L << 18, 1L << 20);
    assertThat(Exchange.faults(later)).containsExactly("no-room");
    assertThat(later.charge().held()).isZero();
  }

  @Test
  void aFullLedgerStillLetsMoneyLeave() {
    story.call(1, "vault.put(1, \"a\", draw(wallet, 30))", vault);
    fillTheLedger();

    assertThat(story.call(1, "vault.put(2, \"a\", draw(wallet, 1))", vault).refusal())
        .isInstanceOf(Refusal.NoRoom.class);
    assertThat(story.run(story.draft("more", VAULT).entry()).refusal())
        .isInstanceOf(Refusal.NoRoom.class);
    story.call(1, "vault.take(1, \"a\")", vault);
    assertThat(exchange.money(1)).isEqualTo(MONEY);
  }

  @Test
  void aBlockThatOnlyPaysMayUseTheRoomThatIsKeptForCalls() {
    Published filler = filler();
    story.call(2, "filler.fill()", filler);
    story.call(2, "filler.fill()", filler);
    while (exchange.ledger.keptBytes() < 15 << 16) {
      assertThat(story.call(2, "filler.add(); filler.add(); filler.add()", filler).status())
          .isEqualTo(Receipt.Status.EXECUTED);
    }

    assertThat(story.run(story.draft("more", VAULT).entry()).refusal())
        .isInstanceOf(Refusal.NoRoom.class);
    story.call(1, "deposit(draw(wallet, 5), %s)".formatted(literal(wallet(3).address())));
    assertThat(exchange.money(3)).isEqualTo(MONEY + 5);
  }

  @Test
  void heavyCallsFillACutOnlyAfterTheLightOnesHaveRun() {
    Published filler = filler();
    List<CheckedCut.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      entries.add(story.block(2, "filler.rewrite()", filler));
    }
    entries.add(story.block(1, "vault.put(1, \"a\", draw(wallet, 1))", vault));
    entries.add(exchange.transfer(3, 4, 1));
    Applied applied = exchange.cutOf(List.of(entries));

    assertThat(entries.subList(400, 402)).map(exchange::fate).containsOnly("EXECUTED");
    long queued = applied.receipts().stream().filter(Receipt::isQueued).count();
    assertThat(queued).isPositive();
    assertThat(applied.workTicks()).isBetween(7_000_000L, 9_000_000L);
    assertThat(story.read(filler, new Query.Cell("last"))).isEqualTo("" + 100 * (400 - queued));
  }

  @Test
  void viewsAndRowsAreReadForNothing() {
    story.call(
        1,
        "each n in [2, 1, 300] { vault.put(n, \"b\", ()); vault.put(n, \"\", ()) }; vault.put(2, \"a\", draw(wallet, 6))",
        vault);
    Data two = new Data.Int(2);
    Data a = new Data.Text("a");
    String row = "((2, \"%s\"), (" + wallet(1).address() + ", %d))";

    assertThat(story.read(vault, new Query.View("amount", List.of(two, a)))).isEqualTo("6");
    assertThat(story.read(vault, new Query.Rows("boxes", List.of(two), null, 2)))
        .isEqualTo("[" + row.formatted("", 0) + ", " + row.formatted("a", 6) + "]...");
    assertThat(
            story.read(
                vault, new Query.Rows("boxes", List.of(two), new Data.Tuple(List.of(two, a)), 9)))
        .isEqualTo("[" + row.formatted("b", 0) + "]");
    assertThat(
            List.of(
                new Query.View("amount", List.of(new Data.Int(5), a)),
                new Query.View("amount", List.of(a, a)),
                new Query.View("amount", List.of()),
                new Query.Rows("boxes", List.of(two, a, a), null, 1),
                new Query.View("take", List.of(two, a))))
        .map(query -> story.read(vault, query))
        .containsExactly("aborted", "wrong-type", "wrong-type", "wrong-type", "no-member");
  }

  @Test
  void rulesFiveRunNoService() {
    ServiceStory old =
        new ServiceStory(
            new Exchange(Edition.RULES_5, Budget.DEFAULT, Exchange.FUEL, Tariff.DEVELOPMENT));
    CheckedCut.Entry entry = old.draft("vault", VAULT).entry();
    assertThat(old.exchange.cut(entry).dropped())
        .map(Dropped::reason)
        .containsExactly(Dropped.Reason.INVALID);
    old.exchange.switchRulesInNextCut();
    old.exchange.cut(entry);

    assertThat(old.exchange.fate(entry)).isEqualTo("EXECUTED");
  }

  @Test
  void aCallStaysAcceptedWhenTheMachineStopsShortOfIt() {
    String loop =
        "new loop in { contract loop(@i) = { if (i > 0) { loop!(i - 1) } } | loop!(300) }";
    List<CheckedCut.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 1200; i++) {
      entries.add(exchange.deploy(2, loop));
    }
    CheckedCut.Entry lastPlain = entries.getLast();
    entries.add(story.block(2, "vault.put(1, \"a\", draw(wallet, 1))", vault));
    exchange.cutOf(List.of(entries));

    assertThat(exchange.ledger.isDelayed(lastPlain.authorized().id())).isTrue();
    assertThat(exchange.fate(entries.getLast())).isEqualTo("EXECUTED");
    assertThat(exchange.cut(entries.getLast()).dropped())
        .map(Dropped::reason)
        .containsExactly(Dropped.Reason.DUPLICATE);
  }

  private static String literal(Hash address) {
    return "\"" + TextForm.ADDRESS.format(address) + "\".toAddress()";
  }

  @Test
  void aDrawsAmountIsExactLikeOtherArithmetic() {
    story.name("rate", 500_000_000_000_000_000L);
    assertThatCode(
            () -> story.call(1, "refund(draw(wallet, 1000 * rate / 1_000_000_000_000_000_000))"))
        .doesNotThrowAnyException();
  }

  @Test
  void aFullLedgerPaysAPurseWhoseTokensAreAllInAService() {
    story.call(1, "vault.put(1, \"a\", draw(wallet, %d))".formatted(MONEY), vault);
    fillTheLedger();
    assertThat(story.run(exchange.transfer(3, 1, 5)).status()).isEqualTo(Receipt.Status.EXECUTED);
  }

  private void fillTheLedger() {
    Published filler = filler();
    for (String body : List.of("filler.fill()", "filler.add()", "filler.addSmall()")) {
      for (int i = 0; story.call(2, body, filler).status() == Receipt.Status.EXECUTED; i++) {
        assertThat(i).isLessThan(100);
      }
    }
  }

  private Published filler() {
    return story.deploy(
        "filler",
        """
        ends never {
          cell last: Nat
          table big: Nat -> String<3900>
          table small: Nat -> Bool
          method add() { last += 1; big.put(last, "") }
          method addSmall() { last += 1; small.put(last, true) }
          method rewrite() {
            let ten = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]
            each _ in ten { each _ in ten { last += 1; small.put(0, true) } }
          }
          method fill() {
            let ten = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]
            each _ in ten { each _ in ten { last += 1; big.put(last, "") } }
          }
        }
        """);
  }
}
