package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Type;
import tollgate.machine.Need;
import tollgate.machine.edition.Gate;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;

/** Turns a cut's entries into candidates for the merge, and drops those that are not fit for it. */
final class Entries {

  private static final Gate TAKES_OUTSIZED = Gate.since(5);

  /** A liar's replays and empty keys took the shares of others' payers. */
  private static final Gate SHARES_BY_LANE = Gate.since(7);

  private static final Set<Type.Kind> MAY_PAY =
      EnumSet.of(Type.Kind.ADDRESS, Type.Kind.BYTES, Type.Kind.LIST, Type.Kind.TUPLE);

  /** A call that does not run pays nothing for the balances that were read for it. */
  private static final int BYTES_PER_GUESS = 96;

  /** A sound entry that the cut has no room for. It may be a copy. */
  record Surplus(Call call, Candidate.Origin origin) {}

  private final Books books;
  private final long wideFormulasFromMs;
  private final CheckedCut cut;
  private final Pricing pricing;
  private final Intake intake;
  private final Lookahead lookahead = new Lookahead();
  private final List<Dropped> unfit = new ArrayList<>();
  private final List<Surplus> surplus = new ArrayList<>();
  private final Candidate.Wait unwaited;

  /** Those that are fit, lane after lane. */
  private final List<CheckedCut.Entry> entries;

  private final Map<Hash, VerifiedProgram> attached = new HashMap<>();
  private final Map<Hash, Verdict<Admitted>> heavyCalls = new ConcurrentHashMap<>();

  // By each entry's position in the cut. It has either a call and its need, or a reason.
  private final @Nullable Call[] calls;
  private final @Nullable Need[] needs;
  private final @Nullable Call[] leftOut;
  private final @Nullable Candidate[] direct;
  private final List<List<Hash>> payees;
  private final Wanted[] @Nullable [] published;
  private final int[] laneIndexes;
  private final Dropped.@Nullable Reason[] reasons;

  Entries(Books books, CheckedCut cut, Pricing pricing, Signers signers, int takenWeight) {
    this.books = books;
    this.wideFormulasFromMs = WideFormulas.fromMs(books);
    this.cut = cut;
    this.unwaited = Candidate.Wait.none(cut.timeMs());
    this.pricing = pricing;
    Hash lot = books.has(TAKES_OUTSIZED) ? cut.hash() : null;
    this.intake =
        new Intake(
            this::program,
            pricing.imports(),
            lot,
            books.rules().cutSize().deploymentsMax() - takenWeight);
    List<CheckedCut.Entry> all = new ArrayList<>(cut.entryCount());
    this.laneIndexes = new int[cut.entryCount()];
    int lastIndex = -1;
    for (CheckedCut.Lane lane : cut.lanes()) {
      Invariant.check(lane.index() > lastIndex, "a cut's lanes ascend");
      lastIndex = lane.index();
      for (int i = 0; i < lane.entries().size(); i++) {
        laneIndexes[all.size()] = lastIndex;
        all.add(lane.entries().get(i));
      }
    }
    signers.prefetch(cut);
    this.entries = new ArrayList<>(all.size());
    Workers.NONE.forEachRange(
        all.size(), Lookahead.BATCH, (from, to) -> keepFit(all, from, to, signers));
    this.calls = new Call[entries.size()];
    this.needs = new Need[entries.size()];
    this.leftOut = new Call[entries.size()];
    this.direct = new Candidate[entries.size()];
    this.payees = new ArrayList<>(Collections.nCopies(entries.size(), List.of()));
    this.published = new Wanted[entries.size()][];
    this.reasons = new Dropped.Reason[entries.size()];
  }

  private void keepFit(List<CheckedCut.Entry> all, int from, int to, Signers signers) {
    lookahead.clauses(all, from, to);
    for (int at = from; at < to; at++) {
      CheckedCut.Entry entry = all.get(at);
      Dropped.Reason why = whyUnfit(entry, signers);
      if (why != null) {
        unfit.add(new Dropped(laneIndexes[at], entry.authorized(), why));
        continue;
      }
      laneIndexes[entries.size()] = laneIndexes[at];
      entries.add(entry);
      if (entry.attached() != null) {
        attached.putIfAbsent(entry.attached().hash(), entry.attached());
      }
    }
  }

