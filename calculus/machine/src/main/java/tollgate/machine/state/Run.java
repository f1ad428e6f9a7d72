package tollgate.machine.state;

import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.machine.value.Stack;

/**
 * All that follows from accepting a deployment, or from one of its timers, until no task is left.
 * It is the only term that changes, and is stored only if it outlasts a cut.
 */
public final class Run implements Term {
  /** Its claim on the scheduler. It passes through these in order, and may skip some. */
  public enum Standing {
    /** It has yet to get a whole slice. Every later timer waits for it. */
    PROMPT,
    /** Others' work has held it up for a slice. It takes turns, until a later timer falls due. */
    WAITING,
    /** A later timer is due, so it is prompt again, and no longer waits for long calls. */
    URGENT,
    /** It was held up for another slice. It keeps only its place in authors' queues. */
    HELD_UP,
    /** It needs more than a whole slice. */
    LONG;

    public boolean isPrompt() {
      return this == PROMPT || this == URGENT;
    }
  }

  /** How far the search for its garbage has come. */
  public enum Stage {
    OPEN,
    MARKING,
    MARKED,
    SWEPT
  }

  private final long serial;
  private final Hash deployment;
  private final long height;
  private final long timeMs;
  private final SortedSet<Long> retiring = new TreeSet<>();
  private Hash payer;
  private long rank;
  private @Nullable Account account;
  private long namesMade;
  private Standing standing = Standing.PROMPT;
  private Stage stage = Stage.OPEN;
  private long turn;
  private long usedTicks;
  private long waitedTicks;
  private long lackingUnits;
  private long creditUnits;
  private Bar bar = Bar.NONE;
  private boolean hasWaitedForRoom;
  private boolean servesOthers;
  private boolean isIsolated;
  private int slices = 1;
  private long nextAuthor;
  private long nextActivations;

  // The state keeps these up.
  long tasks;
  boolean isStored;

  /** Null while only its record has it. See {@link Storage#depositOf}. */
  @Nullable Stack deposit = Stack.EMPTY;

  /** The tokens of the deposit in its record. */
  long storedDepositTokens;

  private Run(long serial, Hash deployment, long height, long timeMs, Hash payer, long rank) {
    this.serial = serial;
    this.deployment = deployment;
    this.height = height;
    this.timeMs = timeMs;
    this.payer = payer;
    this.rank = rank;
  }

  public static Run ofDeployment(
      long serial, Hash id, long height, long timeMs, Account account, Hash party) {
    Run run = new Run(serial, id, height, timeMs, party, rankOfTimer(timeMs) + 1);
    run.account = account;
    return run;
  }

  /** A timer's run has no account, and takes its share of work from its author's signer. */
  public static Run ofTimer(
      long serial, Hash cause, long height, long timeMs, Hash signer, long dueMs) {
    return new Run(serial, cause, height, timeMs, signer, rankOfTimer(dueMs));
  }

  /** A timer ranks just before the deployments that are accepted at its time. */
  public static long rankOfTimer(long dueMs) {
    return 2 * dueMs;
  }

  public static long timeOf(long rank) {
    return rank / 2;
  }

  static Run read(Decoder in, boolean isOfRules3) {
    long serial = in.nat();
    Hash deployment = in.hash();
    long height = in.nat();
    long timeMs = in.nat();
    Run run;
    if (in.bool()) {
      Account account = Account.read(in);
      run = ofDeployment(serial, deployment, height, timeMs, account, account.payer());
    } else {
      Hash signer = isOfRules3 ? deployment : in.hash();
      run = ofTimer(serial, deployment, height, timeMs, signer, isOfRules3 ? timeMs : in.nat());
    }
    run.namesMade = in.nat();
    run.retiring.addAll(in.list(in.remaining(), Decoder::nat));
    run.standing = isOfRules3 ? Standing.HELD_UP : in.tag(Standing.values());
    if (!isOfRules3) {
      run.stage = in.tag(Stage.values());
      run.turn = in.nat();
      run.usedTicks = in.nat();
      run.waitedTicks = in.nat();
      run.tasks = in.nat();
      run.lackingUnits = in.nat();
      run.creditUnits = in.nat();
    }
    if (!isOfRules3 && in.remaining() > 0) {
      run.bar = in.tag(Bar.values());
      run.hasWaitedForRoom = in.bool();
      run.servesOthers = in.bool();
      run.goOnIn(in.nat(), in.nat());
      run.payer = in.remaining() >= Hash.BYTES ? in.hash() : run.payer;
      run.isIsolated = in.remaining() > 0 && in.bool();
      run.slices = in.remaining() > 0 ? in.u8() : 1;
    }
    return run;
  }

