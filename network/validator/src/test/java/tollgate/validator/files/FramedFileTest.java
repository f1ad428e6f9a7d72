package tollgate.validator.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tollgate.codec.MalformedException;
import tollgate.host.Disk;
import tollgate.host.fake.MemoryDisk;

class FramedFileTest {
  private final MemoryDisk disk = new MemoryDisk();
  private final FramedFile file = new FramedFile(disk, "whole");
  private final Random random = new Random(1);

  @Test
  void framesThatAreAddedTogetherAreReadAloneOrInAnyStretch() {
    List<byte[]> frames = framesOf(5, 0, 40_000, 40_000, 0, 2 << 20, 1, 0);
    long[] offsets = file.appendAll(frames.size(), (out, i) -> out.raw(frames.get(i)));

    for (int from = 0; from < frames.size(); from++) {
      assertThat(file.read(offsets[from])).isEqualTo(frames.get(from));
      for (int to = from + 1; to <= frames.size(); to++) {
        assertThat(file.readAll(offsets[from], to - from, 3 << 20))
            .isEqualTo(frames.subList(from, to).stream().map(ByteBuffer::wrap).toList());
      }
    }
  }

  @Test
  void aStretchThatIsCutShortOrHasAnyWrongByteIsDamaged() {
    List<byte[]> frames = framesOf(5, 0, 9);
    file.appendAll(frames.size(), (out, i) -> out.raw(frames.get(i)));
    byte[] whole = file.bytesAt(0, (int) file.size());

    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= (byte) 0x82;
      assertDamaged("changed-" + at, changed, whole.length);
      assertDamaged("short-" + at, Arrays.copyOf(whole, at), whole.length);
    }
  }

  private void assertDamaged(String name, byte[] bytes, int bytesMax) {
    try (Disk.File raw = disk.open(name)) {
      raw.append(bytes);
    }
    assertThatThrownBy(() -> new FramedFile(disk, name).readAll(0, 3, bytesMax))
        .isInstanceOf(MalformedException.class);
  }

  private List<byte[]> framesOf(int... sizes) {
    List<byte[]> frames = Arrays.stream(sizes).mapToObj(byte[]::new).toList();
    frames.forEach(random::nextBytes);
    return frames;
  }
}
