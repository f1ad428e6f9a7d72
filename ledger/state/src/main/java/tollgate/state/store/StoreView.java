package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.service.AssetAccount;
import tollgate.kernel.service.SignerRecord;
import tollgate.protocol.AssetProof;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.OwnersProof;
import tollgate.protocol.RecordProof;
import tollgate.protocol.StateTree;

/**
 * The store as it was at one commit. Any threads may read it while the writer goes on. What they
 * read from the disk is not cached.
 */
public final class StoreView implements AutoCloseable {
  private final NodeLog log;
  private final Branch root;
  private final Runnable release;

  /** If it is a saved one. Its root is then only an outline. */
  private final @Nullable Version version;

  private @Nullable Manifest manifest;
  private boolean isClosed;

  StoreView(NodeLog log, Branch root, @Nullable Version version, Runnable release) {
    this.log = log;
    this.root = root;
    this.release = release;
    this.version = version;
  }

  /** A version that was saved. It needs no store. */
  public static StoreView of(NodeLog log, SavedRoot saved) {
    Version version = new Version(log, saved);
    return new StoreView(log, version.outline(), version, () -> {});
  }

  public long balance(Hash address) {
    Hash key = StateTree.purseKey(address);
    return read(() -> Store.balanceIn(pageOf(Section.PURSES, key), key));
  }

  public byte @Nullable [] get(RecordKind kind, Hash key) {
    return read(() -> Part.valueOf(kind, key, treeKey -> pageOf(Section.RECORDS, treeKey), log));
  }

  public BalanceProof prove(Hash address) {
    List<BalanceProof.Entry> leaf = new ArrayList<>();
    ObjIntConsumer<Page> add =
        (page, at) -> leaf.add(new BalanceProof.Entry(page.keyAt(at), page.balanceAt(at)));
    return new BalanceProof(
        address, read(() -> wayTo(Section.PURSES, StateTree.purseKey(address), add)), leaf);
  }

  public AssetProof prove(AssetAccount account) {
    List<AssetProof.Entry> leaf = new ArrayList<>();
    return new AssetProof(account, wayToRecord(AssetProof.treeKey(account), leaf), leaf);
  }

  public OwnersProof proveOwners(Hash address) {
    Hash key = SignerRecord.keyOf(address);
    byte[] record = get(RecordKind.SERVICES, key);
    List<AssetProof.Entry> leaf = new ArrayList<>();
    List<BalanceProof.Branch> way = wayToRecord(AssetProof.treeKey(key), leaf);
    return new OwnersProof(address, record == null ? Bytes.EMPTY : Bytes.wrap(record), way, leaf);
  }

  /** One of the services' records, or its absence. */
  public RecordProof proveRecord(Hash key) {
    byte[] record = get(RecordKind.SERVICES, key);
    Bytes value = record == null ? Bytes.EMPTY : Bytes.wrap(record);
    List<RecordProof.Way> ways = new ArrayList<>();
    for (int piece = 0; piece < RecordProof.piecesOf(value); piece++) {
      List<AssetProof.Entry> leaf = new ArrayList<>();
      ways.add(new RecordProof.Way(wayToRecord(RecordProof.treeKey(key, piece), leaf), leaf));
    }
    return new RecordProof(key, value, ways);
  }

  private List<BalanceProof.Branch> wayToRecord(Hash treeKey, List<AssetProof.Entry> leaf) {
    ObjIntConsumer<Page> add =
        (page, at) ->
            leaf.add(new AssetProof.Entry(page.keyAt(at), Hash.read(page.body, at + Hash.BYTES)));
    return read(() -> wayTo(Section.RECORDS, treeKey, add));
  }

  public byte[] manifest() {
    return top().toBytes();
  }

  public int chunkCount() {
    return top().chunks.size();
  }

  public byte[] chunk(int index) {
    Manifest.Slot slot = top().chunks.get(index);
    return read(() -> Chunk.whole(parentOf(slot), slot.position().digit(), log));
  }

  /** The chunk for a reader who has the version of an earlier height. */
  public byte[] chunkSince(int index, long height) {
    Manifest.Slot slot = top().chunks.get(index);
    return read(() -> Chunk.changes(parentOf(slot), slot.position().digit(), height, log));
  }

  /** It waits for a reader, since the nodes may then change. */
  @Override
  public synchronized void close() {
    isClosed = true;
    release.run();
  }

  private synchronized <T extends @Nullable Object> T read(Supplier<T> reader) {
    if (isClosed) {
      throw new IllegalStateException("the view is closed");
    }
    return reader.get();
  }

  private @Nullable Page pageOf(Section section, Hash key) {
    return Tree.pageOf(rootFor(section, key), section, key, (parent, at) -> parent.peek(at, log));
  }

  private Branch rootFor(Section section, Hash key) {
    return version == null ? root : version.rootFor(Position.of(section, key));
  }

  private Branch parentOf(Manifest.Slot slot) {
    Position position = slot.position();
    return version == null ? slot.parent() : position.parentUnder(version.rootFor(position), log);
  }

  private synchronized Manifest top() {
    if (manifest == null) {
      manifest = read(() -> new Manifest(root, log));
    }
    return manifest;
  }

  /** The branches above the leaf where a key belongs. {@code inLeaf} is given its entries. */
  private List<BalanceProof.Branch> wayTo(Section section, Hash key, ObjIntConsumer<Page> inLeaf) {
    List<BalanceProof.Branch> branches = new ArrayList<>();
    Node node = rootFor(section, key);
    while (node instanceof Branch branch) {
      int taken = section.slotOf(key, Section.ROOT_DEPTH + branches.size());
      List<Hash> siblings = new ArrayList<>();
      for (int digit = 0; digit < FAN_OUT; digit++) {
        if (digit != taken) {
          siblings.add(branch.hashOf(digit));
        }
      }
      branches.add(new BalanceProof.Branch(branch.largeChildren(), siblings));
      node = branch.peek(taken, log);
      if (node instanceof Page page && !Summary.isLeaf(branch.summaryOf(taken))) {
        node = Hasher.ofThisThread().branchOf(page, 0);
      }
    }
    for (int at = 0; node instanceof Page page && at < page.length; at = page.next(at)) {
      inLeaf.accept(page, at);
    }
    return branches;
  }
}
