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
