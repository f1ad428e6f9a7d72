package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.Accepted;
import tollgate.machine.Clock;
import tollgate.machine.KeptId;
import tollgate.machine.edition.Gate;
import tollgate.merge.Ruling;
import tollgate.protocol.Call;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Window;

/**
 * Writes down what becomes of one cut's deployments: which start, are refused, wait or are dropped.
 */
final class Verdicts {
  /** A kept id can be found only by its window, which a call that pins it does not know. */
  private static final Gate SHELVES_PUBLISHERS = Gate.since(5);

  /**
   * To wait for room, or for an import, costs nothing and may never end. So that strangers cannot
   * hold the lanes back with it, one that has found no place among the delayed for so long is
   * refused, but only while the queue is long.
   */
  private static final long BLOCKED_MS_MAX = 30_000;

  private final Books books;
  private final CheckedCut cut;
  private final Pricing pricing;
  private final Receipts writer;
  private final BareIds bareIds;
  private final boolean isQueueLong;

  private final List<Dropped> dropped = new ArrayList<>();
  private final Map<Hash, Candidate> started;
  private final Map<Hash, Post.Mail> posted = new HashMap<>();
  private final Set<Hash> dequeued = new HashSet<>();
  private final Set<Hash> putOff = new HashSet<>();

  /** Those of refusals, and of what is queued. */
  private final List<Receipt> notRun = new ArrayList<>();

  /** The ids of those that took a deposit, which the machine reports too. */
  private final Set<Hash> keptUnrun = new HashSet<>();

  /** Those that no run keeps: of refusals, of what is queued and of direct calls. */
  private final List<KeptId> idsToKeep = new ArrayList<>();

  Verdicts(
      Books books, CheckedCut cut, Pricing pricing, Receipts writer, BareIds bareIds, int entries) {
    this.bareIds = bareIds;
    this.books = books;
    this.cut = cut;
    this.pricing = pricing;
    this.writer = writer;
    this.started = HashMap.newHashMap(entries);
    this.isQueueLong =
        books.queuedBytes().values().stream().mapToLong(it -> it).sum()
            > books.limits().waiting().longQueueBytes();
  }

  List<Dropped> dropped() {
    return dropped;
  }

  Set<Hash> putOff() {
    return putOff;
  }

  List<Receipt> notRun() {
    return notRun;
  }

  List<KeptId> idsToKeep() {
    return bareIds.keptForLong().isEmpty()
        ? idsToKeep
        : Stream.concat(idsToKeep.stream(), bareIds.keptForLong().stream()).toList();
  }

  /** Whether a deployment with a first receipt had no final one when this cut began. */
  boolean wasOpen(Hash id) {
    return dequeued.contains(id) || books.isQueued(id) || books.carried().contains(id);
  }

  boolean keepsUnrun(Hash id) {
    return keptUnrun.contains(id);
  }

  @Nullable Candidate started(Hash id) {
    return started.get(id);
  }

  Post.@Nullable Mail posted(Hash id) {
    return posted.get(id);
  }

  int startedCount() {
    return started.size() + posted.size();
  }

  /** Returns it as the machine is to run it. */
  Accepted post(Post.Mail mail) {
    posted.put(mail.deployment().id(), mail);
    return mail.deployment();
  }

  /** Drops an entry that the merge did not see, if it is a copy. */
  boolean dropIfCopy(Entries.Surplus entry) {
    Hash id = entry.call().id();
    boolean isCopy =
        started.containsKey(id)
            || keptUnrun.contains(id)
            || books.isDelayed(id)
            || books.isJudged(id, entry.call().intent().window());
    if (isCopy) {
      drop(entry.origin(), Dropped.Reason.DUPLICATE);
    }
    return isCopy;
  }

  /** Binds an entry of this cut that is to be queued, or else drops it. */
  boolean bindOrDrop(Call call, Candidate.Origin origin, boolean isBlocked, Remainders remainders) {
    if (call.untilMs() < cut.timeMs()) {
      drop(origin, Dropped.Reason.STALE);
      return false;
    }
    if (!bind(call, remainders)) {
      drop(origin, Dropped.Reason.UNFUNDED);
      return false;
    }
    books.programs().noteUse(call.program(), cut.timeMs());
    if (!isBlocked) {
      putOff.add(call.id());
    }
    return true;
  }

  /** Returns whether a delayed one has had a first receipt by now. */
  boolean bindDelayed(Candidate candidate, Remainders remainders) {
    if (!candidate.waited().isQueued()
        && candidate.untilMs() >= cut.timeMs()
        && bind(candidate.call(), remainders)) {
      books.delayed().onQueued(candidate.id());
      return true;
    }
    return candidate.waited().isQueued();
  }

