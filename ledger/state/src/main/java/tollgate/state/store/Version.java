package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The state at one height as the log has it: a {@linkplain Rotation base}, the {@link Run}s since,
 * and an <i>outline</i>, which is the tree's large branches at that height. If nothing has changed
 * since the base, that is all three, and is all that releases up to 0.5.0 wrote.
 */
final class Version {
  final long basePlace;
  final Runs runs;
  final long spentBytes;

  private final NodeLog log;
  private final long place;
  private final long outlinePlace;
  private final Map<Runs.Listed, Run> loaded = new HashMap<>();

  Version(NodeLog log, SavedRoot saved) {
    this.log = log;
    this.place = saved.place();
    ByteBuffer in = Frames.read(log, place);
    boolean isBare = in.get() != Frames.VERSION;
    basePlace = isBare ? place : in.getLong();
    outlinePlace = isBare ? place : in.getLong();
    spentBytes = isBare ? 0 : in.getLong();
    runs = isBare ? new Runs() : Runs.read(in);
  }

  /** Returns its place. */
  static long write(NodeLog log, Branch root, long basePlace, Runs runs, long spentBytes) {
    long outlinePlace = outlineOf(root, log).place;
    ByteBuffer out = Frames.beginSpare().put(Frames.VERSION);
    out.putLong(basePlace).putLong(outlinePlace).putLong(spentBytes);
    runs.write(out);
    return Frames.append(log, out);
  }

  /** Its hashes are the version's. Only the links to large children may be followed. */
  Branch outline() {
    return Node.loadRoot(log, outlinePlace);
  }

  /** No less than the weight of a subtree. */
  long weightAt(Position position) {
    Branch parent = outline();
    int depth = 0;
    while (depth < position.depth() && parent.isLarge(position.digitAt(depth))) {
      parent = parent.branchAt(position.digitAt(depth++), log);
    }
    return Summary.weight(parent.summaryOf(position.digitAt(depth)));
  }

  /** Brings a tree that has the base to this version. */
  void replayInto(Tree tree, Cache cache) {
    replayOf(runs.needed()).all(tree, cache);
    if (!tree.root().hash().equals(outline().hash())) {
      throw damage();
    }
  }

  /** A root under which all is there that lies above and below a position. It is the caller's. */
  Branch rootFor(Position wanted) {
    Branch root = outline();
    if (runs.needed().isEmpty()) {
      return root;
    }
    Branch parent = root;
    int depth = 0;
    for (; depth < wanted.depth() && parent.isLarge(wanted.digitAt(depth)); depth++) {
      Branch child = parent.branchAt(wanted.digitAt(depth), log);
      parent.attach(wanted.digitAt(depth), child);
      parent = child;
    }
    Position chunk = wanted.above(depth);
    Cache cache = new Cache(new Storage(log, Long.MAX_VALUE, 0));
    Tree tree = new Tree(Node.loadRoot(log, basePlace), cache);
    replayOf(runs.needed()).within(chunk, tree, cache);
    Branch replayed = chunk.parentUnder(tree.root(), log);
    if (!replayed.hashOf(chunk.digit()).equals(parent.hashOf(chunk.digit()))) {
      throw damage();
    }
    parent.share(chunk.digit(), replayed);
    return root;
  }

  /** The changes after a height, if the log has them all. */
  Optional<Replay> since(long height) {
    return runs.reachBackTo(height) ? Optional.of(replayOf(runs.after(height))) : Optional.empty();
  }

  private Replay replayOf(List<Runs.Listed> some) {
    return new Replay(log, some.stream().map(this::load).toList());
  }

  private Run load(Runs.Listed run) {
    return loaded.computeIfAbsent(run, _ -> Run.load(log, run));
  }

  /** Every frame was whole, so one is from another run's log. */
  private DamagedStateException damage() {
    return new DamagedStateException(Frames.offset(place));
  }

  private static Node outlineOf(Node node, NodeLog log) {
    if (node.isSaved()) {
      return node;
    }
    Branch live = (Branch) node;
    Branch outline = new Branch(live.body.clone());
    for (int digit = 0; digit < FAN_OUT; digit++) {
      if (live.isLarge(digit) && live.loaded(digit) == null) {
        outline.copyLink(digit, live, digit);
      } else if (live.isLarge(digit)) {
        outline.attach(digit, outlineOf(Objects.requireNonNull(live.loaded(digit)), log));
      }
    }
    outline.save(log);
    return outline;
  }
}
