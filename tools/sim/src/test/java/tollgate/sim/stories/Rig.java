package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.host.fake.World;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Window;
import tollgate.sim.world.Cluster;
import tollgate.sim.world.Machine;
import tollgate.sim.world.Member;
import tollgate.validator.Settings;
import tollgate.validator.Trail;
import tollgate.validator.Validator;
import tollgate.validator.answer.Answer;
import tollgate.validator.door.Admission;
import tollgate.validator.history.Retention;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** A small network for scripted stories, with a client that sends payments. */
final class Rig {
  static final int USERS = 1000;
  static final Settings SETTINGS = Settings.STANDARD.withSnapshotIntervalMs(4_000);

  /** For sources that have lost their old cuts, unless an archive holds them. */
  static final Settings FORGETFUL = forgetful(SETTINGS);

  private static final Genesis GENESIS = genesisOf(2 * USERS);

  final Cluster cluster;
  final World world;
  final Committee committee;
  final Deployments deployments = new Deployments();

  /** Every receipt that {@link #payFor} was given. */
  final List<CertifiedReceipt> saved = new ArrayList<>();

  int admittedCount;
  private boolean hasLeaps = true;

  Rig(long seed) {
    this(seed, 4, SETTINGS);
  }

  Rig(long seed, int size, Settings settings) {
    this(seed, size, settings, GENESIS);
  }

  Rig(long seed, int size, Settings settings, Genesis genesis) {
    this(new Cluster(seed, size, false, genesis, settings));
  }

  /** With the round trips of four regions. */
  static Rig worldwide(long seed, int size) {
    return worldwide(seed, size, SETTINGS);
  }

  static Rig worldwide(long seed, int size, Settings settings) {
    return new Rig(new Cluster(seed, size, true, GENESIS, settings));
  }

  private Rig(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    committee = cluster.committee();
    members().forEach(this::awaitReady);
  }

  /** How validators come to lack their old cuts. */
  enum Loss {
    /** By a setting that only tests have. They keep those that an archive holds. */
    FORGETTING,
    /** As real ones do: on disks that are nearly short, or else together with their receipts. */
    AS_USUAL;

    /** For stories of holds, which a nearly short disk would end. */
    Settings unlessHeld(Settings settings) {
      return this == FORGETTING
          ? forgetful(settings)
          : settings.withRetention(new Retention(20_000, 64 << 10));
    }

    Rig rig(long seed) {
      if (this == FORGETTING) {
        return new Rig(seed, 4, FORGETFUL);
      }
      Rig rig = new Rig(seed);
      for (Member member : rig.cluster.members()) {
        // The reserve is then at its most, and the mark at 2 GiB.
        member.disk().setBallastBytes(4L << 30);
        member.disk().setCapacityBytes((6L << 30) + (200 << 20));
      }
      return rig;
    }
  }

  static Settings forgetful(Settings settings) {
    return settings.withRetention(settings.retention().withoutCuts());
  }

  static Genesis genesisOf(int purses) {
    return Genesis.of(new DevelopmentPurses(purses).balances());
  }

  /** They are off in stories of snapshots, which a leap would make needless. */
  Rig withLeaps(boolean leaps) {
    hasLeaps = leaps;
    if (!leaps) {
      cluster.members().forEach(Member::forgoLeaps);
    }
    return this;
  }

  /** Asserts that a member has fetched so many snapshots, or with leaps, has leapt for the last. */
  void assertFetched(int member, long snapshots) {
    assertThat(count(member, Count.SNAPSHOTS_FETCHED)).isEqualTo(snapshots - (hasLeaps ? 1 : 0));
    assertThat(count(member, Count.LEAPS) > 0).as("it has leapt").isEqualTo(hasLeaps);
  }

  IntStream members() {
    return IntStream.range(0, committee.size());
  }

  Member member(int index) {
    return cluster.member(index);
  }

  Validator at(int member) {
    return member(member).validator();
  }

  int leader() {
    return Objects.requireNonNull(at(0).status().consensus()).leader();
  }

