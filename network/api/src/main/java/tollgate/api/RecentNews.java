package tollgate.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Encoder;
import tollgate.protocol.Receipt;
import tollgate.validator.CertifiedCut;
import tollgate.validator.history.Cursor;
import tollgate.validator.history.Subject;

/** The last few seconds of history, in memory and by subject, so that followers need no search. */
final class RecentNews {
  /** Of receipts as they are encoded. With their events they take about five times as much. */
  static final long BYTES_MAX = 2 << 20;

  private static final int CUT_BYTES = 256;

  /** A cut's subjects, once for each receipt that they are in. */
  private record Kept(long height, List<Subject> subjects, long bytes) {}

  private final Map<Subject, ArrayDeque<News>> bySubject = new HashMap<>();
  private final ArrayDeque<Kept> cuts = new ArrayDeque<>();
  private final Encoder scratch = new Encoder();
  private long bytes;

  /** All the heights above the floor are here, up to the top. Neither is known before a cut. */
  private long floor = Long.MAX_VALUE;

  private long top = -1;

  long top() {
    return top;
  }

  /** Keeps the cut above the top, and returns its subjects. The newest is kept however large. */
  List<Subject> add(CertifiedCut cut) {
    List<Receipt> receipts = cut.record().receipts();
    top = cut.record().height();
    List<Subject> subjects = new ArrayList<>();
    long cutBytes = CUT_BYTES;
    for (int i = 0; i < receipts.size(); i++) {
      int index = i;
      News news = new News(new Cursor(top, index), () -> cut.receipt(index));
      for (Subject subject : Subject.of(receipts.get(index))) {
        bySubject.computeIfAbsent(subject, _ -> new ArrayDeque<>(1)).add(news);
        subjects.add(subject);
      }
      cutBytes += receipts.get(index).encode(scratch.reset()).size();
    }
    cuts.add(new Kept(top, subjects, cutBytes));
    bytes += cutBytes;
    while (bytes > BYTES_MAX && cuts.size() > 1) {
      forgetOldest();
    }
    return subjects;
  }

  /** Forgets all, and takes a height as the top. */
  void restartAt(long height) {
    while (!cuts.isEmpty()) {
      forgetOldest();
    }
    floor = height;
    top = height;
  }

  /** Whether all that follows a cursor is here. */
  boolean reaches(Cursor cursor) {
    return cursor.compareTo(Cursor.endOf(floor)) >= 0;
  }

  /** What is here about a subject past a cursor, oldest first. */
  List<News> after(Subject subject, Cursor cursor) {
    ArrayDeque<News> all = bySubject.get(subject);
    if (all == null) {
      return List.of();
    }
    List<News> later = new ArrayList<>(1);
    for (News news : all.reversed()) {
      if (news.cursor().compareTo(cursor) <= 0) {
        break;
      }
      later.add(news);
    }
    return later.reversed();
  }

  private void forgetOldest() {
    Kept oldest = cuts.remove();
    for (Subject subject : oldest.subjects()) {
      bySubject.computeIfPresent(
          subject,
          (_, all) -> {
            all.remove();
            return all.isEmpty() ? null : all;
          });
    }
    bytes -= oldest.bytes();
    floor = oldest.height();
  }
}
