package tollgate.validator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.FakeSignatures;
import tollgate.host.Host;
import tollgate.host.Network;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Deployment;
import tollgate.protocol.Genesis;
import tollgate.protocol.Window;
import tollgate.validator.answer.Answer;
import tollgate.validator.door.Admission;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/** Whole validators on the fakes. It fails as soon as two of them certify different results. */
final class Cluster {
  static final long SECOND = 1_000_000;
  static final int USERS = 1000;
  static final Genesis GENESIS = Genesis.forDevelopment(2 * USERS);
  static final Settings SETTINGS = Settings.STANDARD.withSnapshotIntervalMs(4_000);

  final World world;
  final Committee committee;
  final FakeLinks links;
  final MemoryDisk[] disks;
  final FakeLoop[] loops;
  final Deployments deployments = new Deployments();

  /** Every receipt that {@link #payFor} was given. */
  final List<CertifiedReceipt> saved = new ArrayList<>();

  /** Changes what a member says to its peers, consensus apart. Returning null drops it. */
  final Map<Integer, UnaryOperator<Message>> lies = new HashMap<>();

  private final Settings settings;
  private final Validator[] validators;
  private final Map<Long, Hash> checkpoints = new HashMap<>();

  Cluster(long seed) {
    this(seed, 4, SETTINGS);
  }

  Cluster(long seed, int size, Settings settings) {
    this.settings = settings;
    world = new World(seed);
    committee = FakeSignatures.committee(Deployments.DOMAIN, size, List.of("east", "west"));
    links = new FakeLinks(world, size);
    disks = new MemoryDisk[size];
    loops = new FakeLoop[size];
    validators = new Validator[size];
    for (int member = 0; member < size; member++) {
      disks[member] = new MemoryDisk();
      Validator.format(disks[member]);
      start(member);
    }
    members().forEach(this::awaitReady);
  }

  IntStream members() {
    return IntStream.range(0, validators.length);
  }

  Validator at(int member) {
    return validators[member];
  }

  long count(int member, Count what) {
    return at(member).metrics().of(what);
  }

  void start(int member) {
    start(member, GENESIS);
  }

  void start(int member, Genesis genesis) {
    FakeLoop loop = new FakeLoop(world);
    Host host = new Host(loop, networkOf(member), disks[member], world.random().split());
    Validator validator =
        new Validator(host, committee, FakeSignatures.signer(member), genesis, settings);
    validator.subscribe(
        cut -> {
          Hash hash = cut.record().checkpoint().hash();
          assertThat(checkpoints.computeIfAbsent(cut.record().height(), _ -> hash)).isEqualTo(hash);
        });
    loops[member] = loop;
    validators[member] = validator;
    links.attach(member, loop, validator);
    loop.after(0, validator::start);
  }

  void kill(int member) {
    loops[member].kill();
  }

  void restartWith(int member, MemoryDisk disk) {
    kill(member);
    disks[member] = disk;
    start(member);
  }

  void await(String what, BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 60 * SECOND)).as(what).isTrue();
  }

  void awaitReady(int member) {
    await("validator " + member + " is ready", () -> at(member).isReady());
  }

  /** Runs until a callback has been called, and returns what it was given. */
  <T> T result(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    await("an answer", () -> !results.isEmpty());
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  <T> T given(Consumer<Consumer<Answer<T>>> call) {
    Answer<T> answer = result(call);
    assertThat(answer).isInstanceOf(Answer.Given.class);
    return ((Answer.Given<T>) answer).value();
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
      int member = world.random().nextInt(validators.length);
      Validator validator = at(member);
      Deployment payment = payment();
      loops[member].run(
          () ->
              validator.submit(
                  0,
                  payment.toBytes(),
                  admission -> {
                    if (admission instanceof Admission.Admitted) {
                      validator.receipts().await(payment.id(), saved::add);
                    }
                  }));
      world.runFor(SECOND / 20);
    }
  }

  /** Asserts that a member proves every receipt that any client was given. */
  void assertHasAllSaved(int member) {
    awaitReady(member);
    world.runFor(SECOND);
    assertThat(saved).isNotEmpty();
    for (CertifiedReceipt known : List.copyOf(saved)) {
      Trail trail = given(answer -> at(member).receipts().find(known.receipt().id(), answer));
      assertThat(trail.receipts()).hasSize(1);
      assertThat(trail.receipts().getFirst().receipt()).isEqualTo(known.receipt());
      assertThat(trail.receipts().getFirst().isValid(committee)).isTrue();
    }
  }

  List<String> files(int member, String prefix) {
    return disks[member].names().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private Network networkOf(int member) {
    Network honest = links.networkOf(member);
    return new Network() {
      @Override
      public void send(int peer, byte[] frame) {
        if (frame[0] < Message.FIRST_KIND || !lies.containsKey(member)) {
          honest.send(peer, frame);
          return;
        }
        Message told = lies.get(member).apply(Decoder.whole(frame, Message::decode));
        if (told != null) {
          honest.send(peer, told.toFrame());
        }
      }

      @Override
      public boolean isLinked(int peer) {
        return honest.isLinked(peer);
      }
    };
  }
}
