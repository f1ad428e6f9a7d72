package tollgate.load.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tollgate.protocol.Checkpoint;

/** Reads the cuts between two checkpoints, and checks that they form one chain. */
final class History {
  /** A validator rations what one reader may take, and may be an ocean away. */
  private static final int SOURCES_AT_ONCE = 12;

  private static final int STRETCH_HEIGHTS = 32;

  private final List<Witness> sources;
  private final Findings findings;

  /** These are asked last. One that has leapt lacks only some heights. */
  private final Set<Integer> failed = ConcurrentHashMap.newKeySet();

  /** Reads stretches from the sources in turn, and asks the next if one fails. */
  History(List<Witness> sources, Findings findings) {
    this.sources = sources;
    this.findings = findings;
  }

  /** Passes on each cut above {@code base}, up to {@code top}. */
  void replay(Checkpoint base, Checkpoint top, Consumer<Witness.Cut> reader) throws IOException {
    Checkpoint last = base;
    try {
      for (Iterator<List<Witness.Cut>> all = stretches(base.height(), top.height());
          all.hasNext(); ) {
        for (Witness.Cut cut : all.next()) {
          checkLink(last, cut);
          reader.accept(cut);
          last = cut.checkpoint();
          findings.checked("cuts", 1);
          findings.checked("receipts", cut.receipts().size());
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (!last.equals(top)) {
      findings.broke(Promise.STATE_AGREES, "the history does not lead to the certified " + top);
    }
  }

  private Iterator<List<Witness.Cut>> stretches(long base, long top) {
    return LongStream.range(0, Math.ceilDiv(top - base, STRETCH_HEIGHTS))
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                Math.clamp(sources.size(), 1, SOURCES_AT_ONCE),
                turn -> {
                  long after = base + turn * STRETCH_HEIGHTS;
                  return stretch(after + 1, (int) Math.min(STRETCH_HEIGHTS, top - after), turn);
                }))
        .iterator();
  }

  private List<Witness.Cut> stretch(long fromHeight, int count, long turn) {
    List<Witness.Cut> cuts = new ArrayList<>(count);
    while (cuts.size() < count) {
      cuts.addAll(page(fromHeight + cuts.size(), count - cuts.size(), turn));
    }
    return cuts.subList(0, count);
  }

  private List<Witness.Cut> page(long fromHeight, int countMax, long turn) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, sources.size()).boxed().toList());
    Collections.rotate(order, (int) -turn);
    order.sort(Comparator.comparing(Set.copyOf(failed)::contains));
    String problem = "no validator answers";
    for (int source : order) {
      try {
        List<Witness.Cut> cuts = sources.get(source).cuts(fromHeight, countMax);
        if (!cuts.isEmpty() && cuts.getFirst().height() == fromHeight) {
          return cuts;
        }
        problem = "they are not retained";
      } catch (Witness.FalseAnswerException e) {
        findings.broke(Promise.SAVED, "height " + fromHeight + ": " + e.getMessage());
      } catch (IOException e) {
        problem = String.valueOf(e.getMessage());
      }
      failed.add(source);
    }
    throw new UncheckedIOException(
        new IOException("cannot read the receipts of height " + fromHeight + ": " + problem));
  }

  private void checkLink(Checkpoint parent, Witness.Cut cut) {
    Checkpoint child = cut.checkpoint();
    if (child.height() != parent.height() + 1 || !child.parent().equals(parent.hash())) {
      findings.broke(
          Promise.STATE_AGREES, "checkpoint " + child.height() + " does not follow its parent");
    }
  }
}
