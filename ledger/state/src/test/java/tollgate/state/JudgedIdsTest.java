package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.state.store.Store;

class JudgedIdsTest {
  private static final long UNTIL_MS = 1_000_000;

  @Test
  void idsThatDifferInOneWordAreToldApartAlsoAfterAStart() {
    Store store = new Store();
    JudgedIds judged = new JudgedIds(store);
    int added = 0;
    for (int count : new int[] {1, 1023, 1024, 5000}) {
      for (int i = 0; i < count; i++, added += 2) {
        judged.add(id(added), UNTIL_MS);
        judged.add(id(added), UNTIL_MS);
      }
      judged.endCut(count);
    }
    store.commit();
    int end = added;
    for (JudgedIds each : new JudgedIds[] {judged, Commons.open(store).judged()}) {
      assertThat(each.size()).isEqualTo(end / 2);
      assertThat(IntStream.range(0, 2 * end))
          .allMatch(i -> each.contains(id(i), UNTIL_MS) == (i < end && i % 2 == 0));
    }
  }

  private static Hash id(int number) {
    long[] words = new long[4];
    words[number / 2 % 4] = Long.rotateLeft(1L + number, number / 8 % 2 * 48);
    return Hash.read(words, 0);
  }
}