  /**
   * The release that these rules came with cannot read a newer program, and leaves its entry out of
   * the cut. So it must weigh nothing here, and lend its program to no other entry. Nor may one
   * that is not authorized, since anyone can name any payer in that way.
   */
  private Dropped.@Nullable Reason whyUnfit(CheckedCut.Entry entry, Signers signers) {
    if (books.rules().isTooNew(entry)) {
      return Dropped.Reason.INVALID;
    }
    Authorized signed = entry.authorized();
    if (signers.lackIn(signed.deployment().intent(), signed.parties()).isEmpty()) {
      return null;
    }
    return books.isJudged(signed.id(), signed.deployment().window()) || books.isDelayed(signed.id())
        ? Dropped.Reason.DUPLICATE
        : Dropped.Reason.UNAUTHORIZED;
  }

  /** The candidates of each lane that has any. The other entries are added to a list. */
  List<List<Candidate>> candidates(Workers workers, List<Dropped> dropped) {
    dropped.addAll(unfit);
    Intake.Lanes sharers =
        books.has(SHARES_BY_LANE) ? new Intake.Lanes(laneIndexes, this::dropIfDead) : null;
    BitSet crowdedOut = intake.crowdedOut(entries, cut.height(), sharers, workers);
    workers.forEachRange(
        entries.size(),
        Lookahead.BATCH,
        (from, to) -> {
          lookahead.calls(entries, from, to);
          for (int at = from; at < to; at++) {
            if (!crowdedOut.get(at)) {
              reasons[at] = admit(at, true);
            } else if (reasons[at] == null) {
              reasons[at] =
                  books.has(FinalQueue.BINDS) ? admit(at, false) : Dropped.Reason.CROWDED_OUT;
            }
          }
        });
    findNeeds();
    prefetchLabels();
    List<List<Candidate>> lanes = new ArrayList<>(cut.lanes().size());
    List<Candidate> lane = new ArrayList<>();
    for (int at = 0; at < calls.length; at++) {
      place(at, lane, dropped);
      if (!lane.isEmpty() && (at + 1 == calls.length || laneIndexes[at + 1] != laneIndexes[at])) {
        lanes.add(lane);
        lane = new ArrayList<>();
      }
    }
    return lanes;
  }

  private void place(int at, List<Candidate> lane, List<Dropped> dropped) {
    Call call = calls[at];
    Call left = leftOut[at];
    Candidate priced = direct[at];
    if (call != null) {
      lane.add(priced != null ? priced : priced(call, at));
    } else if (left != null) {
      surplus.add(new Surplus(left, originOf(at)));
    } else {
      Dropped.Reason why = Objects.requireNonNull(reasons[at]);
      dropped.add(new Dropped(laneIndexes[at], entries.get(at).authorized(), why));
    }
  }

  /** After {@link #candidates}. */
  List<Surplus> surplus() {
    return surplus;
  }

  /** Pricing and calls ask for each payee's balance: all are read at once. */
  private void findNeeds() {
    List<Hash> all = new ArrayList<>(calls.length);
    for (int at = 0; at < calls.length; at++) {
      addPayees(at, all);
    }
    pricing.balances().prefetch(all);
  }

  private void addPayees(int at, List<Hash> all) {
    Call call = calls[at];
    Need need = call == null || direct[at] != null ? null : pricing.needOf(call);
    needs[at] = need;
    List<Hash> own = need != null ? need.payees() : payees.get(at);
    for (int i = 0; i < own.size(); i++) {
      all.add(own.get(i));
    }
  }

  private Candidate priced(Call call, int at) {
    return pricing.candidate(call, needs[at], intake.importsAt(at), unwaited, originOf(at));
  }

  private Candidate.Origin originOf(int at) {
    return new Candidate.Origin(laneIndexes[at], entries.get(at).authorized());
  }

  /** A direct call's proof names no payee, but most are among its arguments. */
  static List<Hash> likelyPayees(Call call) {
    List<Hash> purses = new ArrayList<>(0);
    Direct direct = call.program().program().direct();
    int sizeMax = 1 + call.argumentBytes() / BYTES_PER_GUESS;
    for (int i = 0; direct != null && i < direct.parameters().size(); i++) {
      if (MAY_PAY.contains(direct.parameters().get(i).kind())) {
        addAddresses(call.instance().arguments().get(i), sizeMax, purses);
      }
    }
    return purses.isEmpty() ? List.of() : purses;
  }

