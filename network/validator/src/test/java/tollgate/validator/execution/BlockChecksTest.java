package tollgate.validator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.consensus.Block;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.SigningKey;
import tollgate.host.Host;
import tollgate.host.Network;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.MemoryDisk;
import tollgate.host.fake.World;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.validator.metrics.Count;
import tollgate.validator.metrics.Metrics;

/** We are validator 0. A forged entry that passes shows that its signature was not verified. */
class BlockChecksTest {
  private static final Domain DOMAIN = new Domain(Hash.ZERO, 0);
  private static final SigningKey KEY = new SigningKey(new byte[32]);
  private static final long MOMENT_MICROS = 100_000;

  private final World world = new World(1);
  private final Metrics metrics = new Metrics();
  private final List<Hash> endorsedByUs = new ArrayList<>();
  private long nonce;

  @ParameterizedTest
  @CsvSource({"4, 2", "6, 4", "7, 3", "8, 4", "9, 5", "12, 6", "16, 6", "32, 12"})
  void signaturesAreTakenOnTrustOnlyFromMoreThanCanLie(int size, int needed) {
    BlockChecks checks = busyChecks(size);
    Block doubted = forged();
    Block trusted = forged();
    for (int peer = 1; peer < needed; peer++) {
      endorse(checks, peer, doubted, doubted, trusted);
      endorse(checks, peer, doubted);
    }
    endorse(checks, needed, trusted);

    assertThat(resultOf(checks, doubted)).isEqualTo(new CheckedBlock(1, List.of(), 1));
    assertThat(resultOf(checks, trusted).entries()).hasSize(1);
    assertThat(endorsedByUs).doesNotContain(doubted.id().hash(), trusted.id().hash());
  }

  @Test
  void whatWasTakenOnTrustIsNotEndorsedWhenItComesAgain() {
    BlockChecks checks = busyChecks(4);
    byte[] entry = forge(deployment()).toBytes();
    Block trusted = block(entry);
    endorse(checks, 1, trusted);
    endorse(checks, 2, trusted);
    assertThat(resultOf(checks, trusted).invalidEntries()).isZero();

    assertThat(resultOf(checks, block(entry, deployment().toBytes())).invalidEntries()).isOne();
  }

  @Test
  void aLargeCommitteeTakesNoOnesWord() {
    int size = Rota.COMMITTEE_SIZE_MAX + 1;
    BlockChecks checks = busyChecks(size);
    Block block = forged();
    IntStream.range(1, size).forEach(peer -> endorse(checks, peer, block));

    assertThat(resultOf(checks, block).invalidEntries()).isOne();
    assertThat(endorsedByUs).isEmpty();
  }

  @Test
  void aShareOfBlocksIsCheckedAtOnceAndTheRestWhenTheirEndorsersFail() {
    BlockChecks checks = busyChecks(4);
    IntStream.range(1, 4).forEach(peer -> endorse(checks, peer));
    List<Block> blocks = goodBlocks(60);
    blocks.forEach(checks::onBlock);
    List<BlockChecks.Check> all = checks.onFinal(blocks);

    world.runFor(MOMENT_MICROS);
    assertThat(endorsedByUs).hasSizeBetween(10, 30);
    int leftToOthers = blocks.size() - endorsedByUs.size();

    checks.stopWaitingFor(all);
    world.runFor(MOMENT_MICROS);
    assertThat(all).allMatch(check -> check.result() != null);
    assertThat(metrics.of(Count.ENDORSEMENTS_OVERDUE)).isEqualTo(leftToOthers);

    // Two of the three peers have been passed over, so now every block is ours.
    endorsedByUs.clear();
    goodBlocks(20).forEach(checks::onBlock);
    world.runFor(MOMENT_MICROS);
    assertThat(endorsedByUs).hasSize(20);
  }

  @Test
  void anAbandonedCutIsNotWaitedFor() {
    BlockChecks checks = busyChecks(4);
    IntStream.range(1, 4).forEach(peer -> endorse(checks, peer));
    List<Block> blocks = goodBlocks(20);
    blocks.forEach(checks::onBlock);
    List<BlockChecks.Check> all = checks.onFinal(blocks);
    assertThat(checks.isWaitingForOthers()).isTrue();

    checks.abandon(all);
    assertThat(checks.isWaitingForOthers()).isFalse();
  }

  @Test
  void aPeerPushesOutOnlyItsOwnEndorsements() {
    Endorsers endorsers = new Endorsers(committeeOf(4));
    endorsers.add(1, Hash.ZERO);
    endorsers.add(2, Hash.ZERO);
    for (int i = 1; i < Endorsers.REMEMBERED_MAX; i++) {
      endorsers.add(2, new Hash(i, 0, 0, 0));
    }
    assertThat(endorsers.areEnoughFor(Hash.ZERO)).isTrue();

    endorsers.add(2, Hash.ofText("one more"));
    assertThat(endorsers.areEnoughFor(Hash.ZERO)).isFalse();
    assertThat(endorsers.has(1, Hash.ZERO)).isTrue();
  }

  private BlockChecks busyChecks(int size) {
    Network network =
        new Network() {
          @Override
          public void send(int peer, byte[] frame) {
            if (peer == 1) {
              endorsedByUs.addAll(Decoder.whole(frame, Endorsement::decode).payloads());
            }
          }

          @Override
          public boolean isLinked(int peer) {
            return true;
          }
        };
    Host host = new Host(new FakeLoop(world), network, new MemoryDisk(), world.random());
    var seat = new BlockChecks.Seat(committeeOf(size), 0, 0);
    BlockChecks checks =
        new BlockChecks(host, seat, new Verdicts(DOMAIN), metrics, () -> 0, _ -> {});
    world.runFor(10 * MOMENT_MICROS);
    resultOf(checks, block());
    endorsedByUs.clear();
    return checks;
  }

  private static Committee committeeOf(int size) {
    return FakeSignatures.committee(DOMAIN, size, List.of("here"));
  }

  private CheckedBlock resultOf(BlockChecks checks, Block block) {
    checks.onBlock(block);
    BlockChecks.Check check = checks.onFinal(List.of(block)).getFirst();
    checks.stopWaitingFor(List.of(check));
    world.runFor(2 * MOMENT_MICROS);
    return check.result();
  }

  private static void endorse(BlockChecks checks, int peer, Block... blocks) {
    List<Hash> payloads = List.of(blocks).stream().map(block -> block.id().hash()).toList();
    checks.onEndorsement(peer, new Endorsement(payloads).toFrame());
  }

  private List<Block> goodBlocks(int count) {
    return IntStream.range(0, count).mapToObj(_ -> block(deployment().toBytes())).toList();
  }

  private Block forged() {
    return block(forge(deployment()).toBytes());
  }

  private static Deployment forge(Deployment real) {
    return real.withSignature(KEY.publicKey(), Bytes.wrap(new byte[64]));
  }

  private Deployment deployment() {
    Intent intent =
        Intent.builder(DOMAIN, Hash.ZERO, new Window(0, 1000), nonce++)
            .signer(KEY.publicKey())
            .purse(Purse.of(KEY.publicKey()))
            .build();
    return Deployment.unsigned(intent).signedBy(KEY);
  }

  private Block block(byte[]... entries) {
    return Block.sign(1, nonce++, Payload.of(List.of(entries)), DOMAIN, FakeSignatures.signer(1));
  }
}
