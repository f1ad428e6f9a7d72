package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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

/**
 * Lets only one run of all <em>twins</em>: deployments that differ just in which keys sign for
 * their accounts, and so share a {@linkplain Intent#bareId bare id}. The first to be accepted or
 * queued claims it, and gives it up again if it is refused.
 *
 * <p>Each claim and each release is one more numbered mark, which is kept as an id is. So a bare id
 * is claimed while it has an odd number of them. A change of keys needs none: its version lets it
 * run only once.
 */
final class BareIds {
  static final Gate ARE_KEPT = Gate.since(9);

  /** After so many it stays claimed. */
  private static final int MARKS_MAX = 15;

  private final Books books;
  private final Signers signers;
  private final long timeMs;
  private final boolean areKept;

  /** By id, for those of this cut that may have twins. */
  private final Map<Hash, Hash> bareIds = new HashMap<>();

  private final Map<Hash, Integer> marks = new HashMap<>();
  private final Set<Hash> examined = new HashSet<>();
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
  void meet(Call call) {
    Intent intent = call.intent();
    if (areKept
        && (call.concernsOwners() || signers.hasRecordOfAny(call.parties()))
        && intent.change().isEmpty()) {
      bareIds.put(call.id(), intent.concernsOwners() ? intent.bareId() : call.id());
    }
  }

  /**
   * Why one that has had no receipt yet must not run, if so. It has a tag that all clients read.
   */
  @Nullable Refusal refusalOf(Candidate candidate) {
    Call call = candidate.call();
    Hash bare = bareIdOf(call);
    if (bare == null || candidate.waited().isQueued()) {
      return null;
    }
    Window window = call.intent().window();
    int count = marksOf(bare, window);
    // Until its keys first change, an account signs the bare id itself, and leaves no mark.
    if ((count == 0 ? !books.isJudged(bare, window) : count % 2 == 0)
        || books.isJudged(call.id(), window)) {
      return null;
    }
    return Refusal.ofTwin(count == 0 ? bare : null);
  }

  /** Whether the merge has met a twin of it before, whose fate only the next cut will know. */
  boolean followsATwin(Call call) {
    Hash bare = bareIdOf(call);
    return bare != null && !examined.add(bare);
  }

  /** It is accepted, or queued. */
  void claim(Call call) {
    Hash bare = bareIdOf(call);
    if (bare != null && marksOf(bare, call.intent().window()) % 2 == 0) {
      mark(bare, call);
    }
  }

  void onRefused(Candidate candidate) {
    Call call = candidate.call();
    Hash bare = bareIdOf(call);
    if (bare == null) {
      return;
    }
    int count = marksOf(bare, call.intent().window());
    if (count == 0 && bare.equals(call.id())) {
      mark(bare, call);
      mark(bare, call);
    } else if (count % 2 == 1 && count < MARKS_MAX && candidate.waited().isQueued()) {
      mark(bare, call);
    }
  }

  /** The marks of long windows. The deposit for each one's id pays for them too. */
  List<KeptId> keptForLong() {
    return keptForLong;
  }

  private @Nullable Hash bareIdOf(Call call) {
    return bareIds.isEmpty() ? null : bareIds.get(call.id());
  }

  private int marksOf(Hash bare, Window window) {
    return marks.computeIfAbsent(
        bare,
        _ -> {
          int count = 0;
          while (count < MARKS_MAX && books.isJudged(markOf(bare, count), window)) {
            count++;
          }
          return count;
        });
  }

  private void mark(Hash bare, Call call) {
    Window window = call.intent().window();
    Hash mark = markOf(bare, marks.merge(bare, 1, Integer::sum) - 1);
    if (window.takesDepositAt(timeMs)) {
      keptForLong.add(new KeptId(mark, window.judgedUntilMs(), call.payer(), 0));
    } else {
      books.judged().add(mark, window.untilMs());
    }
  }

  private static Hash markOf(Hash bare, int number) {
    return new Encoder().text("mark").hash(bare).nat(number).digest();
  }
}