  private static void addAddresses(Data value, int sizeMax, List<Hash> purses) {
    if (value instanceof Data.Blob blob) {
      if (purses.size() < sizeMax && blob.size() == Hash.BYTES) {
        purses.add(Hash.read(blob.value().array(), 0));
      }
      return;
    }
    List<Data> parts = value.children();
    for (int i = 0; i < parts.size() && purses.size() < sizeMax; i++) {
      addAddresses(parts.get(i), sizeMax, purses);
    }
  }

  /** A run reads each label that it publishes, to see that it is free. Those reads overlap too. */
  private void prefetchLabels() {
    List<Wanted> names = new ArrayList<>();

    for (int at = 0; at < published.length; at++) {
      Wanted[] own = published[at];
      if (own != null) {
        Collections.addAll(names, own);
      }
    }
    pricing.imports().prefetchNew(names);
  }

  private static Wanted[] publishedBy(Call call) {
    int imports = call.intent().imports().size();
    Wanted[] names = new Wanted[call.names().size() - imports];
    Arrays.setAll(names, i -> new Wanted(Imports.keyOf(call.names().get(imports + i)), call.id()));
    return names;
  }

  /** Gives its reason to an entry that is outside its window, or was judged before. */
  private boolean dropIfDead(int at) {
    Authorized entry = entries.get(at).authorized();
    Window window = entry.deployment().window();
    reasons[at] = whyUntimely(window);
    if (reasons[at] == null && books.judged().contains(entry.id(), window.untilMs())) {
      reasons[at] = Dropped.Reason.DUPLICATE;
    }
    return reasons[at] != null;
  }

  private Dropped.@Nullable Reason whyUntimely(Window window) {
    if (cut.timeMs() < window.fromMs()) {
      return Dropped.Reason.EARLY;
    }
    return cut.timeMs() > window.judgedUntilMs() ? Dropped.Reason.STALE : null;
  }

  /** Makes the call of an entry, or says why not. Any thread may. */
  private Dropped.@Nullable Reason admit(int at, boolean hasRoom) {
    Authorized authorized = entries.get(at).authorized();
    Window window = authorized.deployment().window();
    Dropped.Reason untimely = whyUntimely(window);
    if (untimely != null) {
      return untimely;
    }
    VerifiedProgram program = program(authorized.deployment().programHash());
    if (program == null) {
      Hash id = authorized.id();
      boolean isKnown = books.judged().contains(id, window.untilMs()) || books.isDelayed(id);
      return isKnown ? Dropped.Reason.DUPLICATE : Dropped.Reason.UNKNOWN_PROGRAM;
    }
    if (books.rules().admit(program) instanceof Verdict.Rejected
        || !(callOf(at, program) instanceof Verdict.Valid<Admitted>(var admitted))
        || WideFormulas.bar(admitted.call(), window, wideFormulasFromMs)) {
      return Dropped.Reason.INVALID;
    }
    if (hasRoom) {
      takeIn(admitted.call(), at);
    } else {
      leftOut[at] = admitted.call();
    }
    return null;
  }

  /** A lane may be all copies, and a heavy call can take a hundred times its bytes to make. */
  private Verdict<Admitted> callOf(int at, VerifiedProgram program) {
    CheckedCut.Entry entry = entries.get(at);
    return intake.isHeavyAt(at)
        ? heavyCalls.computeIfAbsent(entry.authorized().id(), _ -> entry.admittedWith(program))
        : entry.admittedWith(program);
  }

  private void takeIn(Call call, int at) {
    calls[at] = call;
    payees.set(at, likelyPayees(call));
    published[at] = call.publishes() ? publishedBy(call) : null;
    // Its price rests on no state.
    direct[at] = call.isDirect() ? priced(call, at) : null;
  }

  private @Nullable VerifiedProgram program(Hash hash) {
    VerifiedProgram kept = books.programs().find(hash);
    return kept != null ? kept : attached.get(hash);
  }
}