  long count(int member, Count what) {
    return member(member).count(what);
  }

  void start(int member) {
    member(member).restart();
  }

  void kill(int member) {
    member(member).kill();
  }

  void wipe(int member) {
    member(member).wipe();
    start(member);
  }

  /** Changes what a member says to its peers, consensus apart. Returning null drops it. */
  void lie(int member, UnaryOperator<Message> change) {
    member(member)
        .corrupt(
            (_, frame) ->
                frame[0] < Message.FIRST_KIND
                    ? List.of(frame)
                    : Stream.ofNullable(change.apply(Decoder.whole(frame, Message::decode)))
                        .map(Message::toFrame)
                        .toList());
  }

  /** Changes the height of the live snapshot that a member offers, whenever it has one. */
  void offerLive(int member, LongUnaryOperator change) {
    lie(
        member,
        said ->
            said instanceof Message.Offers it && it.liveHeight() > 0
                ? new Message.Offers(it.heights(), change.applyAsLong(it.liveHeight()), false)
                : said);
  }

  void await(String what, BooleanSupplier condition) {
    cluster.await(what, condition);
  }

  void awaitReady(int member) {
    await("validator " + member + " is ready", member(member)::isReady);
  }

  <T> T result(Consumer<Consumer<T>> call) {
    return cluster.result(call);
  }

  <T> T given(Consumer<Consumer<Answer<T>>> call) {
    return cluster.given(call);
  }

  Window window(long lifetimeMs) {
    return Window.starting(world.nowMicros() / 1000, lifetimeMs);
  }

  Deployment payment() {
    int user = world.random().nextInt(USERS);
    return deployments.pay(user, Deployments.address((user + 1) % USERS), 5, window(30_000));
  }

  Admission submit(int member, Deployment deployment) {
    return result(answer -> at(member).submit(0, deployment.toBytes(), answer));
  }

  CertifiedReceipt receipt(int member, Hash id) {
    CertifiedReceipt proof = result(answer -> at(member).receipts().await(id, answer));
    assertThat(proof.isValid(committee)).isTrue();
    assertThat(proof.receipt().id()).isEqualTo(id);
    return proof;
  }

  CertifiedReceipt deploy(int member, Deployment deployment) {
    assertThat(submit(member, deployment)).isInstanceOf(Admission.Admitted.class);
    return receipt(member, deployment.id());
  }

  /** Sends twenty payments a second to members that are up and ready. */
  void payFor(int seconds) {
    for (int i = 0; i < 20 * seconds; i++) {
      pay();
      world.runFor(SECOND / 20);
    }
  }

  /** Sends one of them. */
  void pay() {
    Deployment payment = payment();
    pay(payment, cluster.anyOf(cluster.members()));
  }

  void payAt(int member) {
    pay(payment(), member(member));
  }

  private void pay(Deployment payment, Member door) {
    door.call(
        validator ->
            validator.submit(
                0,
                payment.toBytes(),
                admission -> {
                  if (admission instanceof Admission.Admitted) {
                    admittedCount++;
                    validator.receipts().await(payment.id(), saved::add);
                  }
                }));
  }

  /** Asserts that a member proves every receipt that any client was given. */
  void assertHasAllSaved(int member) {
    awaitReady(member);
    assertHasAllSaved(member(member));
  }

  void assertHasAllSaved(Machine ready) {
    world.runFor(SECOND);
    assertThat(saved).isNotEmpty();
    for (CertifiedReceipt known : List.copyOf(saved)) {
      Trail trail =
          given(answer -> ready.validator().receipts().find(known.receipt().id(), answer));
      assertThat(trail.receipts()).hasSize(1);
      assertThat(trail.receipts().getFirst().receipt()).isEqualTo(known.receipt());
      assertThat(trail.receipts().getFirst().isValid(committee)).isTrue();
    }
  }

  List<String> files(int member, String prefix) {
    return member(member).disk().names().stream().filter(name -> name.startsWith(prefix)).toList();
  }
}
