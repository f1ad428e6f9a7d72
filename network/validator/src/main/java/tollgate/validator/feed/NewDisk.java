package tollgate.validator.feed;

import java.util.List;
import java.util.OptionalLong;
import tollgate.host.Host;
import tollgate.validator.history.Notes;

/**
 * Remembers, through restarts, that a disk began empty. Operators replace the next disk once this
 * one is ready, so it must first have the cuts that it took the place of. Cuts that an older disk
 * skips make it wait for nothing: over a third have those.
 */
public final class NewDisk {
  private final Notes mark;
  private boolean isNew;

  /** The latest cuts that came with no skip between them. */
  private long runFromHeight;

  private long runToHeight = -1;
  private OptionalLong promisedHeight = OptionalLong.empty();

  public NewDisk(Host host, boolean isEmpty) {
    mark = new Notes(host, "new-");
    isNew = isEmpty || mark.anyMatch(_ -> true);
  }

  void open() {
    if (isNew) {
      mark.replaceWith(List.of("disk"));
    }
  }

  void onFinal(long height) {
    if (height > runToHeight + 1) {
      runFromHeight = height;
    }
    runToHeight = height;
  }

  /** Says that it serves, as a member. */
  void onPresent(long executedHeight) {
    if (hasSkipped()
        && promisedHeight.isEmpty()
        && runFromHeight <= executedHeight
        && executedHeight <= runToHeight) {
      promisedHeight = OptionalLong.of(executedHeight);
    }
  }

  boolean hasSkipped() {
    return isNew && runFromHeight != 1;
  }

  /** Where it first served, at a cut that it was given. The log must get all up to there. */
  OptionalLong promisedHeight() {
    return promisedHeight;
  }

  void forget() {
    if (isNew) {
      isNew = false;
      promisedHeight = OptionalLong.empty();
      mark.removeIf(_ -> true);
    }
  }
}
