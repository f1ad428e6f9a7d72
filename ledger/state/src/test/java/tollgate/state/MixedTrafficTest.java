package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.machine.Budget;
import tollgate.protocol.Receipt;
import tollgate.protocol.WholeRun;
import tollgate.state.ServiceStory.Published;

/**
 * Random calls that send, abort deep in a chain and upgrade, beside plain reads of views. The
 * {@link Exchange} checks each cut, and once all has ended nothing may be held.
 */
class MixedTrafficTest {
  private static final long END_MS = 1_006_000;

  private static final String TILL =
      """
      new till, box, spin, wake, stop in {
        publish till as "till" |
        contract till(@how: Nat, @pay: Stack) = {
          match how {
            0 => deposit(pay, caller())
            1 => { emit(1 / (how - 1)) | deposit(pay, deployer()) }
            2 => box!(pay)
            3 => wake!(pay) at now() + 700
            4 => spin!(60, pay)
            5 => { new h(`rho:crypto:sha256Hash`), r in { h!(now().toByteArray(), *r) | for (@to <- r) { deposit(pay, to) } } }
            6 => { try { emit(service(deployer(), "shop").total()) } else { emit("gone") } }
            7 => { for (@old: Stack <- box) { deposit(join(old, pay), deployer()) } }
            _ => Nil
          }
        } |
        contract wake(@pay: Stack) = { deposit(pay, deployer()) } |
        contract spin(@n: Nat, @pay: Stack) = { if (n > 0) { spin!(n - 1, pay) } else { Nil } } |
        stop!() at RETIRES | for (<- stop) { retire() }
      }
      """;

  private static final String BANK =
      """
      ends by 1005000 to owner upgradable by owner after 200 {
        table kept: Address -> Stack
        method put(pay: Stack) { kept.put(caller(), join(kept.take(caller()) else (), pay, caller())) }
        method take(n: Nat): Stack { require n != 3 else "deep"; return kept.take(caller()) else () }
        method pass(how: Nat, pay: Stack) { till!(how, pay); require how != 8 else "sent" }
        view size(): Nat { return length(kept.rows(4)) }
      }
      """;

  private static final String SHOP =
      """
      ends by 1006000 to owner upgradable by owner after 300 {
        cell pot: Stack
        cell fuel: Stack
        table rows: Nat -> Stack
        method send(how: Nat, pay: Stack) { till!(how, pay) else { rows.put(how, pay) } }
        method chain(how: Nat, pay: Stack) {
          bank.put(pay.split(1) else ())
          rows.put(how, pay.split(1) else ())
          bank.pass(how, pay)
          till!(how, bank.take(how))
        }
        method keep(how: Nat, pay: Stack) { pot = join(pot, pay, caller()) }
        method sweep(how: Nat, pay: Stack) { till!(how, join(collect(), pay, self())) }
        method row(how: Nat, pay: Stack) { till!(how, rows.take(how) else ()); till!(how, pay) }
        method later(how: Nat, pay: Stack) { ring(how, pay) at now() + 100 * how else return }
        method risk(how: Nat, pay: Stack) { try dare(how, pay) at now() + 100 * how }
        method beat(how: Nat, pay: Stack) { fuel = pay; tick(how) at now() + 200 from fuel else return }
        private method ring(how: Nat, pay: Stack) { till!(how, pay) else refund(pay) }
        private method dare(how: Nat, pay: Stack) { bank.pass(how, pay) }
        private method tick(how: Nat) {
          till!(how, ()) else return
          tick(how) at now() + 200 from fuel else return
        }
        view total(): Nat { return count(pot) + bank.size() }
        on end { till!(2, pot) else deposit(pot, owner) }
      }
      """;

  private static final List<String> METHODS =
      List.of("send", "chain", "keep", "sweep", "row", "later", "risk", "beat");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tollgate.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTokenComesHome(long seed) {
    Random random = new Random(seed);
    Budget budget = seed % 2 == 0 ? Budget.DEFAULT : new Budget(1, 20, 40, 40, 2, 12);
    Exchange exchange = new Exchange(budget, Exchange.FUEL, new Tariff(1, 1 << 30));
    ServiceStory story = new ServiceStory(exchange);
    Published till =
        story.draftPlain(
            "till", TILL.replace("RETIRES", "" + (END_MS - 3000 + random.nextInt(5000))));
    exchange.cut(till.entry());
    exchange.settle();
    Published bank = story.deploy("bank", BANK, till);
    Published shop = story.deploy("shop", SHOP, till, bank);

    for (int version = 1; exchange.nowMs < END_MS + 200; ) {
      List<CheckedCut.Entry> entries = new ArrayList<>();
      for (int i = random.nextInt(8); i > 0; i--) {
        int user = 1 + random.nextInt(Exchange.USERS - 1);
        String block =
            "param how: Nat, n: Nat\npurse wallet\nimport service shop from \"shop.rho\"\n"
                + "atomic as wallet { shop.%s(how, draw(wallet, n)); require n %% 7 != 6 else \"late\" }"
                    .formatted(METHODS.get(random.nextInt(METHODS.size())));
        long tokens = random.nextInt(40) == 0 ? exchange.money(user) : random.nextInt(12);
        entries.add(
            story.entry(
                user,
                block,
                List.of(new Data.Int(random.nextLong(9)), new Data.Int(tokens)),
                shop));
      }
      if (random.nextInt(12) == 0 && exchange.nowMs < END_MS - 1200) {
        String more = "cell added%d: Nat = 1\n".repeat(version);
        Object[] numbers = LongStream.range(0, version++).boxed().toArray();
        String next = SHOP.replace("table rows", more.formatted(numbers) + "table rows");
        byte[] code = story.successor(shop, next, till, bank).orThrow().program().bytes();
        String post = "shop.upgrade(\"" + HexFormat.of().formatHex(code) + "\".hexToBytes())";
        entries.add(story.block(0, post + "; require height() % 4 > 0 else \"no\"", shop));
      }
      exchange.cut(entries.toArray(CheckedCut.Entry[]::new));
    }
    exchange.runOut();

    for (Receipt receipt : exchange.receipts) {
      assertThat(receipt.effects().faults())
          .noneMatch(it -> List.of("ran-dry", "work-limit").contains(it.code()));
      if (receipt.status().isFinal()) {
        assertThat(receipt.reductions()).isLessThanOrEqualTo(receipt.bound());
      }
    }
    exchange.receipts.stream()
        .filter(it -> it.status() != Receipt.Status.FOLLOW_UP && !it.isQueued())
        .collect(Collectors.groupingBy(Receipt::id))
        .values()
        .forEach(run -> assertThat(WholeRun.isWhole(run)).as("%s is whole", run).isTrue());
    for (int user = 0; user < Exchange.USERS; user++) {
      assertThat(exchange.ledger.held(Exchange.wallet(user).address())).isZero();
    }
  }
}
