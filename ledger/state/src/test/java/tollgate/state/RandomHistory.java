package tollgate.state;

import static tollgate.state.Exchange.USERS;
import static tollgate.state.Exchange.address;
import static tollgate.state.Exchange.example;
import static tollgate.state.Exchange.wallet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.kernel.Data;
import tollgate.protocol.Import;

/** Draws deployments at random: the examples, and programs that strain the room and the purses. */
final class RandomHistory {
  /** No example stays open for longer. */
  static final long LASTS_MS_MAX = 3_000;

  private static final int ADDRESSES = 120;

  /** Each takes the same parameters. */
  private static final List<String> ODD =
      Stream.of(
              "for (_ <<- @\"leave\") { Nil }",
              "for (<- @\"never\") { Nil } until now() + 100 * n else { retire() }",
              "new a in { a!() at now() + 100 * n | for (<- a) { deposit(draw(payer, 1), to) } }",
              "@\"data\"!(x) at now() + 100 * n",
              "@\"data\"!(x) | @\"data\"!(n)",
              "for (_ <- @\"data\") { emit(to, n) } until now() + 300 else { Nil }",
              """
              new s in {
                s!(rehome(draw(payer, n), to.slice(3, 32) ++ to.slice(0, 3))) |
                for (_ <<- @"leave") { for (_ <- s) { Nil } }
              }""",
              "@\"code\"!({ emit(to, n) | @\"data\"!(x) })",
              "@\"code\"!({ retire() | @\"data\"!(x) | @\"data\"!(x) })",
              "for (job <- @\"code\") { *job } until now() + 500 else { Nil }",
              "deposit(draw(payer, 1), to.slice(1, 32) ++ to.slice(0, 1)) | retire()",
              """
              new s, end in {
                s!(draw(payer, n)) | end!() at now() + 100 * n |
                for (<- end & @t <- s) { deposit(t, to.slice(2, 32) ++ to.slice(0, 2)) | retire() }
              }""",
              """
              new loop in {
                contract loop(@i) = { if (i > 0) { @"data"!(x) | loop!(i - 1) } } | loop!(n)
              }""",
              """
              new loop in {
                contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { emit(to, x) } } |
                loop!(3000)
              }""",
              """
              new keep, done, register(`rho:registry:insertArbitrary`) in {
                keep!(x) | register!(*keep, *done) | for (_ <- done) { retire() }
              }""")
          .map(body -> "param to: Address, x, n: Nat\n" + body)
          .toList();

  private static final String BYTES_ESCROW =
      """
      param to: ByteArray, time: Int
      purse wallet
      new kept, due in {
        kept!(draw(wallet, 3)) | due!() at time | for (<- due & @pay <- kept) { deposit(pay, to) }
      }""";

  private record Opened(String name, CheckedCut.Entry entry) {}

  private final Exchange exchange;
  private final Random random;
  private final List<Opened> auctions = new ArrayList<>();
  private final List<Opened> lanes = new ArrayList<>();
  private final List<Opened> escrows = new ArrayList<>();
  private final List<Opened> sponsors = new ArrayList<>();
  private int names;

  RandomHistory(Exchange exchange, Random random) {
    this.exchange = exchange;
    this.random = random;
  }

  /**
   * One of the examples, used as its comments say, or an escrow for an address that it gets as
   * bytes. Money comes from wallets alone.
   */
  CheckedCut.Entry honest() {
    return switch (random.nextInt(14)) {
      case 0 -> open(auctions, "auction.rho", anyone(), number(1, 3), soon());
      case 1 -> open(lanes, "lane.rho", soon());
      case 2 -> open(escrows, "escrow.rho", someUser(), anyone(), number(0, 20), soon());
      case 3 -> open(sponsors, "sponsor.rho", number(0, 100), number(10, 50), soon());
      case 4, 5 -> call(auctions, "bid.rho", "bid/", number(0, 30));
      case 6 -> call(auctions, "close.rho", "close/");
      case 7 -> call(lanes, "post-load.rho", "post/", new Data.Text("load"), number(0, 20));
      case 8 -> call(lanes, "claim-load.rho", "claim/", address(wallet(user())));
      case 9 -> call(escrows, "confirm.rho", "confirm/");
      case 10 -> call(sponsors, "quote.rho", "quote/", listOf(8, () -> number(0, 9)));
      case 12 -> exchange.deploy(user(), example("payout.rho"), rows());
      case 11 -> exchange.deploy(user(), BYTES_ESCROW, anyone(), soon());
      default -> transfer();
    };
  }

  /** One that hoards, loops, or pays addresses that it computes. It uses no wallet. */
  CheckedCut.Entry odd() {
    return exchange.deploy(
        user(),
        ODD.get(random.nextInt(ODD.size())),
        anyone(),
        new Data.Blob(Bytes.wrap(new byte[random.nextBoolean() ? 8 : random.nextInt(40, 12_000)])),
        number(0, 20));
  }

  /** Wakes and ends all that waits for it. */
  CheckedCut.Entry leave() {
    return exchange.deploy(user(), "@\"leave\"!(0) | for (_ <- @\"leave\") { Nil }");
  }

  private CheckedCut.Entry transfer() {
    return exchange.transfer(user(), random.nextInt(ADDRESSES), random.nextInt(10));
  }

  private Data rows() {
    Data few = anyone();
    return listOf(
        80, () -> new Data.Tuple(List.of(random.nextInt(20) == 0 ? anyone() : few, number(0, 2))));
  }

  private CheckedCut.Entry open(List<Opened> kind, String file, Data... more) {
    String name = "n" + names++;
    CheckedCut.Entry entry =
        exchange.deploy(user(), example(file), named(name, more).toArray(Data[]::new));
    kind.add(new Opened(name, entry));
    return entry;
  }

  private CheckedCut.Entry call(List<Opened> kind, String file, String label, Data... more) {
    if (kind.isEmpty()) {
      return transfer();
    }
    Opened callee = kind.get(random.nextInt(Math.max(0, kind.size() - 4), kind.size()));
    var authorized = callee.entry().authorized();
    Import wanted =
        new Import(authorized.parties().caller(), label + callee.name(), authorized.id());
    return exchange.deploy(
        user(),
        example(file),
        builder -> builder.importing(wanted).arguments(named(callee.name(), more)));
  }

  private static List<Data> named(String name, Data... more) {
    List<Data> arguments = new ArrayList<>(List.of(new Data.Text(name)));
    Collections.addAll(arguments, more);
    return arguments;
  }

  private Data listOf(int sizeMax, Supplier<Data> item) {
    return new Data.ListOf(Stream.generate(item).limit(random.nextInt(sizeMax)).toList());
  }

  private Data soon() {
    return new Data.Int(exchange.nowMs + random.nextLong(LASTS_MS_MAX));
  }

  private Data number(int least, int bound) {
    return new Data.Int(random.nextInt(least, bound));
  }

  private Data anyone() {
    return address(wallet(random.nextInt(random.nextBoolean() ? USERS : ADDRESSES)));
  }

  private Data someUser() {
    return address(Exchange.main(user()));
  }

  private int user() {
    return random.nextInt(USERS);
  }
}
