package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.KeptId;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Call;
import tollgate.protocol.Intent;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;

/**
 * Lets only one run of all <em>twins</em>: deployments that differ just in which keys sign for
 * their accounts, and so share a {@linkplain Intent#bareId bare id}. Any number may wait, and the
 * first to run spends it.
 *
 * <p>That leaves a mark, which is kept as an id is. Those that wait may outlast their window, so
 * while any does there is a record too. A change of keys needs neither: its version lets it run
 * only once.
 */
final class BareIds {
  static final Gate ARE_KEPT = Gate.since(9);

  private enum Mark {
    SPENT,
    /** The deployment whose own id it is has a receipt, but never ran. */
    REFUSED
  }

  private final Books books;
  private final Signers signers;
  private final long timeMs;
  private final boolean areKept;

  /** By id, for those of this cut that may have twins. */
  private final Map<Hash, Hash> bareIds = new HashMap<>();

  private final Set<Hash> accepted = new HashSet<>();

  /** Those that this cut has spent, or whose record it has read: true of the latter. */
  private final Map<Hash, Boolean> spent = new LinkedHashMap<>();

  private final List<KeptId> keptForLong = new ArrayList<>();

  BareIds(Books books, Signers signers, long timeMs) {
    this.books = books;
    this.signers = signers;
    this.timeMs = timeMs;
    this.areKept = books.has(ARE_KEPT);
  }

  /**
   * Call it before the cut changes any keys. The other methods pass over one that it has not met.
   */
  void meet(Candidate candidate) {
    Call call = candidate.call();
    if (areKept
        && bareIdOf(call) == null
        && (call.concernsOwners() || signers.hasRecordOfAny(call.parties()))
        && call.intent().change().isEmpty()) {
      Hash bare = call.concernsOwners() ? call.intent().bareId() : call.id();
      bareIds.put(call.id(), bare);
      if (candidate.origin() == null && books.store().get(RecordKind.SPENT_ID, bare) != null) {
        spent.put(bare, true);
      }
    }
  }

  /** Why it must not run, if so. It has a tag that all clients read. */
  @Nullable Refusal refusalOf(Candidate candidate) {
    Call call = candidate.call();
    Hash bare = bareIdOf(call);
    if (bare == null) {
      return null;
    }
    Window window = call.intent().window();
    boolean isQueued = candidate.waited().isQueued();
    if (!isQueued && books.isJudged(call.id(), window)) {
      return null;
    }
    if (spent.containsKey(bare) || (!isQueued && books.isJudged(idOf(Mark.SPENT, bare), window))) {
      return Refusal.ofTwin(null);
    }
    // Until its keys first change, an account signs the bare id itself, and leaves no mark.
    boolean mayHaveRun =
        !isQueued
            && books.isJudged(bare, window)
            && !books.isQueued(bare)
            && !books.isJudged(idOf(Mark.REFUSED, bare), window);
    return mayHaveRun ? Refusal.ofTwin(bare) : null;
  }

  /** Whether the merge has accepted a twin of it, which the cut may yet have no time for. */
  boolean followsATwin(Call call) {
    Hash bare = bareIdOf(call);
    return bare != null && accepted.contains(bare);
  }

  void onAccepted(Call call) {
    Hash bare = bareIdOf(call);
    if (bare != null) {
      accepted.add(bare);
    }
  }

  void onRun(Call call) {
    Hash bare = bareIdOf(call);
    if (bare != null) {
      spent.put(bare, false);
      mark(idOf(Mark.SPENT, bare), call);
    }
  }

  void onRefused(Call call) {
    if (call.id().equals(bareIdOf(call))) {
      mark(idOf(Mark.REFUSED, call.id()), call);
    }
  }

  /** The marks of long windows. The deposit for each one's id pays for them too. */
  List<KeptId> keptForLong() {
    return keptForLong;
  }

  /** Once the cut has written down all that waits. */
  void endCut() {
    spent.forEach(
        (bare, hasRecord) -> {
          boolean isAwaited =
              books.isDelayed(bare)
                  || books.queue().hasTwinOf(bare)
                  || books.delayed().hasTwinOf(bare);
          if (isAwaited && !hasRecord) {
            books.store().put(RecordKind.SPENT_ID, bare, new byte[] {1});
          } else if (hasRecord && !isAwaited) {
            books.store().remove(RecordKind.SPENT_ID, bare);
          }
        });
  }

  private @Nullable Hash bareIdOf(Call call) {
    return bareIds.isEmpty() ? null : bareIds.get(call.id());
  }

  private void mark(Hash mark, Call call) {
    Window window = call.intent().window();
    if (window.takesDepositAt(timeMs)) {
      keptForLong.add(new KeptId(mark, window.judgedUntilMs(), call.payer(), 0));
    } else {
      books.judged().add(mark, window.untilMs());
    }
  }

  private static Hash idOf(Mark mark, Hash bare) {
    return new Encoder().text("mark").hash(bare).tag(mark).digest();
  }
}
