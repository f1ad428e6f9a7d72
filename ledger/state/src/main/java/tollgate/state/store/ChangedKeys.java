package tollgate.state.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/**
 * The keys of each chunk that changed between some earlier height and a saved version, merged. They
 * come straight from the log's runs, so serving them reads no page and hashes nothing.
 *
 * <p>Such a chunk is the byte 3 and the changes in the order of their keys. A purse's is its key
 * and its balance. A piece's is whether it is there, and then its blob with a length, or its key.
 */
public final class ChangedKeys {
  private final NodeLog log;
  private final SavedRoot saved;
  private @Nullable Version version;
  private List<Manifest.Slot> chunks = List.of();

  /** It reads nothing until it is asked. One thread at a time may ask. */
  public ChangedKeys(NodeLog log, SavedRoot saved) {
    this.log = log;
    this.saved = saved;
  }

  /** Empty if the log does not reach back so far, or the whole chunk is no dearer. */
  public Optional<byte[]> chunkSince(int index, long height) {
    Version known = version();
    Manifest.Slot slot = chunks.get(index);
    Section section = slot.position().section();
    long weight = Summary.weight(slot.parent().summaryOf(slot.position().digit()));
    return known
        .since(height)
        .map(replay -> encode(section, replay.changesIn(slot.position())))
        .filter(chunk -> chunk.length <= weight);
  }

  /** Reads the rest of such a chunk, which is for a subtree. */
  static List<Change> decode(Decoder in, Position within) {
    List<Change> changes = new ArrayList<>();
    while (in.remaining() > 0) {
      Change next = readChange(in, within.section());
      if (!within.holds(next.key().w0())) {
        throw new MalformedException("the chunk has keys from outside its subtree");
      }
      if (!changes.isEmpty() && changes.getLast().key().compareTo(next.key()) >= 0) {
        throw new MalformedException("the chunk's keys are out of order");
      }
      changes.add(next);
    }
    return changes;
  }

  private static Change readChange(Decoder in, Section section) {
    if (section == Section.PURSES) {
      return new Change(in.hash(), in.nat(), null, 0);
    }
    if (!in.bool()) {
      return new Change(in.hash(), 0, null, 0);
    }
    byte[] blob = Chunk.readBlob(in);
    return new Change(Part.of(blob, 0).treeKey(), 0, blob, 0);
  }

  private static byte[] encode(Section section, List<Change> changes) {
    Encoder out = new Encoder().u8(Chunk.KEYS);
    for (Change change : changes.stream().sorted(Comparator.comparing(Change::key)).toList()) {
      Hash key = change.key();
      byte[] blob = change.blob();
      if (section == Section.PURSES) {
        out.hash(key).nat(change.balance());
      } else if (blob == null) {
        out.bool(false).hash(key);
      } else {
        out.bool(true).bytes(blob);
      }
    }
    return out.toArray();
  }

  private Version version() {
    Version known = version;
    if (known == null) {
      known = new Version(log, saved);
      chunks = new Manifest(known.outline(), log).chunks;
      version = known;
    }
    return known;
  }
}
