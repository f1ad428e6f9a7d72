package tollgate.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentTest {
  @Test
  void theLeastRecentlyUsedGoesFirst() {
    Recent<Integer, String> recent = new Recent<>(4, String::length);
    recent.put(1, "aa");
    recent.put(2, "bb");
    assertThat(recent.get(1)).isEqualTo("aa");
    recent.put(3, "c");

    assertThat(recent.get(2)).isNull();
    assertThat(recent.remove(1)).isEqualTo("aa");
    recent.put(4, "ddd");
    assertThat(recent.get(3)).isEqualTo("c");
  }
}
