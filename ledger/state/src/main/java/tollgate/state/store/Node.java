package tollgate.state.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Invariant;

/**
 * What is loaded and saved as one piece: a body, and links to children. Each child is in memory, or
 * at a place in the log, or both. Saving, evicting and cleaning need to know no more than this.
 */
abstract sealed class Node permits Branch, Page, Payload {
  /** The place of a node that has changed since it was saved, and of a child that is not there. */
  static final long NOWHERE = 0;

  static final int BRANCH = 0;
  static final int PAYLOAD = 1;
  static final int FIRST_PAGE = 2;

  private static final @Nullable Node[] NO_CHILDREN = {};
  private static final long[] NO_LINKS = {};
  private static final VarHandle CHILD = MethodHandles.arrayElementVarHandle(Node[].class);
  private static final int OBJECT_BYTES = 72;
  private static final int LINK_HEAP_BYTES = 28;

  byte[] body;
  int length;

  /** Where it is saved. */
  long place = NOWHERE;

  /** The lowest place of it and all below it. While it is unsaved, this may be too low. */
  long oldestPlace;

  /** Views of this generation or a later one may see it. */
  long generation;

  /** How many more turns of the cache's clock it outlasts unused. */
  byte credit;

  /** Whether the cache is to let it go at the next commit. */
  boolean isVisitor;

  private @Nullable Node[] children = NO_CHILDREN;

  /** Each child's place and oldest place. They count only while the child is not in memory. */
  private long[] links = NO_LINKS;

  Node(byte[] body, int length, int childCount) {
    this.body = body;
    this.length = length;
    resize(childCount);
  }

  /** The root that is saved at a place. The caller compares its hash with a checkpoint's. */
  static Branch loadRoot(NodeLog log, long place) {
    if (load(log, place) instanceof Branch root && root.length == Branch.BYTES) {
      return root;
    }
    throw new DamagedStateException(Frames.offset(place));
  }

  private static Node load(NodeLog log, long place) {
    ByteBuffer in = Frames.read(log, place);
    try {
      return decode(in, place);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | NegativeArraySizeException _) {
      // A whole frame that holds no node, which another run's log may have at this place.
      throw new DamagedStateException(Frames.offset(place));
    }
  }

  private static Node decode(ByteBuffer in, long place) {
    int type = in.get();
    int childCount = in.get();
    byte[] body = new byte[in.getChar()];
    in.get(body);
    Node node =
        switch (type) {
          case BRANCH -> new Branch(body);
          case PAYLOAD -> new Payload(body);
          default -> Page.read(Section.ALL.get(type - FIRST_PAGE), body, childCount, in);
        };
    for (int i = 0; i < node.links.length; i++) {
      node.links[i] = in.getLong();
    }
    node.settleAt(place);
    return node;
  }

  /** Appends it to the log. Its children must be saved. */
  final void save(NodeLog log) {
    ByteBuffer out = Frames.beginSpare();
    out.put((byte) type()).put((byte) childCount()).putChar((char) length).put(body, 0, length);
    writeTrailer(out);
    for (int i = 0; i < childCount(); i++) {
      Invariant.check(loaded(i) == null || placeOf(i) != NOWHERE, "children are saved first");
      out.putLong(placeOf(i)).putLong(oldestPlaceOf(i));
    }
    settleAt(Frames.append(log, out));
  }

  /** Appends it and all below it that is unsaved. */
  final void saveAll(NodeLog log) {
    if (isSaved()) {
      return;
    }
    for (Node child : children) {
      if (child != null) {
        child.saveAll(log);
      }
    }
    save(log);
  }

  final boolean hasUnsavedChild() {
    return Arrays.stream(children).anyMatch(child -> child != null && !child.isSaved());
  }

  abstract int type();

  /**
   * Whether a node that was just read has the hash that this one holds for a child. A checksum
   * shows only that a frame is whole, as another run's at the same place is too. But the hashes
   * inside a whole frame agree with its content, so only the topmost has to be worked out.
   */
  abstract boolean isParentOf(int index, Node saved);

  /** The size of what it keeps beside its body. */
  int bytesBesideBody() {
    return 0;
  }

  void writeTrailer(ByteBuffer out) {}

  /** An unsaved twin, with the same children. */
  abstract Node copy();

  final boolean isSaved() {
    return place != NOWHERE;
  }

