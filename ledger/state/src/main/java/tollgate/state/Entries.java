package tollgate.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.Workers;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;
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

  private static final Hash[] NO_PURSES = {};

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
  private final List<CheckedCut.Entry> entries = new ArrayList<>();
  private final Map<Hash, VerifiedProgram> attached = new HashMap<>();

  // By each entry's position in the cut. It has either a call and its need, or a reason.
  private final @Nullable Call[] calls;
  private final @Nullable Need[] needs;
  private final @Nullable Call[] leftOut;
  private final @Nullable Candidate[] direct;
  private final Hash[] @Nullable [] purses;
  private final Wanted[] @Nullable [] published;
  private final int[] laneIndexes;
  private final Dropped.@Nullable Reason[] reasons;

  Entries(Books books, CheckedCut cut, Pricing pricing, Signers signers, int takenWeight) {
    this.books = books;
    this.wideFormulasFromMs = WideFormulas.fromMs(books);
    this.cut = withoutUnfit(cut, signers);
    this.pricing = pricing;
    Hash lot = books.has(TAKES_OUTSIZED) ? cut.hash() : null;
    this.intake =
        new Intake(
            this::program,
            pricing.imports(),
            lot,
            books.rules().cutSize().deploymentsMax() - takenWeight);
    int lastIndex = -1;
    for (CheckedCut.Lane lane : this.cut.lanes()) {
      Invariant.check(lane.index() > lastIndex, "a cut's lanes ascend");
      lastIndex = lane.index();
      for (CheckedCut.Entry entry : lane.entries()) {
        entries.add(entry);
        if (entry.attached() != null) {
          attached.putIfAbsent(entry.attached().hash(), entry.attached());
        }
      }
    }
    this.calls = new Call[entries.size()];
    this.needs = new Need[entries.size()];
    this.leftOut = new Call[entries.size()];
    this.direct = new Candidate[entries.size()];
    this.purses = new Hash[entries.size()][];
    this.published = new Wanted[entries.size()][];
    this.laneIndexes = new int[entries.size()];
    int at = 0;
    for (CheckedCut.Lane lane : this.cut.lanes()) {
      Arrays.fill(laneIndexes, at, at + lane.entries().size(), lane.index());
      at += lane.entries().size();
    }
    this.reasons = new Dropped.Reason[entries.size()];
  }

  /**
   * The release that these rules came with cannot read a newer program, and leaves its entry out of
   * the cut. So it must weigh nothing here, and lend its program to no other entry. Nor may one
   * that is not authorized, since anyone can name any payer in that way.
   */
  private CheckedCut withoutUnfit(CheckedCut whole, Signers signers) {
    List<CheckedCut.Entry> all = new ArrayList<>(whole.entryCount());
    whole.lanes().forEach(lane -> all.addAll(lane.entries()));
    Workers.NONE.forEachRange(
        all.size(), Lookahead.BATCH, (from, to) -> lookahead.intents(all, from, to));
    signers.prefetch(whole);
    List<CheckedCut.Lane> lanes = new ArrayList<>(whole.lanes().size());
    for (CheckedCut.Lane lane : whole.lanes()) {
      List<CheckedCut.Entry> kept = new ArrayList<>(lane.entries().size());
      for (CheckedCut.Entry entry : lane.entries()) {
        Authorized signed = entry.authorized();
        if (books.rules().isTooNew(entry)) {
          unfit.add(new Dropped(lane.index(), entry.authorized(), Dropped.Reason.INVALID));
        } else if (signers.lackIn(signed.deployment().intent(), signed.parties()).isPresent()) {
          boolean isCopy =
              books.isJudged(signed.id(), signed.deployment().window())
                  || books.isDelayed(signed.id());
          unfit.add(
              new Dropped(
                  lane.index(),
                  signed,
                  isCopy ? Dropped.Reason.DUPLICATE : Dropped.Reason.UNAUTHORIZED));
        } else {
          kept.add(entry);
        }
      }
      lanes.add(new CheckedCut.Lane(lane.index(), kept));
    }
    return new CheckedCut(whole.height(), whole.hash(), whole.timeMs(), lanes);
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
          for (int at = from; at < to; at++) {
            if (!crowdedOut.get(at)) {
              reasons[at] = admit(at, this::takeIn);
            } else if (reasons[at] == null) {
              reasons[at] =
                  books.has(FinalQueue.BINDS)
                      ? admit(at, (call, i) -> leftOut[i] = call)
                      : Dropped.Reason.CROWDED_OUT;
            }
          }
        });
    findNeeds();
    prefetchLabels();
    List<List<Candidate>> lanes = new ArrayList<>(cut.lanes().size());
    int at = 0;
    for (CheckedCut.Lane lane : cut.lanes()) {
      List<Candidate> candidates = new ArrayList<>(lane.entries().size());
      for (int end = at + lane.entries().size(); at < end; at++) {
        Call call = calls[at];
        Call left = leftOut[at];
        Candidate priced = direct[at];
        if (call != null) {
          candidates.add(priced != null ? priced : priced(call, at));
        } else if (left != null) {
          surplus.add(new Surplus(left, originOf(at)));
        } else {
          dropped.add(
              new Dropped(
                  lane.index(), entries.get(at).authorized(), Objects.requireNonNull(reasons[at])));
        }
      }
      if (!candidates.isEmpty()) {
        lookahead.claims(candidates);
        lanes.add(candidates);
      }
    }
    return lanes;
  }

  /** After {@link #candidates}. */
  List<Surplus> surplus() {
    return surplus;
  }

  /**
   * Pricing asks for each payee's balance, and the merge for each payer's: all are read at once.
   */
  private void findNeeds() {
    List<Hash> all = new ArrayList<>(3 * calls.length);
    for (int at = 0; at < calls.length; at++) {
      Call call = calls[at];
      Need need = call == null || direct[at] != null ? null : pricing.needOf(call);
      needs[at] = need;
      if (need != null) {
        all.addAll(need.payees());
      }
      Collections.addAll(all, Objects.requireNonNullElse(purses[at], NO_PURSES));
    }
    pricing.balances().prefetch(all);
  }

  private Candidate priced(Call call, int at) {
    return pricing.candidate(
        call, needs[at], intake.importsAt(at), Candidate.Wait.none(cut.timeMs()), originOf(at));
  }

  private Candidate.Origin originOf(int at) {
    return new Candidate.Origin(laneIndexes[at], entries.get(at).authorized());
  }

  private static Hash[] pursesOf(Call call) {
    List<Hash> purses = likelyPayees(call);
    for (Instance.Claim claim : call.instance().demand()) {
      purses.add(claim.purse());
    }
    return purses.toArray(NO_PURSES);
  }

  /** A direct call's proof names no payee, but most are among its arguments. */
  static List<Hash> likelyPayees(Call call) {
    List<Hash> purses = new ArrayList<>();
    Direct direct = call.program().program().direct();
    int sizeMax = 1 + call.argumentBytes() / BYTES_PER_GUESS;
    for (int i = 0; direct != null && i < direct.parameters().size(); i++) {
      if (direct.parameters().get(i).kind() != Type.Kind.ASSET) {
        addAddresses(call.instance().arguments().get(i), sizeMax, purses);
      }
    }
    return purses;
  }

  private static void addAddresses(Data value, int sizeMax, List<Hash> purses) {
    if (purses.size() < sizeMax && value instanceof Data.Blob blob && blob.size() == Hash.BYTES) {
      purses.add(Hash.read(blob.value().array(), 0));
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
  private Dropped.@Nullable Reason admit(int at, ObjIntConsumer<Call> taker) {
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
    Verdict<Admitted> verdict = books.rules().admit(program).then(entries.get(at)::admittedWith);
    if (!(verdict instanceof Verdict.Valid<Admitted>(var admitted))) {
      return Dropped.Reason.INVALID;
    }
    Call call = admitted.call();
    if (WideFormulas.bar(call, window, wideFormulasFromMs)) {
      return Dropped.Reason.INVALID;
    }
    taker.accept(call, at);
    return null;
  }

  private void takeIn(Call call, int at) {
    calls[at] = call;
    purses[at] = pursesOf(call);
    published[at] = call.publishes() ? publishedBy(call) : null;
    // Its price rests on no state.
    direct[at] = call.isDirect() ? priced(call, at) : null;
  }

  private @Nullable VerifiedProgram program(Hash hash) {
    VerifiedProgram kept = books.programs().find(hash);
    return kept != null ? kept : attached.get(hash);
  }
}
