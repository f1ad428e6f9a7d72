package tollgate.validator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.consensus.Block;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.SigningKey;
import tollgate.host.fake.FakeLoop;
import tollgate.host.fake.World;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.CommitteeDifference;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Lineup;
import tollgate.protocol.Packed;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.validator.metrics.Metrics;

class BlockChecksTest {
  private static final Domain DOMAIN = new Domain(Hash.ZERO, 0);
  private static final SigningKey KEY = new SigningKey(new byte[32]);
  private static final long MOMENT_MICROS = 100_000;

  private final World world = new World(1);
  private final List<CheckedBlock> checked = new ArrayList<>();
  private final Committee committee = FakeSignatures.committee(DOMAIN, 4, List.of("here"));
  private final Verdicts verdicts = new Verdicts(DOMAIN);
  private final BlockChecks checks =
      new BlockChecks(
          new FakeLoop(world),
          committee,
          List.of(),
          verdicts,
          new Metrics(),
          () -> 0,
          checked::add);
  private long nonce;

  @Test
  void blocksThatAreCheckedTogetherEachGetTheirOwnResult() {
    Deployment first = deployment();
    Deployment second = deployment();
    Deployment unsigned = Deployment.unsigned(second.intent());
    List<Block> blocks =
        List.of(
            block(forge(first).toBytes(), first.toBytes()),
            Block.sign(1, nonce++, new byte[] {9, 9}, DOMAIN, FakeSignatures.signer(1)),
            block(),
            block(unsigned.toBytes(), new byte[3], second.toBytes(), first.toBytes()),
            block(forge(second).toBytes()));
    blocks.forEach(checks::onBlock);
    List<BlockChecks.Check> all = checks.onFinal(blocks);
    world.runFor(MOMENT_MICROS);

    assertThat(all)
        .extracting(check -> check.result().invalidEntries())
        .containsExactly(1, 1, 0, 2, 1);
    assertThat(all)
        .extracting(check -> idsIn(check.result().entries()))
        .containsExactly(
            List.of(first.id()), List.of(), List.of(), List.of(second.id(), first.id()), List.of());
  }

  /** Leader and voters must agree, however far each has come with its checks. */
  @Test
  void aBlockCostsTheSameBeforeAndAfterItsCheck() {
    Deployment one = deployment();
    byte[][] sound = {one.toBytes(), deployment().toBytes()};
    byte[][] mixed = {one.toBytes(), forge(one).toBytes(), new byte[3]};
    List<Block> early = List.of(block(sound), block(mixed));

    early.forEach(checks::onBlock);
    world.runFor(MOMENT_MICROS);

    assertThat(checked).hasSize(2);
    assertThat(early.getFirst().notedCost()).as("what spares a second reading").isEqualTo(600);
    assertThat(early).extracting(checks::costOf).containsOnly(600L);
    assertThat(List.of(block(sound), block(mixed))).extracting(checks::costOf).containsOnly(600L);
  }

  @Test
  void anAbandonedCutIsNotCheckedAndTheNextIs() {
    List<BlockChecks.Check> abandoned = checks.onFinal(List.of(block(deployment().toBytes())));
    checks.abandon(abandoned);
    world.runFor(MOMENT_MICROS);
    List<BlockChecks.Check> next = checks.onFinal(List.of(block(deployment().toBytes())));
    world.runFor(MOMENT_MICROS);

    assertThat(abandoned.getFirst().result()).isNull();
    assertThat(next.getFirst().result().count()).isOne();
  }

  @Test
  void smallBlocksWaitForEachOtherForTenMillisecondsFromTheFirst() {
    for (int round = 0; round < 2; round++) {
      checks.onBlock(block(deployment().toBytes()));
      world.runFor(8_000);
      checks.onBlock(block(deployment().toBytes()));
      assertThat(checked).isEmpty();
      world.runFor(5_000);
      assertThat(checked).hasSize(2);
      checked.clear();
    }
  }

  @Test
  void finalAndLargeBlocksDoNotWait() {
    Block small = block(deployment().toBytes());
    checks.onBlock(small);
    checks.onFinal(List.of(small));
    world.runFor(3_000);
    assertThat(checked).hasSize(1);
    checks.onBlock(block(new byte[21_000]));
    world.runFor(3_000);
    assertThat(checked).hasSize(2);

    // The timer that the first block set goes off too soon for this one.
    checks.onBlock(block(deployment().toBytes()));
    world.runFor(13_000);
    assertThat(checked).hasSize(3);
  }

  /** Release 0.5.0 cannot read one, and would go on in the old epoch. */
  @Test
  void aDifferenceEndsNoEpochUnderRules5() {
    var seats = committee.members().stream().map(it -> new Lineup.Seat(it, "", "")).toList();
    var change = new CommitteeChange(new Lineup(1, seats, List.of()), List.of());
    for (int member = 0; member < committee.quorum(); member++) {
      change = change.approvedBy(FakeSignatures.signer(member), committee);
    }
    byte[] payload = CommitteeDifference.of(change, committee, List.of()).orElseThrow().toPayload();
    checks.onBlock(Block.sign(1, 0, payload, DOMAIN, FakeSignatures.signer(1)));
    world.runFor(MOMENT_MICROS);
    assertThat(checked.getFirst().nextUnder(5)).isEmpty();
    assertThat(checked.getFirst().nextUnder(6)).contains(change.next());
  }

  private static List<Hash> idsIn(Packed entries) {
    return IntStream.range(0, entries.count())
        .mapToObj(i -> entries.unpack(i).deployment().intent().id())
        .toList();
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
