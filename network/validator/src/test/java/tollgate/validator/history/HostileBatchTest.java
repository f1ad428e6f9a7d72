package tollgate.validator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.host.fake.Mangler;

class HostileBatchTest {
  @Test
  void aMangledBatchYieldsOnlyTrueRecords() {
    Records records = Records.upTo(6);
    Encoder out = new Encoder();
    records.all.reversed().forEach(record -> record.encode(out));
    Mangler mangler = new Mangler(new SplittableRandom(1));
    for (int i = 0; i < 5_000; i++) {
      Hash top = i % 2 == 0 ? records.all.getLast().checkpoint().hash() : null;
      for (CutRecord record :
          CheckedBatch.of(mangler.mangle(out.toArray()), 6, top, Records.COMMITTEE)
              .map(CheckedBatch::records)
              .orElse(List.of())) {
        assertThat(record.withVotes(null))
            .isEqualTo(records.all.get((int) record.height()).withVotes(null));
      }
    }
  }

  @Test
  void listsThatWouldFillTheHeapAreRefusedUnread() {
    byte[] bytes = new Encoder().list(List.of(3, 4), (n, out) -> out.bytes(new byte[n])).toArray();
    Function<Decoder, Object> read = in -> in.list(9, item -> item.list(9, Decoder::u8));
    assertThat(read.apply(new Decoder(bytes).withItemsMax(9))).isNotNull();
    assertThatThrownBy(() -> read.apply(new Decoder(bytes).withItemsMax(8)))
        .hasMessageContaining("too many items");
  }
}
