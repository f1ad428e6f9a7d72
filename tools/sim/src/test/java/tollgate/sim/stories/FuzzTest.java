package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.consensus.Block;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Hop;
import tollgate.consensus.Tuning;
import tollgate.crypto.FakeSignatures;
import tollgate.host.fake.Mangler;
import tollgate.load.workload.Example;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Verdict;
import tollgate.sim.faults.Liar;
import tollgate.sim.faults.Lie;
import tollgate.sim.world.Cluster;
import tollgate.validator.execution.Payload;
import tollgate.validator.execution.Verdicts;
import tollgate.validator.metrics.Count;
import tollgate.validator.peers.Message;

/**
 * Mangled bytes, at every decoder that a peer reaches. Any exception that escapes an honest
 * validator ends the run. {@code -Dseeds=N} runs more.
 */
class FuzzTest {
  private static final int LIAR = 3;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void edgeValuesHaltNoOneWhetherReadyOrComingBack(long seed) {
    Tuning tuning = new Tuning(16, 3, 50_000, 20_000, seed % 2 == 0 ? 12 : 4);
    Rig rig = new Rig(seed, 10, Rig.SETTINGS.withTuning(tuning));
    List.of(0, LIAR).forEach(liar -> Liar.turn(rig.cluster, rig.member(liar), Lie.EDGE_VALUES));
    rig.payFor(9);
    rig.wipe(1);
    rig.payFor(5);
    rig.assertHasAllSaved(1);
  }

  /** Consensus ignores a sender of nonsense for a while, so only what decodes is sent to it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void mangledFramesOfEveryKindHaltNoOne(long seed) {
    Rig rig = new Rig(seed);
    Map<Byte, byte[]> samples = new TreeMap<>();
    rig.cluster
        .conditions()
        .add(
            (from, _, frame) -> {
              if (from != LIAR && frame.length < 50_000) {
                samples.put(frame[0], frame);
              }
              return 0;
            });
    rig.payFor(9);
    rig.wipe(1);
    rig.assertHasAllSaved(1);
    rig.member(LIAR).corrupt((_, frame) -> List.of(frame));
    Mangler mangler = new Mangler(rig.world.random());
    for (int round = 0; round < 400; round++) {
      for (byte[] sample : List.copyOf(samples.values())) {
        byte[] frame = mangler.mangle(sample);
        if (frame.length == 0 || frame[0] >= Message.FIRST_KIND || decodes(frame)) {
          rig.member(round % LIAR).call(validator -> validator.onFrame(LIAR, frame));
        }
      }
      rig.world.runFor(SECOND / 10);
    }
    assertThat(samples).hasSizeGreaterThan(10);
    rig.deploy(0, rig.payment());
  }

  /** Signed again where it can be, so that mangled programs and intents reach the ledger. */
  @ParameterizedTest
  @MethodSource("seeds")
  void mangledPayloadsInFinalBlocksHaltNoOne(long seed) {
    Rig rig = new Rig(seed);
    rig.kill(LIAR);
    Mangler mangler = new Mangler(rig.world.random());
    Verdicts verdicts = new Verdicts(Cluster.DOMAIN);
    // A lane is held back for an invalid entry, so the ledger gets those that pass the checks.
    List<byte[]> valid =
        Stream.generate(() -> entry(rig, mangler))
            .limit(5_000)
            .filter(entry -> verdicts.check(entry) instanceof Verdict.Valid)
            .limit(200)
            .toList();
    propose(rig, 1, Payload.of(valid));
    rig.world.runFor(SECOND);
    assertThat(rig.at(0).status().checkpoint().receiptCount()).isGreaterThan(20);
    for (int sequence = 2; sequence < 200; sequence++) {
      propose(rig, sequence, mangler.mangle(Payload.of(valid.subList(0, 2))));
    }
    rig.deploy(0, rig.payment());
  }

  /** A server is dropped at its first lie, so here they all lie, and the victim starts again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void mangledSnapshotsAndHistoryHaltNoOneAndAreNeverBelieved(long seed) {
    Rig rig = new Rig(seed, 4, Rig.SETTINGS);
    rig.payFor(13);
    Mangler mangler = new Mangler(rig.world.random());
    UnaryOperator<Bytes> mangle =
        bytes ->
            rig.world.random().nextBoolean() ? bytes : Bytes.wrap(mangler.mangle(bytes.array()));
    for (int server = 1; server < 4; server++) {
      rig.lie(
          server,
          said ->
              switch (said) {
                case Message.Piece it ->
                    new Message.Piece(it.height(), it.piece(), mangle.apply(it.bytes()));
                case Message.HistorySlice it -> {
                  Bytes bytes = mangle.apply(it.bytes());
                  yield new Message.HistorySlice(it.top(), it.offset(), bytes.length(), bytes);
                }
                default -> said;
              });
    }
    while (rig.member(0).countEver(Count.BAD_SERVERS) < 100) {
      rig.wipe(0);
      rig.world.runFor(4 * SECOND);
    }
    List.of(1, 2, 3).forEach(server -> rig.lie(server, said -> said));
    rig.start(0);
    rig.assertHasAllSaved(0);
  }

  private static void propose(Rig rig, long sequence, byte[] payload) {
    Block block = Block.sign(LIAR, sequence, payload, Cluster.DOMAIN, FakeSignatures.signer(LIAR));
    byte[] frame = new Blocks(Hop.LAST, List.of(block)).toFrame();
    rig.members()
        .limit(LIAR)
        .forEach(peer -> rig.cluster.links().networkOf(LIAR).send(peer, frame));
  }

  private static byte[] entry(Rig rig, Mangler mangler) {
    int user = rig.world.random().nextInt(Rig.USERS);
    if (rig.world.random().nextBoolean()) {
      byte[] sound = rig.cluster.anyOf(List.of(Example.values())).program().bytes();
      Bytes program = Bytes.wrap(mangler.mangle(sound));
      return program.length() == 0
          ? new byte[0]
          : rig.deployments.run(program, user, rig.window(30_000)).toBytes();
    }
    Deployment payment =
        rig.deployments.pay(user, Deployments.address(0), mangler.around(5), rig.window(30_000));
    byte[] bytes = mangler.mangle(payment.toBytes());
    var key = DevelopmentPurses.key(user);
    return Deployment.read(bytes) instanceof Verdict.Valid<Deployment>(var read)
            && read.intent().signers().contains(key.publicKey())
        ? read.allowingFaults().fundedBy(key).toBytes()
        : bytes;
  }

  private static boolean decodes(byte[] frame) {
    try {
      tollgate.consensus.Message.fromFrame(frame);
      return true;
    } catch (MalformedException refused) {
      return false;
    }
  }
}
