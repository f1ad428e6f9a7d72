package tollgate.client;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.client.http.Clock;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.kernel.ProgramCodec;
import tollgate.protocol.Deployment;
import tollgate.schema.Cuts;

/** What all of one client's deliveries share. Only the loop touches it. */
final class Dispatch {
  private static final int PROGRAMS_MAX = 1024;

  /**
   * When the network is slow for everyone, copies make it slower. So only prompt receipts pay for
   * them, at a rate that still covers a third of the validators sitting on what they admit.
   */
  private static final int RECEIPTS_PER_HEDGE = 2;

  private static final int SAVED_HEDGES_MAX = 200;

  /** A submission or a read that is under way. */
  interface Job {
    void start();

    void giveUp();
  }

  /** How long a region's validators take to admit a deployment, and to send its receipt. */
  record Waits(UsualWait admission, UsualWait receipt) {}

  private final Roster roster;
  private final Present present;
  private final Absence absence = new Absence(this);
  private final Domain domain;
  private final Options options;
  private final Threads threads;
  private final SequencedSet<Hash> recentPrograms = new LinkedHashSet<>();
  private final Recent<Hash, Boolean> publishers = new Recent<>(PROGRAMS_MAX);
  private final Set<Job> open = ConcurrentHashMap.newKeySet();
  private final Map<String, Waits> waitsByRegion = new HashMap<>();
  private final Map<String, Attempt> newestServedByRegion = new HashMap<>();
  private final RetryBudget retries;
  private final int firstFollower = ThreadLocalRandom.current().nextInt();
  private boolean isClosed;
  private int hedgeCredit = SAVED_HEDGES_MAX * RECEIPTS_PER_HEDGE;

  Dispatch(Roster roster, Domain domain, Options options, Threads threads) {
    this.roster = roster;
    this.domain = domain;
    this.options = options.onlyFollowers() ? options.withOnly(roster.followers()) : options;
    this.threads = threads;
    this.retries = new RetryBudget(this::after);
    this.present = new Present(this);
  }

  Roster roster() {
    return roster;
  }

  Absence absence() {
    return absence;
  }

  Present present() {
    return present;
  }

  Future<?> after(long delayMs, Runnable task) {
    return clock().schedule(threads.loop(), task, delayMs, TimeUnit.MILLISECONDS);
  }

  /** Any thread may start a read. */
  <T> CompletableFuture<T> read(
      List<Integer> preference,
      long waitMs,
      Function<ValidatorApi, CompletableFuture<T>> question,
      Tally<T> tally) {
    List<PublicKey> drawn = tally.witnesses().drawn();
    Itinerary itinerary = itinerary(drawn.isEmpty() ? preference : indexesOf(drawn));
    Inquiry<T> inquiry = new Inquiry<>(this, itinerary, waitMs, question, tally);
    open(inquiry);
    return inquiry.result();
  }

  /** At least one. Any thread may ask. */
  CompletableFuture<Cuts> cuts(long fromHeight, int limit) {
    return read(
        withFollowers(List.of()),
        0,
        validator ->
            validator
                .cuts(fromHeight, limit)
                .thenApply(it -> validator.believe(it, !it.receipts().isEmpty())),
        Agreement.ofCuts());
  }

  /** What must come before validators are counted as witnesses. Any thread may ask. */
  CompletableFuture<?> onceCommitteeIsKnown(boolean isAboutThePresent) {
    return isAboutThePresent && options.only().isEmpty()
        ? CompletableFuture.completedFuture(present)
            .thenComposeAsync(Present::recent, threads.loop())
        : CompletableFuture.completedFuture(true);
  }

  RetryBudget retries() {
    return retries;
  }

  /** By region, since one of 300 validators is used too seldom to learn from. */
  Waits waitsAt(Peer peer) {
    return waitsByRegion.computeIfAbsent(
        peer.region(), _ -> new Waits(new UsualWait(), new UsualWait()));
  }

  Options options() {
    return options;
  }

  Clock clock() {
    return threads.clock();
  }

  Threads threads() {
    return threads;
  }

  Domain domain() {
    return domain;
  }

  Itinerary itinerary(List<Integer> preference) {
    return new Itinerary(roster.peers(), preference, options.only());
  }

