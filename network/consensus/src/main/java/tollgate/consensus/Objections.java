package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Objection;
import tollgate.crypto.Domain;

/**
 * Lets one validator end the term of a leader that picks on it. No one else can tell whether that
 * is true, so each is taken at its word: at once for the first time in a round of leaders, and
 * after that only late in a term. So liars can cut short half of the honest leaders' terms at most.
 *
 * <p>Whoever acts on an objection passes it to everyone. Or a liar could spend its one objection on
 * each validator in turn.
 *
 * <p>One whose own links lose its blocks cannot tell that from a censor. So its word counts only
 * with a peer that holds a block of its lane which is not final. The rest take that peer's word.
 */
final class Objections {
  private static final System.Logger LOG = System.getLogger(Objections.class.getName());

  /** So that objections in a row leave time for cuts. */
  private static final long TERM_MICROS_MIN = 1_500_000;

  /** How long a term must have lasted for a member that has objected in this round. */
  private static final long LATE_MICROS = 20_000_000;

  private static final long REPEAT_MICROS = 1_000_000;

  /** Well over what a payload waits under a sound leader. */
  private static final long SHARED_MICROS = 1_000_000;

  private final Context context;
  private final Order order;
  private final long[] spentTerms;
  private long term = -1;
  private long termStartMicros;
  private long aggrievedTerm = Peers.LONG_AGO;
  private long raisedMicros = Peers.LONG_AGO;
  private @Nullable Objection standing;
  private boolean isUpheld;

  Objections(Context context, Order order) {
    this.context = context;
    this.order = order;
    spentTerms = new long[context.committee().size()];
    Arrays.fill(spentTerms, Peers.LONG_AGO);
  }

  void onTerm(long begun) {
    term = begun;
    termStartMicros = context.nowMicros();
    standing = null;
    isUpheld = false;
  }

  /**
   * It is repeated, since peers may count it as spent for a while yet. If we had cause under
   * another leader too, the fault may be our own, and we wait whosever objection ended that term.
   */
  void raise() {
    onGrievance();
    if ((aggrievedTerm == term || isLate()) && context.microsSince(raisedMicros) > REPEAT_MICROS) {
      raisedMicros = context.nowMicros();
      var signature = context.signer().sign(Objection.statement(term, domain()));
      Objection own = new Objection(context.self(), term, signature);
      context.peers().sendToAll(own);
      onObjection(context.self(), own);
    }
  }

  /**
   * Takes how long our oldest payload has waited. We may share the cause of another's objection.
   */
  void onWaited(long micros) {
    if (isUpheld && micros > SHARED_MICROS) {
      onGrievance();
    }
  }

  private void onGrievance() {
    if (term - aggrievedTerm >= context.terms().roundTerms()) {
      aggrievedTerm = term;
    }
  }

  void onObjection(int sender, Objection objection) {
    if (objection.term() != term
        || !isOpenTo(objection.member())
        || (sender == objection.member() && !holdsWaitingBlockOf(sender))) {
      return;
    }
    var statement = Objection.statement(term, domain());
    if (context
        .committee()
        .scheme()
        .isSignedBy(objection.member(), statement, objection.signature())) {
      standing = objection;
    } else {
      context.peers().blame(sender, "a forged objection");
    }
  }

  /** Whether to give up the term now. It says so once. */
  boolean uphold() {
    if (standing == null || isUpheld || context.microsSince(termStartMicros) < TERM_MICROS_MIN) {
      return false;
    }
    isUpheld = true;
    if (!isSpent(standing.member())) {
      spentTerms[standing.member()] = term;
    }
    context.peers().sendToAll(standing);
    LOG.log(
        Level.INFO,
        "voting to skip term %d: validator %d says that validator %d leaves it out"
            .formatted(term, standing.member(), context.terms().leaderOfTerm(term)));
    return true;
  }

  boolean isUpheld() {
    return isUpheld;
  }

  private boolean holdsWaitingBlockOf(int lane) {
    return !order.blocks().after(lane, order.chain().tip().sequences().of(lane)).isEmpty();
  }

  private boolean isOpenTo(int member) {
    return standing == null && member < spentTerms.length && (!isSpent(member) || isLate());
  }

  private boolean isLate() {
    return context.microsSince(termStartMicros) > LATE_MICROS;
  }

  private boolean isSpent(int member) {
    return term - spentTerms[member] < context.terms().roundTerms();
  }

  private Domain domain() {
    return context.committee().domain();
  }
}