  /** For a queued one that cannot run, and has found no place among the delayed. */
  boolean refuseIfBlockedForLong(Candidate candidate, Remainders remainders) {
    boolean isOver = isQueueLong && cut.timeMs() - candidate.waited().sinceMs() >= BLOCKED_MS_MAX;
    if (isOver) {
      refuse(candidate, new Refusal.QueueFull(candidate.call().payer()), remainders);
    }
    return isOver;
  }

  /** Marks a call as judged and gives it a first receipt, unless its id cannot be paid for. */
  private boolean bind(Call call, Remainders remainders) {
    KeptId kept = pricing.keptIdOf(call);
    if (!keepUnrun(call, kept, remainders)) {
      return false;
    }
    if (kept == null) {
      books.judged().add(call.id(), call.untilMs());
    }
    notRun.add(writer.queued(call, kept));
    return true;
  }

  /** No id is kept for long for nothing. Returns whether its payer can put up what that takes. */
  private boolean keepUnrun(Call call, @Nullable KeptId kept, Remainders remainders) {
    if (kept == null) {
      return true;
    }
    if (!call.intent().letsPayerPutUp(kept.tokens())
        || !remainders.take(call, kept.payer(), kept.tokens())) {
      return false;
    }
    keptUnrun.add(kept.id());
    idsToKeep.add(kept);
    return true;
  }

  private void drop(Candidate.Origin origin, Dropped.Reason reason) {
    dropped.add(new Dropped(origin.lane(), origin.entry(), reason));
  }

  void enact(Ruling ruling, Candidate candidate, int position, Remainders remainders) {
    Candidate.Origin origin = candidate.origin();
    if (ruling != Ruling.Plain.DUPLICATE && ruling != Ruling.Plain.CROWDED_OUT) {
      books.programs().noteUse(candidate.call().program(), cut.timeMs());
    }
    if (ruling instanceof Ruling.Refuse refuse) {
      refuse(candidate, refuse.refusal(), remainders);
      return;
    }
    switch ((Ruling.Plain) ruling) {
      case ACCEPT -> accept(candidate);
      case DELAY -> {
        boolean leavesQueue = books.queue().contains(candidate.id());
        if (leavesQueue) {
          books.queue().remove(candidate.id());
        }
        if (origin != null || leavesQueue) {
          boolean isRationed =
              books.has(ImportAllowance.RATIONS_LOOK_UPS)
                  && pricing.imports().isMissingFor(candidate.id());
          books
              .delayed()
              .add(
                  candidate,
                  cut.height(),
                  position,
                  isRationed,
                  books.has(Clock.KEEPS_ORDER) ? candidate.lane() : 0);
        } else if (pricing.imports().mayLoadFor(candidate.id())
            && !pricing.imports().isMissingFor(candidate.id())) {
          books.delayed().onImportsFound(candidate.id());
        }
      }
      case CROWDED_OUT -> {
        Objects.requireNonNull(origin, "one that waits already keeps its place");
        drop(origin, Dropped.Reason.CROWDED_OUT);
      }
      case DUPLICATE -> {
        Objects.requireNonNull(origin, "a delayed id is not judged, and comes first");
        drop(origin, Dropped.Reason.DUPLICATE);
      }
    }
  }

  private void accept(Candidate candidate) {
    markJudged(candidate);
    started.put(candidate.id(), candidate);
    bareIds.onRun(candidate.call());
    KeptId kept = candidate.deposit().keptId();
    if (kept != null && candidate.call().isDirect()) {
      idsToKeep.add(kept);
    }
  }

  /** If its id cannot be paid for, it is not judged. */
  void refuse(Candidate candidate, Refusal refusal, Remainders remainders) {
    Candidate.Origin origin = candidate.origin();
    if (keepUnrun(candidate.call(), candidate.deposit().keptId(), remainders)) {
      noteRefusal(candidate, refusal);
    } else if (origin == null) {
      books.delayed().remove(candidate.id());
    } else {
      drop(origin, Dropped.Reason.UNFUNDED);
    }
  }

  /** For one whose id needs no deposit now. */
  void noteRefusal(Candidate candidate, Refusal refusal) {
    markJudged(candidate);
    bareIds.onRefused(candidate.call());
    notRun.add(writer.refused(candidate, refusal));
  }

  private void markJudged(Candidate candidate) {
    if (candidate.waited().isQueued()) {
      dequeued.add(candidate.id());
    }
    if (candidate.deposit().keptId() == null && !candidate.waited().isQueued()) {
      books.judged().add(candidate.id(), candidate.untilMs());
    } else if (books.has(SHELVES_PUBLISHERS) && candidate.call().publishes()) {
      books.judged().add(candidate.id(), cut.timeMs() + Window.BRIEF_MS_MAX);
    }
    if (books.queue().contains(candidate.id())) {
      books.queue().remove(candidate.id());
    } else if (candidate.origin() == null) {
      books.delayed().remove(candidate.id());
    }
  }
}
