package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;
import tollgate.protocol.StateTree;

/**
 * Rebuilds a store from a manifest and chunks, trusting nothing but the state root. Each chunk goes
 * to the log as it comes. What has not changed since a saved version, the <i>base</i>, is linked to
 * where it lies. Each chunk of an unfinished loader is a base too, for the chunk in its place.
 */
public final class StoreLoader {
  private static final Chunk.Shape[] SHAPES = Chunk.Shape.values();

  /** A child of a branch, and the base's branch at the same position. */
  private record Slot(Branch parent, Branch base, int digit, Section section, int depth) {
    Slot below(Branch branch, Branch baseBranch, int next) {
      return new Slot(branch, baseBranch, next, section, depth + 1);
    }
  }

  /** A chunk that is in the log, as it was at a height. */
  private record Held(Branch parent, long height) {}

  private final Storage storage;
  private final Hash stateRoot;
  private final long height;
  private final long keepFromOffset;
  private final Branch root;
  private final Hasher hasher = new Hasher();
  private final List<Slot> chunks = new ArrayList<>();
  private final List<String> paths = new ArrayList<>();
  private final Map<String, Held> heldByPath = new HashMap<>();
  private final BitSet added = new BitSet();
  private int shapesLeft;

  /** Into memory, from nothing. */
  public StoreLoader(Hash stateRoot, byte[] manifest) {
    this(Storage.MEMORY, null, null, 0, stateRoot, manifest);
  }

  /** The log must still have all that lies from the {@code unfinished} one's offset on. */
  public StoreLoader(
      Storage storage,
      @Nullable SavedRoot base,
      @Nullable StoreLoader unfinished,
      long height,
      Hash stateRoot,
      byte[] manifest) {
    this.storage = storage;
    this.stateRoot = stateRoot;
    this.height = height;
    this.keepFromOffset =
        Math.min(
            base == null ? storage.log().end() : base.keepFromOffset(),
            unfinished == null ? Long.MAX_VALUE : unfinished.keepFromOffset);
    if (unfinished != null) {
      heldByPath.putAll(unfinished.heldByPath);
      heldByPath.values().removeIf(held -> held.height > height);
    }
    this.root = Manifest.read(manifest, stateRoot);
    Branch baseRoot = base == null ? new Branch() : Node.loadRoot(storage.log(), base.place());
    for (Section section : Section.values()) {
      collect(new Slot(root, baseRoot, section.ordinal(), section, 0), section.name());
    }
  }

  public int chunkCount() {
    return chunks.size();
  }

  /** Whether a chunk has neither been added, nor is the same in the base. */
  public boolean lacks(int index) {
    return !added.get(index);
  }

  /** The height at which an unfinished loader had a chunk, or 0 if its base is the saved one. */
  public long heldHeight(int index) {
    Held held = heldByPath.get(paths.get(index));
    return held == null ? 0 : held.height;
  }

  /** Where in the log the oldest part lies that it may link to. */
  public long keepFromOffset() {
    return keepFromOffset;
  }

  public boolean isComplete() {
    return added.cardinality() == chunks.size();
  }

  /** A wrong chunk is refused as malformed and changes nothing. A repeated one is ignored. */
  public void add(int index, byte[] chunk) {
    if (chunk.length > 1 + Chunk.WEIGHT_MAX) {
      throw new MalformedException("the chunk is too large");
    }
    Slot slot = chunks.get(index);
    Slot trial = new Slot(new Branch(), slot.base, slot.digit, slot.section, slot.depth);
    read(new Decoder(chunk), trial);
    hasher.refresh(trial.parent, height);
    if (!trial.parent.hashOf(slot.digit).equals(slot.parent.hashOf(slot.digit))) {
      throw new MalformedException("the chunk is not the one that the manifest names");
    }
    if (lacks(index)) {
      Node subtree = trial.parent.loaded(slot.digit);
      if (subtree != null && storage.hasDisk()) {
        new Saver(storage.log()).save(subtree, Long.MAX_VALUE);
        trial.parent.unload(slot.digit);
      }
      slot.parent.share(slot.digit, trial.parent);
      heldByPath.put(paths.get(index), new Held(trial.parent, height));
      added.set(index);
    }
  }

  /** The store, whose balances are known to add up to so much. */
  public Store finish(long purseTotal) {
    Invariant.check(isComplete(), "every chunk was added");
    hasher.refresh(root, height);
    Invariant.check(root.hash().equals(stateRoot), "verified chunks rebuild their root");
    return new Store(storage, root, keepFromOffset, purseTotal);
  }

  private void collect(Slot slot, String path) {
    Hash hash = slot.parent.hashOf(slot.digit);
    if (slot.parent.loaded(slot.digit) instanceof Branch branch) {
      Branch base = baseBelow(slot);
      for (int digit = 0; digit < FAN_OUT; digit++) {
        collect(slot.below(branch, base, digit), path + digit);
      }
    } else if (hash.equals(Hash.ZERO)) {
      slot.parent.note(slot.digit, Summary.EMPTY, height);
    } else {
      Held held = heldByPath.get(path);
      Branch base = held == null ? slot.base : held.parent;
      if (hash.equals(base.hashOf(slot.digit))) {
        slot.parent.share(slot.digit, base);
        added.set(chunks.size());
      }
      chunks.add(new Slot(slot.parent, base, slot.digit, slot.section, slot.depth));
      paths.add(path);
    }
  }

  private void read(Decoder in, Slot slot) {
    switch (in.u8()) {
      case Chunk.WHOLE -> readEntries(in, slot);
      case Chunk.CHANGES -> {
        shapesLeft = Chunk.SHAPES_MAX;
        readChanges(in, slot);
        in.finish();
      }
      default -> throw new MalformedException("the chunk was written by a later release");
    }
  }

  private void readChanges(Decoder in, Slot slot) {
    if (--shapesLeft < 0 || slot.depth >= StateTree.DEPTH_MAX) {
      throw new MalformedException("the chunk has too many branches");
    }
    switch (in.tag(SHAPES)) {
      case KEPT -> slot.parent.share(slot.digit, slot.base);
      case ENTRIES -> readEntries(new Decoder(in.bytes(Chunk.WEIGHT_MAX)), slot);
      case BRANCH -> {
        Branch branch = new Branch();
        Branch base = baseBelow(slot);
        slot.parent.put(slot.digit, branch);
        for (int digit = 0; digit < FAN_OUT; digit++) {
          readChanges(in, slot.below(branch, base, digit));
        }
      }
    }
  }

  private static void readEntries(Decoder in, Slot slot) {
    slot.parent.put(slot.digit, Chunk.readEntries(in, slot.section, slot.depth).fitted());
  }

  /** The base's subtree in a slot, as a branch however few entries it has. */
  private Branch baseBelow(Slot slot) {
    Node node = slot.base.peek(slot.digit, storage.log());
    if (node instanceof Branch branch) {
      // A page is kept or replaced unread.
      branch.expectChildren(
          storage.log(), next -> Summary.weight(branch.summaryOf(next)) > Page.WEIGHT_MAX);
      return branch;
    }
    return node instanceof Page page ? hasher.branchOf(page, height) : new Branch();
  }
}
