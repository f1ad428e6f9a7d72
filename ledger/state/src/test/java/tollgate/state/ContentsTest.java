package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tollgate.kernel.Data;
import tollgate.machine.Budget;
import tollgate.machine.Contents;
import tollgate.protocol.Name;

/** A contract's state is read by channel and key, a bounded page at a time. */
class ContentsTest {
  private static final int OFFERS = 3_000;
  private static final String BOOK =
      """
      param n: Nat
      new out(`rho:io:stdout`), take, offers, fill, go in { new till in {
        publish take as "take" | fill!(n) |
        contract fill(@i) = { if (i > 0) { offers!(i, "tonnes") | fill!(i - 1) } else { go!() } } |
        for (<- go) { till!("full", draw(payer, 70)) } |
        contract take(@id: Int) = { for (@=id, @_ <- offers & @_, @_ <- till) { Nil } until now() else { Nil } }
      } }
      """;

  private final Exchange exchange = new Exchange(Budget.DEFAULT);

  @BeforeEach
  void open() {
    exchange.cut(exchange.deploy(1, BOOK, new Data.Int(OFFERS)));
    exchange.settle();
  }

  @Test
  void pagesAddUpToEveryMessage() {
    List<Contents.Row> rows = new ArrayList<>();
    for (OptionalLong next = OptionalLong.of(0); next.isPresent(); ) {
      Contents page =
          read(new Contents.Query(Optional.empty(), Optional.empty(), next.getAsLong(), 200));
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(200);
      rows.addAll(page.rows());
      next = page.next();
    }
    assertThat(rows).hasSize(OFFERS + 1).doesNotHaveDuplicates();
    assertThat(rows.stream().map(Contents.Row::channel).distinct())
        .containsExactly("offers", "till");
  }

  @Test
  void aChannelAndAKeyAreFoundBehindAnyNumberOfOthers() {
    assertThat(fieldsOf("till", Optional.empty()))
        .containsExactly(
            List.of(new Contents.Field.Printed("\"full\""), new Contents.Field.Tokens(70)));
    assertThat(fieldsOf("offers", Optional.of(new Data.Int(2))))
        .containsExactly(
            List.of(new Contents.Field.Printed("2"), new Contents.Field.Printed("\"tonnes\"")));
    assertThat(fieldsOf("offers", Optional.of(new Data.Text("2")))).isEmpty();
  }

  @Test
  void aChannelIsKnownWhoeverSentItsOldestMessageAndWhateverIsOnItsLine() {
    String board =
        """
        new post, loads, quotes, put, out(`rho:io:stdout`) in {
          publish post as "post" | contract post() = { Nil } |
          contract put(book, @id) = { book!(id) | loads!(id + 1) } | put!(*loads, 1) |
          out!("🚚 posted") | quotes!(3) |
          contract post(@_) = { for (_ <- loads & _ <- quotes) { Nil } }
        }""";
    exchange.cut(exchange.deploy(2, board));
    exchange.settle();

    assertThat(channelsIn(2, "post", Optional.of("loads"))).containsExactly("loads", "loads");
    assertThat(channelsIn(2, "post", Optional.of("quotes"))).containsExactly("quotes");
  }

  @Test
  void aChannelIsKnownThoughALoopMadeOtherNamesFirst() {
    String late =
        """
        new post, setUp in {
          publish post as "post" | setUp!(5) |
          contract setUp(@i) = {
            if (i > 0) { new ack in { ack!() | for (<- ack) { setUp!(i - 1) } } }
            else { new loads in { loads!(1) | contract post() = { for (_ <- loads) { Nil } } } }
          }
        }""";
    exchange.cut(exchange.deploy(2, late));
    exchange.settle();

    assertThat(channelsIn(2, "post", Optional.of("loads"))).containsExactly("loads");
  }

  @Test
  void aChannelIsKnownAfterAnUpgradeHasSentOnIt() {
    String body =
        "(@money: Stack) keeps pot = { for (@all: Stack <- pot) { pot!(join(all, money)) } }";
    CheckedCut.Entry bank =
        exchange.deploy(
            2,
            "new save, pot in { publish save | pot!(()) | upgradable<40> contract save"
                + body
                + " }");
    exchange.cut(bank);
    exchange.cut(exchange.callOf(2, "import save\nupgrade contract save" + body, bank, "save"));
    exchange.settle();
    exchange.cut(exchange.callOf(3, "import save\nsave!(draw(payer, 5))", bank, "save"));
    exchange.settle();

    assertThat(channelsIn(2, "save", Optional.of("pot"))).containsExactly("pot");
  }

