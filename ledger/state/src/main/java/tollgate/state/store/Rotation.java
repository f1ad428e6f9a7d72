package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One turn of writing the tree's unsaved nodes to the log, in the order of their keys and a few
 * chunks at each commit. The tree goes on changing meanwhile, and nothing is copied for that.
 *
 * <p>What comes of it is a <i>base</i>: a tree whose hashes all agree, but whose chunks are from
 * different heights. Its root is no state root. With every change since the turn began, in order,
 * it becomes the state again, since a change gives a key's whole value.
 */
final class Rotation {
  /** A large branch on the way to the next chunk, with those of its children that are done. */
  private static final class Step {
    final Branch written = new Branch();
    int digit;
  }

  private final NodeLog log;
  private final List<Step> path = new ArrayList<>();
  private long stopAtOffset;

  Rotation(NodeLog log) {
    this.log = log;
  }

  /** Appends about so much of a committed tree. Returns the base's root once that is saved. */
  @Nullable Branch advance(Branch root, long bytesMax) {
    stopAtOffset = log.end() + Math.min(bytesMax, Long.MAX_VALUE - log.end());
    return root.isSaved() ? root : advance(root, 0);
  }

  private @Nullable Branch advance(Branch live, int level) {
    if (level == path.size()) {
      path.add(new Step());
    }
    for (Step step = path.get(level); step.digit < FAN_OUT; step.digit++) {
      if (!write(live, step, level)) {
        return null;
      }
      path.subList(level + 1, path.size()).clear();
    }
    Branch done = live.hasUnsavedChild() ? path.get(level).written : live;
    done.save(log);
    return done;
  }

  private boolean write(Branch live, Step step, int level) {
    int digit = step.digit;
    Node child = live.loaded(digit);
    if (child instanceof Branch branch && !branch.isSaved() && live.isLarge(digit)) {
      Branch done = advance(branch, level + 1);
      if (done == null) {
        return false;
      }
      step.written.attach(digit, done);
      step.written.date(digit, live.changedHeightOf(digit));
      Hasher.ofThisThread().describe(step.written, digit, done, done.summary());
    } else if (log.end() >= stopAtOffset) {
      return false;
    } else {
      if (child != null) {
        child.saveAll(log);
      }
      step.written.share(digit, live);
    }
    step.written.unloadSaved();
    return true;
  }
}
