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

  /** A base that has since shrunk to one chunk from more than this is not worth its memory. */
  private static final long BASE_WEIGHT_MAX = 16L * Chunk.WEIGHT_MAX;

  /** A child of a branch, and the base's branch at the same position. */
  private record Slot(Branch parent, Branch base, int digit, Section section, int depth) {
    Slot below(Branch branch, Branch baseBranch, int next) {
      return new Slot(branch, baseBranch, next, section, depth + 1);
    }
  }

  /** Where a chunk hangs, and what an unfinished loader had there. */
  private record Target(Branch parent, Position position, @Nullable Held held) {}

  /** A chunk that is in the log, as it was at a height. */
  private record Held(Branch parent, long height) {}

  private final Storage storage;
  private final Hash stateRoot;
  private final long height;
  private final long keepFromOffset;
  private final Branch root;
  private final @Nullable Version base;
  private final List<Target> chunks = new ArrayList<>();
  private final Map<Position, Held> heldByPosition = new HashMap<>();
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
      heldByPosition.putAll(unfinished.heldByPosition);
      heldByPosition.values().removeIf(held -> held.height > height);
    }
    this.root = Manifest.read(manifest, stateRoot);
    this.base = base == null ? null : new Version(storage.log(), base);
    for (Section section : Section.ALL) {
      collect(root, Position.ROOT.below(section.ordinal()));
    }
  }

  public int chunkCount() {
    return chunks.size();
  }

  /** Whether a chunk has neither been added, nor is the same in an unfinished loader. */
  public boolean lacks(int index) {
    return !added.get(index);
  }

  /** The height at which an unfinished loader had a chunk, or 0 if its base is the saved one. */
  public long heldHeight(int index) {
    Held held = heldByPosition.get(chunks.get(index).position);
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
    Target target = chunks.get(index);
    int digit = target.position.digit();
    Branch trial = read(new Decoder(chunk), target);
    Hasher.ofThisThread().refresh(trial, height);
    if (!trial.hashOf(digit).equals(target.parent.hashOf(digit))) {
      throw new MalformedException("the chunk is not the one that the manifest names");
    }
    if (lacks(index)) {
      Node subtree = trial.loaded(digit);
      if (subtree != null && storage.hasDisk()) {
        subtree.saveAll(storage.log());
        trial.unload(digit);
      }
      target.parent.share(digit, trial);
      heldByPosition.put(target.position, new Held(trial, height));
      added.set(index);
    }
  }

  /** The store, whose balances are known to add up to so much. */
  public Store finish(long purseTotal) {
    Invariant.check(isComplete(), "every chunk was added");
    Hasher.ofThisThread().refresh(root, height);
    Invariant.check(root.hash().equals(stateRoot), "verified chunks rebuild their root");
    return new Store(storage, root, keepFromOffset, purseTotal);
  }

  private void collect(Branch parent, Position position) {
    int digit = position.digit();
    Hash hash = parent.hashOf(digit);
    if (parent.loaded(digit) instanceof Branch branch) {
      for (int next = 0; next < FAN_OUT; next++) {
        collect(branch, position.below(next));
      }
    } else if (hash.equals(Hash.ZERO)) {
      parent.note(digit, Summary.EMPTY);
      parent.date(digit, height);
    } else {
      Held held = heldByPosition.get(position);
      if (held != null && hash.equals(held.parent.hashOf(digit))) {
        parent.share(digit, held.parent);
        added.set(chunks.size());
      }
      chunks.add(new Target(parent, position, held));
    }
  }

  /** Returns a new parent for it. */
  private Branch read(Decoder in, Target target) {
    Position at = target.position;
    int form = in.u8();
    Branch basis = form == Chunk.WHOLE ? new Branch() : baseOf(target);
    Slot slot = new Slot(new Branch(), basis, at.digit(), at.section(), at.depth());
    switch (form) {
      case Chunk.WHOLE -> readEntries(in, slot);
      case Chunk.CHANGES -> {
        shapesLeft = Chunk.SHAPES_MAX;
        readChanges(in, slot);
        in.finish();
      }
      case Chunk.KEYS -> makeChanges(ChangedKeys.decode(in, at), slot);
      default -> throw new MalformedException("the chunk was written by a later release");
    }
    return slot.parent;
  }

  /** The parent of what we have in a chunk's place. */
  private Branch baseOf(Target target) {
    Position at = target.position;
    if (target.held != null) {
      return target.held.parent;
    }
    return base == null || base.weightAt(at) > BASE_WEIGHT_MAX
        ? new Branch()
        : at.parentUnder(base.rootFor(at), storage.log());
  }

  /** They are made in nodes that were read for this, so wrong ones leave nothing to undo. */
  private void makeChanges(List<Change> changes, Slot slot) {
    if (!storage.hasDisk()) {
      throw new MalformedException("the chunk is for a reader who has an earlier version");
    }
    slot.parent.share(slot.digit, slot.base);
    Cache cache = new Cache(new Storage(storage.log(), Long.MAX_VALUE, 0));
    new Batch(new Tree(slot.parent, cache), cache, Change.keysOf(changes, slot.section, height))
        .changeBelow(slot.parent, slot.depth - 1, (page, i) -> changes.get(i).makeIn(page));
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
        Branch basis = baseBelow(slot);
        slot.parent.put(slot.digit, branch);
        for (int digit = 0; digit < FAN_OUT; digit++) {
          readChanges(in, slot.below(branch, basis, digit));
        }
      }
    }
  }

  private static void readEntries(Decoder in, Slot slot) {
    slot.parent.put(slot.digit, Chunk.readEntries(in, slot.section, slot.depth).fitted());
  }

  /** The base's subtree in a slot, as a branch however few entries it has. */
  private Branch baseBelow(Slot slot) {
    Branch branch = slot.base.branchAt(slot.digit, storage.log());
    // A page is kept or replaced unread.
    branch.expectChildren(
        storage.log(), next -> Summary.weight(branch.summaryOf(next)) > Page.WEIGHT_MAX);
    return branch;
  }
}
