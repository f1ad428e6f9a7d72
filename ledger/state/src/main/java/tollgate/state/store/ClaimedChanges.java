package tollgate.state.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Workers;

/** What a peer says that some heights changed: each key's last value, in the order of the keys. */
public final class ClaimedChanges {
  /** No page can be split, or leave memory, until these are all made. */
  private static final int CHANGES_AT_ONCE = 2048;

  private final List<List<Change>> bySection;

  private ClaimedChanges(List<List<Change>> bySection) {
    this.bySection = bySection;
  }

  /**
   * Reads what {@link RecentChanges#merged} gave. Any thread may do this.
   *
   * @throws MalformedException if no store could have written them
   */
  public static ClaimedChanges decode(byte[] strips) {
    List<List<Change>> bySection = List.of(new ArrayList<>(), new ArrayList<>());
    Strips.forEach(
        strips, (section, at) -> bySection.get(section.ordinal()).add(read(section, strips, at)));
    return new ClaimedChanges(bySection.stream().map(ClaimedChanges::lastOfEach).toList());
  }

  int count() {
    return bySection.stream().mapToInt(List::size).sum();
  }

  /** The keys of the records of a kind that are put. */
  public List<Hash> keysPut(RecordKind kind) {
    List<Hash> keys = new ArrayList<>();
    for (Change change : bySection.get(Section.RECORDS.ordinal())) {
      byte[] blob = change.blob();
      if (blob != null && Part.kindOrdinal(blob, 0) == kind.ordinal()) {
        Part part = Part.of(blob, 0);
        if (part.number() == 0) {
          keys.add(part.key());
        }
      }
    }
    return keys;
  }

  /** It leaves the tree committed. */
  void makeIn(Tree tree, Cache cache, long height, Workers workers) {
    for (Section section : Section.ALL) {
      List<Change> all = bySection.get(section.ordinal());
      for (int from = 0; from < all.size(); from += CHANGES_AT_ONCE) {
        List<Change> part = all.subList(from, Math.min(all.size(), from + CHANGES_AT_ONCE));
        new Batch(tree, cache, Change.keysOf(part, section, height))
            .change(workers, (page, i) -> part.get(i).makeIn(page));
        tree.commit();
        cache.trim(tree.root());
      }
    }
  }

  void forEach(BiConsumer<Section, Change> action) {
    for (Section section : Section.ALL) {
      bySection.get(section.ordinal()).forEach(change -> action.accept(section, change));
    }
  }

  private static Change read(Section section, byte[] strips, int at) {
    int length = Changes.valueBytes(strips, at);
    Change change = Changes.read(section, strips, at, 0);
    byte[] blob = change.blob();
    if (section == Section.PURSES) {
      Strips.require(length <= Long.BYTES && change.balance() >= 0);
    } else if (blob != null) {
      Strips.require(length <= Part.HEADER_BYTES + Part.PAYLOAD_BYTES_MAX);
      Part _ = Part.of(blob, 0);
    }
    return change;
  }

  private static List<Change> lastOfEach(List<Change> changes) {
    changes.sort(Comparator.comparing(Change::key));
    List<Change> last = new ArrayList<>(changes.size());
    for (int i = 0; i < changes.size(); i++) {
      if (i + 1 == changes.size() || !changes.get(i + 1).key().equals(changes.get(i).key())) {
        last.add(changes.get(i));
      }
    }
    return last;
  }
}
