package tollgate.validator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Workers;
import tollgate.consensus.Block;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.crypto.SigningKey;
import tollgate.hostile.Family;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;

class VerdictsTest {
  private static final Domain DOMAIN = new Domain(Hash.ZERO, 0);
  private static final SigningKey KEY = new SigningKey(new byte[32]);

  private final Verdicts verdicts = new Verdicts(DOMAIN);
  private final Deployment good = signed(Family.WIDE_DATA.program(1000, 1));

  @Test
  void aBlockKeepsExactlyItsValidEntriesWhateverWasCheckedBefore() {
    Deployment forged =
        good.withSignature(good.intent().signers().getFirst(), Bytes.wrap(new byte[64]));
    byte[] payload =
        Payload.of(
            List.of(
                forged.toBytes(),
                good.toBytes(),
                new byte[] {9},
                good.withProgram(Bytes.wrap(Family.WIDE_DATA.program(1000, 2))).toBytes(),
                signed(Family.COPIED_STACK.program(2000, 1)).toBytes(),
                good.withoutProgram().toBytes()));

    for (int pass = 0; pass < 2; pass++) {
      CheckedBlock checked = check(payload);
      assertThat(checked.invalidEntries()).isEqualTo(4);
      assertThat(checked.entries()).extracting(Entry::id).containsExactly(good.id(), good.id());
      // A warm cache must not supply the program: only the ledger's table may.
      assertThat(checked.entries())
          .extracting(entry -> entry.attached() != null)
          .containsExactly(true, false);
    }
  }

  @Test
  void aPackedBlockGivesBackWhatWasFoundAndVerifiesNothingAgain() {
    Deployment forged = good.withSignature(KEY.publicKey(), Bytes.wrap(new byte[64]));
    CheckedBlock checked =
        check(
            Payload.of(
                List.of(
                    forged.toBytes(),
                    good.toBytes(),
                    new byte[1],
                    good.withoutProgram().toBytes())));
    Verdicts forgetful = new Verdicts(DOMAIN);

    CheckedBlock unpacked = new PackedBlock(checked).unpack(forgetful);

    assertThat(forgetful.signaturesVerified()).isZero();
    assertThat(unpacked.invalid().stream()).containsExactly(0, 2);
    assertThat(unpacked.contents()).isEqualTo(checked.contents());
    Function<Entry, List<Object>> found =
        it ->
            Arrays.asList(
                Bytes.wrap(it.authorized().deployment().toBytes()),
                it.attached(),
                it.bytes(),
                it.bound());
    assertThat(unpacked.entries().stream().map(found))
        .isEqualTo(checked.entries().stream().map(found).toList());
  }

  @Test
  void aPayloadPastItsLimitOrOfAnotherVersionHasNoEntries() {
    byte[] entry = good.withoutProgram().toBytes();
    byte[] later = Payload.of(List.of(entry));
    later[0]++;

    assertThat(check(Payload.of(Collections.nCopies(Payload.ENTRIES_MAX, entry))).entries())
        .hasSize(Payload.ENTRIES_MAX);
    assertThat(check(Payload.of(Collections.nCopies(Payload.ENTRIES_MAX + 1, entry))))
        .isEqualTo(new CheckedBlock(0, List.of(), 1));
    assertThat(check(later)).isEqualTo(new CheckedBlock(0, List.of(), 1));
  }

  @Test
  void aSignatureIsVerifiedOnceInWhateverFormOrBlockItComes() {
    List<byte[]> copies = List.of(good.toBytes(), good.withoutProgram().toBytes(), good.toBytes());
    assertThat(check(Payload.of(copies)).entries()).hasSize(3);
    verdicts.check(good.withoutProgram().toBytes());

    assertThat(verdicts.signaturesVerified()).isOne();
  }

  @Test
  void aBoundIsKnownOnlyIfItsProgramIsAtHand() {
    byte[] byHash = Payload.of(List.of(good.withoutProgram().toBytes()));
    assertThat(check(byHash).entries().getFirst().bound()).isZero();

    Entry whole = check(Payload.of(List.of(good.toBytes()))).entries().getFirst();
    verdicts.findProgramsWith(_ -> Optional.of(whole.attached()));
    Entry named = check(byHash).entries().getFirst();
    assertThat(named.attached()).isNull();

    assertThat(named.bound()).isEqualTo(whole.bound()).isPositive();
  }

  @Test
  void sharesOfABlockKeepTheirOrderWhicheverIsCheckedFirst() {
    List<Deployment> all =
        IntStream.range(0, 200)
            .mapToObj(i -> signed(new byte[] {(byte) i}).withoutProgram())
            .toList();
    byte[] payload = Payload.of(all.stream().map(Deployment::toBytes).toList());
    Block block = Block.sign(0, 1, payload, DOMAIN, FakeSignatures.signer(0));
    Workers backwards =
        (count, job) -> IntStream.range(0, count).forEach(i -> job.accept(count - 1 - i));

    assertThat(verdicts.checkBlocks(List.of(block), backwards).getFirst().entries())
        .extracting(Entry::id)
        .isEqualTo(all.stream().map(Deployment::id).toList());
  }

  private static Deployment signed(byte[] program) {
    Intent intent =
        Intent.builder(DOMAIN, Hash.of(program), new Window(0, 1000), 0)
            .signer(KEY.publicKey())
            .purse(Purse.of(KEY.publicKey()))
            .build();
    return Deployment.unsigned(intent).signedBy(KEY).withProgram(Bytes.wrap(program));
  }

  private CheckedBlock check(byte[] payload) {
    Block block = Block.sign(0, 1, payload, DOMAIN, FakeSignatures.signer(0));
    return verdicts.checkBlocks(List.of(block), Workers.NONE).getFirst();
  }
}
