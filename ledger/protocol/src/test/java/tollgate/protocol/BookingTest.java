package tollgate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Hash;

class BookingTest {
  private static final Hash PAYEE = Hash.ofText("payee");

  @ParameterizedTest
  @CsvSource({
    "5, 3 2, 0 0",
    "700 300, 300 700, 1 0",
    "700 300 600, 300 600 700, 1 2 0",
    "500 500, 500 500, ? ?",
    "700 300, 300, ?",
    "700 300, 400 300 300, 0 ? ?",
    "700 300, 1000, ?",
    "700 300, 800 200, ? ?"
  })
  void aReferenceIsOnAPaymentOnlyIfNoOtherCouldHaveIt(String paid, String claimed, String places) {
    String[] amounts = paid.split(" ", -1);
    List<Hash> payers =
        IntStream.range(0, amounts.length).mapToObj(i -> Hash.ofText("" + i)).toList();
    List<Item> payments =
        IntStream.range(0, amounts.length)
            .mapToObj(
                i ->
                    new Item(
                        PAYEE,
                        Movements.TOKEN,
                        Item.Kind.PAYMENT,
                        Long.parseLong(amounts[i]),
                        payers.get(i)))
            .toList();
    List<Reference> references =
        Arrays.stream(claimed.split(" ", -1))
            .map(
                it ->
                    new Reference(PAYEE, Movements.TOKEN, Long.parseLong(it), it, Hash.ZERO, null))
            .toList();

    assertThat(
            Booking.sharedOut(new Reference.Batch(references, payments)).stream()
                .map(it -> it.from() == null ? "?" : "" + payers.indexOf(it.from()))
                .collect(Collectors.joining(" ")))
        .isEqualTo(places);
  }
}
