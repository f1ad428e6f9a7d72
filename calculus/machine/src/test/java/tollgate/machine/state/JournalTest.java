package tollgate.machine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Hash;

class JournalTest {
  private static final byte[] VALUE = {1};

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000, 1 << 30})
  void withWhatFellDueItIsTheLatestStateAndARestartChangesNothing(long bytesMax) {
    Random random = new Random(bytesMax);
    Journal journal = new Journal(bytesMax);
    Map<Hash, byte[]> model = new HashMap<>();
    Map<Hash, byte[]> behind = new HashMap<>();
    Map<Hash, byte[]> entries = new TreeMap<>();
    long timeMs = 0;
    for (int cut = 0; cut < 900; cut++) {
      timeMs += cut == 700 ? Journal.AGE_MS_MAX : 50;
      List<Change> changes = randomChanges(random, model, cut % 100 < 50 ? 12 : 600);
      Journal restarted = new Journal(bytesMax);
      entries.values().forEach(restarted::restore);
      Journal.Step step = journal.commit(changes, timeMs);
      assertThat(restarted.commit(changes, timeMs)).usingRecursiveComparison().isEqualTo(step);
      step.entries().forEach(change -> apply(change, entries));
      step.due().forEach(change -> apply(change, behind));
      Map<Hash, byte[]> seen = new HashMap<>(behind);
      journal.all().forEach(change -> apply(change, seen));
      assertThat(seen.equals(model)).isTrue();
    }
    Journal.Step last = journal.commit(List.of(), timeMs + Journal.AGE_MS_MAX + 1);
    last.entries().forEach(change -> apply(change, entries));
    last.due().forEach(change -> apply(change, behind));
    assertThat(entries).isEmpty();
    assertThat(behind.equals(model)).isTrue();
  }

  @Test
  void whatIsBusyOrBriefNeverFallsDue() {
    Journal journal = new Journal(1 << 20);
    for (int cut = 1; cut < 2000; cut++) {
      List<Change> changes = new ArrayList<>();
      changes.add(new Change(Hash.ZERO, VALUE, cut == 1));
      changes.add(new Change(key(cut), VALUE, true));
      if (cut > 400) {
        changes.add(new Change(key(cut - 400), null, false));
      }
      assertThat(journal.commit(changes, 50L * cut).due()).isEmpty();
    }
  }

  private static List<Change> randomChanges(Random random, Map<Hash, byte[]> model, int keys) {
    List<Change> changes = new ArrayList<>();
    for (int number : random.ints(random.nextInt(4), 0, keys).distinct().toArray()) {
      boolean isNew = !model.containsKey(key(number));
      byte[] value = isNew || random.nextBoolean() ? new byte[random.nextInt(50)] : null;
      changes.add(new Change(key(number), value, isNew));
      apply(changes.getLast(), model);
    }
    return changes;
  }

  private static void apply(Change change, Map<Hash, byte[]> records) {
    assertThat(records.containsKey(change.key())).isNotEqualTo(change.isNew());
    records.compute(change.key(), (_, _) -> change.value());
  }

  private static Hash key(long number) {
    return new Hash(number, 0, 0, 0);
  }
}
