package tollgate.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tollgate.crypto.Ballot;
import tollgate.crypto.Certificate;
import tollgate.crypto.Votes;

/** The certificates that still matter, and the view to which they have brought us. */
final class Certificates {
  /** So many fit in a frame beside a full cut, in the largest committee. */
  private static final int FRONTIER_SKIPS_MAX = 2048;

  private final Terms terms;
  private final NavigableMap<Long, Certificate> notarizationsByView = new TreeMap<>();
  private final NavigableMap<Long, Certificate> lowestSkipsByTerm = new TreeMap<>();
  private @Nullable Certificate finalization;
  private @Nullable Certificate checkpoint;
  private long currentView = 1;

  Certificates(Terms terms) {
    this.terms = terms;
  }

  long currentView() {
    return currentView;
  }

  long finalView() {
    return finalization == null ? 0 : finalization.ballot().number();
  }

  long certifiedHeight() {
    return checkpoint == null ? 0 : checkpoint.ballot().number();
  }

  Cut.@Nullable Link finalized() {
    return finalization == null ? null : linkOf(finalization);
  }

  /** The newest cut that is notarized or final. */
  Cut.@Nullable Link newestNotarized() {
    Certificate newest = newestNotarization();
    return newest == null ? finalized() : linkOf(newest);
  }

  boolean isNotarized(Cut.Link cut) {
    Certificate notarization = notarizationsByView.get(cut.view());
    return (notarization != null && linkOf(notarization).equals(cut)) || cut.equals(finalized());
  }

  /** Whether a certificate for the ballot would tell us something, and so is worth verifying. */
  boolean isNews(Ballot ballot) {
    long number = ballot.number();
    return switch (ballot.kind()) {
      case FINALIZE -> number > finalView();
      case NOTARIZE -> number > finalView() && !notarizationsByView.containsKey(number);
      case SKIP -> number > finalView() && !isSkipped(number);
      case CHECKPOINT -> number > certifiedHeight();
    };
  }

  /** Whether votes for the ballot could still move us on. */
  boolean isOpen(Ballot ballot) {
    return ballot.number() >= firstOpen(ballot.kind());
  }

  long firstOpen(Ballot.Kind kind) {
    return switch (kind) {
      case NOTARIZE, SKIP -> currentView;
      case FINALIZE -> finalView() + 1;
      case CHECKPOINT -> certifiedHeight() + 1;
    };
  }

  /** Takes a certificate that {@link #isNews}. */
  void add(Certificate certificate) {
    Ballot ballot = certificate.ballot();
    switch (ballot.kind()) {
      case NOTARIZE -> notarizationsByView.put(ballot.number(), certificate);
      case SKIP -> lowestSkipsByTerm.put(terms.termOf(ballot.number()), certificate);
      case FINALIZE -> {
        finalization = certificate;
        notarizationsByView.headMap(ballot.number(), true).clear();
        lowestSkipsByTerm.headMap(terms.termOf(ballot.number())).clear();
      }
      case CHECKPOINT -> {
        checkpoint = certificate;
        return;
      }
    }
    currentView = Math.max(currentView, terms.viewAfter(ballot));
  }

  /** Whether skips cover every view strictly between two, so that none of them can be final. */
  boolean areAllSkipped(long parentView, long view) {
    for (long next = parentView + 1;
        next < view;
        next = terms.firstViewOf(terms.termOf(next) + 1)) {
      if (!isSkipped(next)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a term has been skipped, and nothing finalized since. */
  boolean hasFailedSinceFinal() {
    return !lowestSkipsByTerm.isEmpty();
  }

  @Nullable Certificate finalization() {
    return finalization;
  }

  /** All that brings another validator to our view and lets it judge the next proposal. */
  List<Votes> frontier() {
    List<Votes> frontier = new ArrayList<>();
    Certificate notarization = newestNotarization();
    for (Certificate each : new @Nullable Certificate[] {finalization, notarization, checkpoint}) {
      if (each != null) {
        frontier.add(each.votes());
      }
    }
    long notarizedView = notarization == null ? finalView() : notarization.ballot().number();
    lowestSkipsByTerm.tailMap(terms.termOf(notarizedView + 1)).values().stream()
        .limit(FRONTIER_SKIPS_MAX)
        .forEach(skip -> frontier.add(skip.votes()));
    return frontier;
  }

  /** Whether a skip covers a view. */
  boolean isSkipped(long view) {
    Certificate skip = lowestSkipsByTerm.get(terms.termOf(view));
    return skip != null && skip.ballot().number() <= view;
  }

  private @Nullable Certificate newestNotarization() {
    Map.Entry<Long, Certificate> newest = notarizationsByView.lastEntry();
    return newest == null ? null : newest.getValue();
  }

  private static Cut.Link linkOf(Certificate certificate) {
    return new Cut.Link(certificate.ballot().number(), certificate.ballot().digest());
  }
}