  void write(Encoder out) {
    out.nat(serial).hash(deployment).nat(height).nat(timeMs).bool(account != null);
    if (account != null) {
      account.write(out);
    } else {
      out.hash(payer).nat(timeOf(rank));
    }
    out.nat(namesMade).list(retiring, (author, next) -> next.nat(author));
    out.tag(standing).tag(stage).nat(turn).nat(usedTicks).nat(waitedTicks).nat(tasks);
    out.nat(lackingUnits).nat(creditUnits);
    boolean isMarked = isIsolated || slices > 1;
    boolean isAnothers = account != null && !account.payer().equals(payer);
    if (bar != Bar.NONE
        || hasWaitedForRoom
        || servesOthers
        || nextActivations > 0
        || isAnothers
        || isMarked) {
      out.tag(bar).bool(hasWaitedForRoom).bool(servesOthers).nat(nextAuthor).nat(nextActivations);
    }
    if (isAnothers) {
      out.hash(payer);
    }
    if (isMarked) {
      out.bool(isIsolated).u8(slices);
    }
  }

  /** How many it gets before it is long. */
  public int slices() {
    return slices;
  }

  public void setSlices(int count) {
    slices = count;
  }

  /** Whether it is known to meet no other, so that nothing waits for it. Rules 8 mark none. */
  public boolean isIsolated() {
    return isIsolated;
  }

  /** Before it is added to the state. */
  public void isolate() {
    isIsolated = true;
  }

  @Override
  public long serial() {
    return serial;
  }

  /** It counts with its tasks. */
  @Override
  public long units() {
    return 0;
  }

  public Hash deployment() {
    return deployment;
  }

  public long height() {
    return height;
  }

  public long timeMs() {
    return timeMs;
  }

  /** What its fresh names derive from. */
  public Hash origin() {
    return account != null ? deployment : new Encoder().nat(serial).hash(deployment).digest();
  }

  /** The fate of the deployment's tokens as of the last cut. */
  public @Nullable Account account() {
    return account;
  }

  public void setAccount(Account account) {
    this.account = account;
  }

  public long namesMade() {
    return namesMade;
  }

  public void addNames(long count) {
    namesMade += count;
  }

  /**
   * The serials of the retired authors whose names are to be cleared when this run ends, each with
   * the {@link Task.Turn} in which its code ran.
   */
  public SortedSet<Long> retiring() {
    return retiring;
  }

  /** Whose share of the work it takes. */
  public Hash payer() {
    return payer;
  }

  /** Its place among calls and deadlines: by when it was accepted, or was due. */
  public long rank() {
    return rank;
  }

  public Standing standing() {
    return standing;
  }

  /** When it is served next, in the virtual time of the slow runs, or of those short of room. */
  public long turn() {
    return turn;
  }

  /** Makes it like the run of a signer's timer that was due when it began. */
  void handOver(Hash signer) {
    account = null;
    payer = signer;
    rank = rankOfTimer(timeMs);
  }

  void moveTo(Standing newStanding, long newTurn) {
    waitedTicks = newStanding == standing ? waitedTicks : 0;
    standing = newStanding;
    turn = newTurn;
  }

  /** The room that it waits to be lent. */
  public long lackingUnits() {
    return lackingUnits;
  }

  public boolean isShortOfRoom() {
    return lackingUnits > 0;
  }

  void setLacking(long units, long newTurn) {
    lackingUnits = units;
    turn = newTurn;
  }

  public boolean hasWaitedForRoom() {
    return hasWaitedForRoom;
  }

  public void noteWaitedForRoom() {
    hasWaitedForRoom = true;
  }

  /** The room that it was lent, and has yet to use. */
  public long creditUnits() {
    return creditUnits;
  }

  public void addCredit(long units) {
    creditUnits += units;
  }

  /** Its own work, until it is long. */
  public long usedTicks() {
    return usedTicks;
  }

  public void addUsedTicks(long ticks) {
    usedTicks += ticks;
  }

  /** The work of others that it had to wait for, while it is prompt. */
  public long waitedTicks() {
    return waitedTicks;
  }

  public void addWaitedTicks(long ticks) {
    waitedTicks += ticks;
  }

  /** Why a root is to fault at once. */
  public enum Bar {
    NONE,
    /** Its program's meaning rests on its source. */
    SOURCE,
    /** It is only to pay for a trial that it has failed. */
    TRIAL
  }

  public Bar bar() {
    return bar;
  }

  public void bar(Bar why) {
    bar = why;
  }

  /** Whether its deployment's own code has taken up another's call in it. */
  public boolean servesOthers() {
    return servesOthers;
  }

  public void noteServesOthers() {
    servesOthers = true;
  }

  /** Has so many activations of its call in an author's code come before its other tasks. */
  public void goOnIn(long author, long activations) {
    nextAuthor = activations > 0 ? author : Task.NO_AUTHOR;
    nextActivations = activations;
  }

  /** That author, or else {@link Task#NO_AUTHOR}. */
  public long nextAuthor() {
    return nextAuthor;
  }

  public void noteActivation(long author) {
    goOnIn(author, author == nextAuthor ? nextActivations - 1 : 0);
  }

  public Stage stage() {
    return stage;
  }

  public void setStage(Stage stage) {
    this.stage = stage;
  }

  public boolean hasTasks() {
    return tasks > 0;
  }

  public long tasks() {
    return tasks;
  }
}