  @Test
  void aKeptNameIsKnownThoughOnlyAnUpgradeSendsOnIt() {
    checkKeptNames("new mark, paid, due in { publish mark | %s }");
  }

  @Test
  void soIsOneThatIsMadeAfterAReceive() {
    checkKeptNames(
        "new mark, go in { publish mark | go!() | for (<- go) { new paid, due in { %s } } }");
  }

  @Test
  void soIsOneThatAnothersCallMakes() {
    CheckedCut.Entry desk =
        exchange.deploy(
            2,
            """
            new open, post in {
              publish open | publish post |
              for (<- open) { new loads in { loads!(1) | contract post() = { loads!(2) } } }
            }""");
    exchange.cut(desk);
    exchange.cut(exchange.callOf(3, "import open\nopen!()", desk, "open"));

    assertThat(channelsIn(2, "open", Optional.of("loads"))).containsExactly("loads");
  }

  @Test
  void soAreThoseThatNoPublishedContractHolds() {
    CheckedCut.Entry factory =
        exchange.deploy(
            2,
            """
            new open in {
              publish open | open!() |
              contract open() = { new till, shut in {
                till!(1) | shut!() at now() + 1000000 | for (<- shut) { for (_ <- till) { Nil } }
              } }
            }""");
    exchange.cut(factory);
    exchange.cut(exchange.callOf(3, "import open\nopen!()", factory, "open"));

    assertThat(channelsIn(2, "open", Optional.of("till"))).containsExactly("till", "till");
  }

  @Test
  void everyNameThatIsSpeltAlikeIsListed() {
    CheckedCut.Entry factory =
        exchange.deploy(
            2,
            """
            new open, till in {
              publish open | till!(0) |
              contract open() = { for (@n <- till) { till!(n) } | new till, shut in {
                till!(1) | shut!() at now() + 1000000 | for (<- shut) { for (_ <- till) { Nil } }
              } }
            }""");
    exchange.cut(factory);
    exchange.cut(exchange.callOf(3, "import open\nopen!()", factory, "open"));

    assertThat(channelsIn(2, "open", Optional.of("till"))).containsExactly("till", "till");
  }

  private void checkKeptNames(String aroundContract) {
    String head = "contract mark(@id) // it keeps due, x =\n keeps due, /* late, */ paid = ";
    CheckedCut.Entry first =
        exchange.deploy(2, aroundContract.formatted("upgradable<100> " + head + "{ Nil }"));
    exchange.cut(first);
    String upgrade = "import mark\nupgrade " + head + "{ try { paid!(id) } else { Nil } }";
    exchange.cut(exchange.callOf(2, upgrade, first, "mark"));
    exchange.settle();
    exchange.cut(exchange.callOf(3, "import mark\nmark!(7)", first, "mark"));
    exchange.settle();

    assertThat(channelsIn(2, "mark", Optional.of("paid"))).containsExactly("paid");
    assertThat(channelsIn(2, "mark", Optional.of("due"))).isEmpty();
  }

  @Test
  void whatAStrangerLeavesOnANameComputedFromAPublishedOneIsNotListed() {
    CheckedCut.Entry desk = exchange.deploy(2, "new c in { publish c | contract c() = { Nil } }");
    exchange.cut(desk);
    CheckedCut.Entry planted = exchange.callOf(3, "import c\n@[*c]!(\"paid\")", desk, "c");
    exchange.cut(planted);

    assertThat(exchange.fate(planted)).isEqualTo("EXECUTED");
    assertThat(channelsIn(2, "c", Optional.empty())).isEmpty();
  }

  private List<String> channelsIn(int user, String label, Optional<String> channel) {
    Name name = new Name(Exchange.main(user).address(), label);
    var query = new Contents.Query(channel, Optional.empty(), 0, 10);
    return exchange.ledger.contents(name, query).orElseThrow().rows().stream()
        .map(Contents.Row::channel)
        .toList();
  }

  private List<List<Contents.Field>> fieldsOf(String channel, Optional<Data> key) {
    Contents page = read(new Contents.Query(Optional.of(channel), key, 0, 10));
    assertThat(page.next()).isEmpty();
    return page.rows().stream().map(Contents.Row::fields).toList();
  }

  private Contents read(Contents.Query query) {
    return exchange
        .restored()
        .contents(new Name(Exchange.main(1).address(), "take"), query)
        .orElseThrow();
  }
}