  /** A preference for what proves itself: the caller's, and then the followers from any one on. */
  List<Integer> withFollowers(List<Integer> preference) {
    List<Integer> followers = new ArrayList<>(roster.followers());
    Collections.rotate(followers, firstFollower);
    return followers.isEmpty()
        ? preference
        : Stream.concat(preference.stream(), followers.stream()).toList();
  }

  /** How many validators the options let it use. */
  int usableCount() {
    return options.only().isEmpty() ? roster.peers().size() : Set.copyOf(options.only()).size();
  }

  /** As many as include an honest one, or all that the options let it use. */
  int witnessesAtHand() {
    return options.onlyFollowers() ? 1 : Math.min(roster.witnessesMin(), usableCount());
  }

  /** A fresh one, for one read. */
  Witnesses sample() {
    return new Sample(this::witnessesAtHand, this::draw);
  }

  /** Those that the options let it use. */
  Stream<Peer> witnesses() {
    return roster.peers().stream()
        .filter(
            it -> options.only().isEmpty() ? it.hasSeat() : options.only().contains(it.index()));
  }

  private List<PublicKey> draw() {
    List<PublicKey> members =
        witnesses().map(Peer::identity).distinct().collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(members, new SecureRandom());
    return members;
  }

  private List<Integer> indexesOf(List<PublicKey> members) {
    Map<PublicKey, List<Peer>> addresses =
        roster.peers().stream().collect(Collectors.groupingBy(Peer::identity));
    return members.stream()
        .flatMap(it -> addresses.getOrDefault(it, List.of()).stream())
        .map(Peer::index)
        .toList();
  }

  /** Whether its answer to a read bears out another's. */
  boolean isWitness(Peer peer) {
    return peer.hasSeat() || !options.only().isEmpty();
  }

  /** Any thread may start a job. One that meets the client's closing ends at once. */
  void open(Job job) {
    try {
      threads.loop().execute(() -> begin(job));
    } catch (RejectedExecutionException _) {
      job.giveUp();
    }
  }

  private void begin(Job job) {
    if (isClosed) {
      job.giveUp();
    } else {
      open.add(job);
      job.start();
    }
  }

  void onClosed(Job job) {
    open.remove(job);
  }

  void onPromptReceipt() {
    hedgeCredit = Math.min(hedgeCredit + 1, SAVED_HEDGES_MAX * RECEIPTS_PER_HEDGE);
  }

  void onServed(Attempt attempt) {
    if (!hasServedSince(attempt)) {
      newestServedByRegion.put(attempt.peer().region(), attempt);
    }
  }

  /** Whether an attempt's region has answered a later one, and so is not cut off. */
  boolean hasServedSince(Attempt attempt) {
    Attempt newest = newestServedByRegion.get(attempt.peer().region());
    return newest != null && newest.sentNanos() - attempt.sentNanos() > 0;
  }

  /** A copy that another region answered first shows a fault of one region, and no overload. */
  void refundHedge() {
    hedgeCredit = Math.min(hedgeCredit + RECEIPTS_PER_HEDGE, SAVED_HEDGES_MAX * RECEIPTS_PER_HEDGE);
  }

  /** A network that turns deployments away has no room for copies of those that it took. */
  void onBusy() {
    hedgeCredit = Math.max(0, hedgeCredit - RECEIPTS_PER_HEDGE);
  }

  void giveUpAll() {
    isClosed = true;
    List.copyOf(open).forEach(Job::giveUp);
  }

  boolean tryHedge() {
    boolean affordable = hedgeCredit >= RECEIPTS_PER_HEDGE;
    hedgeCredit -= affordable ? RECEIPTS_PER_HEDGE : 0;
    return affordable;
  }

  /** Whether the ledger probably has the program, so that its hash will do. */
  boolean isRecent(Hash program) {
    return recentPrograms.contains(program);
  }

  /** Whether its program is attached, and makes a name that others may call. */
  boolean publishes(Deployment deployment) {
    Optional<Bytes> program = deployment.programBytes();
    return program.isPresent()
        && publishers.getOrAdd(deployment.programHash(), () -> publishes(program.get()));
  }

  private static boolean publishes(Bytes program) {
    try {
      return !ProgramCodec.decode(program.array()).header().publications().isEmpty();
    } catch (MalformedException _) {
      return false;
    }
  }

  void onProgramRun(Hash program) {
    recentPrograms.addLast(program);
    if (recentPrograms.size() > PROGRAMS_MAX) {
      recentPrograms.removeFirst();
    }
  }
}
