package tollgate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapSizerTest implements HeapSizer.Heap {
  private final List<String> calls = new ArrayList<>();
  private HeapSizer sizer = new HeapSizer(this, 256, 3072);

  @Test
  void aHeapThatIsCheapToCollectStaysSmall() {
    assertThat(after(256, 150, 0.04)).containsExactly("release");
  }

  @Test
  void aDearOneGrowsAtOnceAndKeepsItsRoomUntilTheLoadHasPassed() {
    assertThat(after(256, 150, 0.05)).containsExactly("grow 90");
    assertThat(after(2010, 160, 0.01)).isEmpty();
    assertThat(after(2010, 1200, 0.01)).isEmpty();
    assertThat(after(2010, 300, 0.09)).isEmpty();
    assertThat(after(2010, 300, 0.004)).containsExactly("release", "mark");
  }

  @Test
  void aGrownHeapThatIsFullOfGarbageIsGivenBackToo() {
    after(256, 150, 0.05);
    assertThat(after(2010, 1450, 0)).containsExactly("release", "mark");
  }

  @Test
  void inOneGibibyteSpeedTakesOnlyHalf() {
    sizer = new HeapSizer(this, 256, 768);
    assertThat(after(256, 154, 0.2)).containsExactly("grow 60");
    assertThat(after(512, 154, 0.2)).isEmpty();
    assertThat(after(768, 700, 0.2)).isEmpty();
  }

  @Test
  void aHeapThatLiveDataGrewIsMarkedOnlyIfItHasRoomToGive() {
    assertThat(after(1000, 440, 0.03)).containsExactly("release", "mark");
    assertThat(after(1000, 460, 0.03)).containsExactly("release");
  }

  private List<String> after(long heapBytes, long oldBytes, double collecting) {
    calls.clear();
    sizer.onPeriod(new HeapSizer.Reading(heapBytes, oldBytes, collecting));
    return calls;
  }

  @Override
  public void grow(long freePercent) {
    calls.add("grow " + freePercent);
  }

  @Override
  public void release() {
    calls.add("release");
  }

  @Override
  public void mark() {
    calls.add("mark");
  }
}