  /** Its own memory, without its children's. */
  final int heapBytes() {
    return OBJECT_BYTES + body.length + bytesBesideBody() + LINK_HEAP_BYTES * children.length;
  }

  /** Brings its own fields into the processor's cache, from its class to its last. */
  @SuppressWarnings("ReferenceEquality")
  final int touch() {
    return (this instanceof Branch ? 1 : 0)
        + (int) generation
        + length
        + (links == NO_LINKS ? 1 : 0);
  }

  final int childCount() {
    return children.length;
  }

  /** The child, if it is in memory. */
  final @Nullable Node loaded(int index) {
    return (Node) CHILD.getAcquire(children, index);
  }

  /** The child, if there is one. Any thread may ask a node that no longer changes. */
  final @Nullable Node peek(int index, NodeLog log) {
    Node child = loaded(index);
    if (child != null || links[2 * index] == NOWHERE) {
      return child;
    }
    Node saved = load(log, links[2 * index]);
    if (!isParentOf(index, saved)) {
      throw new DamagedStateException(Frames.offset(saved.place));
    }
    return saved;
  }

  /** After {@link #loaded} found none: whether there is one, or may just have been. */
  final boolean wasUnloaded(int index) {
    return links[2 * index] != NOWHERE;
  }

  /** Starts reading a child that is only on the disk. */
  final void expect(int index, NodeLog log) {
    if (loaded(index) == null && links[2 * index] != NOWHERE) {
      log.expect(Frames.offset(links[2 * index]), Frames.length(links[2 * index]));
    }
  }

  final long placeOf(int index) {
    Node child = loaded(index);
    return child != null ? child.place : links[2 * index];
  }

  final long oldestPlaceOf(int index) {
    Node child = loaded(index);
    return child != null ? child.oldestPlace : links[2 * index + 1];
  }

  /** Storing the same child again would still cost the collector a card to scan. */
  @SuppressWarnings("ReferenceEquality")
  final void attach(int index, Node child) {
    if (children[index] != child) {
      CHILD.setRelease(children, index, child);
    }
  }

  /** Lets go of a saved child. Whoever then finds it gone, finds its place. */
  final void unload(int index) {
    links[2 * index] = placeOf(index);
    links[2 * index + 1] = oldestPlaceOf(index);
    CHILD.setRelease(children, index, (Node) null);
  }

  /** Lets go of all children that can be read again. */
  final void unloadSaved() {
    for (int i = 0; i < childCount(); i++) {
      if (loaded(i) != null && placeOf(i) != NOWHERE) {
        unload(i);
      }
    }
  }

  final void detach(int index) {
    children[index] = null;
    links[2 * index] = NOWHERE;
  }

  /** Shares another node's child, without loading it. */
  final void copyLink(int index, Node from, int fromIndex) {
    children[index] = from.loaded(fromIndex);
    System.arraycopy(from.links, 2 * fromIndex, links, 2 * index, 2);
  }

  final <N extends Node> N withLinksCopiedTo(N twin) {
    for (int i = 0; i < childCount(); i++) {
      twin.copyLink(i, this, i);
    }
    return twin;
  }

  /** Replaces some links, from an index on, by some empty ones. */
  final void spliceLinks(int index, int removed, int added) {
    @Nullable Node[] oldChildren = children;
    long[] oldLinks = links;
    int after = oldChildren.length - index - removed;
    resize(index + added + after);
    System.arraycopy(oldChildren, 0, children, 0, index);
    System.arraycopy(oldChildren, index + removed, children, index + added, after);
    System.arraycopy(oldLinks, 0, links, 0, 2 * index);
    System.arraycopy(oldLinks, 2 * (index + removed), links, 2 * (index + added), 2 * after);
  }

  private void resize(int childCount) {
    children = childCount == 0 ? NO_CHILDREN : new Node[childCount];
    links = childCount == 0 ? NO_LINKS : new long[2 * childCount];
  }

  /**
   * Works {@link #oldestPlace} out again, from its children's and the least that its own can be.
   */
  final void findOldestPlace(long ownPlaceMin) {
    oldestPlace = ownPlaceMin;
    for (int i = 0; i < childCount(); i++) {
      if (loaded(i) != null || placeOf(i) != NOWHERE) {
        oldestPlace = Math.min(oldestPlace, oldestPlaceOf(i));
      }
    }
  }

  private void settleAt(long savedPlace) {
    place = savedPlace;
    findOldestPlace(savedPlace);
  }
}
