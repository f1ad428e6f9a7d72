package tollgate.load.audit;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import tollgate.protocol.Checkpoint;

/** Reads the cuts between two checkpoints, and checks that they form one chain. */
final class History {
  private final Deque<Witness> sources;
  private final Findings findings;

  /** Reads from the first source, and turns to the next if it fails. */
  History(List<Witness> sources, Findings findings) {
    this.sources = new ArrayDeque<>(sources);
    this.findings = findings;
  }

  /** Passes on each cut above {@code base}, up to {@code top}. */
  void replay(Checkpoint base, Checkpoint top, Consumer<Witness.Cut> reader) throws IOException {
    Checkpoint last = base;
    while (last.height() < top.height()) {
      for (Witness.Cut cut : page(last.height() + 1)) {
        if (last.height() < top.height()) {
          checkLink(last, cut);
          reader.accept(cut);
          last = cut.checkpoint();
          findings.checked("cuts", 1);
          findings.checked("receipts", cut.receipts().size());
        }
      }
    }
    if (!last.equals(top)) {
      findings.broke(Promise.STATE_AGREES, "the history does not lead to the certified " + top);
    }
  }

  private List<Witness.Cut> page(long fromHeight) throws IOException {
    String problem = "no validator answers";
    for (; !sources.isEmpty(); sources.removeFirst()) {
      try {
        List<Witness.Cut> cuts = sources.getFirst().cuts(fromHeight);
        if (!cuts.isEmpty() && cuts.getFirst().height() == fromHeight) {
          return cuts;
        }
        problem = "they are not retained";
      } catch (Witness.FalseAnswerException e) {
        findings.broke(Promise.SAVED, "height " + fromHeight + ": " + e.getMessage());
      } catch (IOException e) {
        problem = String.valueOf(e.getMessage());
      }
    }
    throw new IOException("cannot read the receipts of height " + fromHeight + ": " + problem);
  }

  private void checkLink(Checkpoint parent, Witness.Cut cut) {
    Checkpoint child = cut.checkpoint();
    if (child.height() != parent.height() + 1 || !child.parent().equals(parent.hash())) {
      findings.broke(
          Promise.STATE_AGREES, "checkpoint " + child.height() + " does not follow its parent");
    }
  }
}
