package tollgate.validator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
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
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Packed;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut;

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
      assertThat(unpack(checked))
          .extracting(it -> it.authorized().id())
          .containsExactly(good.id(), good.id());
      // A warm cache must not supply the program: only the ledger's table may.
      assertThat(unpack(checked))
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

    List<CheckedCut.Entry> unpacked =
        List.of(forgetful.unpack(checked.entries(), 0), forgetful.unpack(checked.entries(), 1));

    assertThat(forgetful.signaturesVerified()).isZero();
    assertThat(List.of(checked.count(), checked.invalidEntries())).containsExactly(2, 2);
    assertThat(checked.bytes())
        .isEqualTo(good.toBytes().length + good.withoutProgram().toBytes().length);
    assertThat(checked.programs())
        .isEqualTo(Map.of(good.programHash(), good.programBytes().orElseThrow()));
    assertThat(unpacked)
        .extracting(it -> it.authorized().deployment().toBytes())
        .containsExactly(good.toBytes(), good.withoutProgram().toBytes());
    assertThat(unpacked)
        .extracting(CheckedCut.Entry::attached)
        .containsExactly(Admitted.program(good).orThrow(), null);
  }

  @Test
  void eachRowIsItsOwnEntrysWhereverTheInvalidOnesLie() {
    List<Deployment> all =
        IntStream.rangeClosed(1, 4)
            .mapToObj(i -> String.join(" | ", Collections.nCopies(i, "emit(1)")))
            .map(source -> signed(Prover.prove(source).orThrow().program().bytes()))
            .toList();
    for (int forgedBits = 0; forgedBits < 1 << all.size(); forgedBits++) {
      List<byte[]> sent = new ArrayList<>();
      List<Deployment> valid = new ArrayList<>();
      for (Deployment each : all) {
        if ((forgedBits >> sent.size() & 1) == 0) {
          valid.add(each);
          sent.add(each.toBytes());
        } else {
          sent.add(each.withSignature(KEY.publicKey(), Bytes.wrap(new byte[64])).toBytes());
        }
      }

      CheckedBlock checked = check(Payload.of(sent));

      assertThat(checked.invalidEntries()).isEqualTo(Integer.bitCount(forgedBits));
      assertThat(checked.count()).isEqualTo(valid.size());
      for (int i = 0; i < valid.size(); i++) {
        assertIsRowOf(valid.get(i), checked.entries(), i);
      }
    }
  }

  private void assertIsRowOf(Deployment deployment, Packed entries, int index) {
    Authorized signed = Authorized.check(deployment, DOMAIN).orThrow();
    Admitted alone = Admitted.check(signed, Admitted.program(deployment).orThrow()).orThrow();
    CheckedCut.Entry back = verdicts.unpack(entries, index);

    assertThat(entries.encoding(index)).isEqualTo(deployment.toBytes());
    assertThat(entries.bound(index)).isEqualTo(alone.bound());
    assertThat(back.authorized().id()).isEqualTo(deployment.id());
    assertThat(Admitted.check(back.authorized(), back.attached()).orThrow().demand())
        .isEqualTo(alone.demand());
  }

  @Test
  void aPayloadPastItsLimitOrOfAnotherVersionHasNoEntries() {
    byte[] entry = good.withoutProgram().toBytes();
    byte[] later = Payload.of(List.of(entry));
    later[0]++;

    assertThat(check(Payload.of(Collections.nCopies(Payload.ENTRIES_MAX, entry))).count())
        .isEqualTo(Payload.ENTRIES_MAX);
    byte[] tooMany = Payload.of(Collections.nCopies(Payload.ENTRIES_MAX + 1, entry));
    byte[] sound = Payload.of(List.of(entry, entry));
    for (byte[] payload :
        List.of(
            tooMany,
            later,
            Arrays.copyOf(sound, sound.length - 1),
            Arrays.copyOf(sound, sound.length + 1))) {
      assertThat(check(payload))
          .extracting(CheckedBlock::count, CheckedBlock::invalidEntries)
          .containsExactly(0, 1);
    }
  }

  @Test
  void aSignatureIsVerifiedOnceInWhateverFormOrBlockItComes() {
    List<byte[]> copies = List.of(good.toBytes(), good.withoutProgram().toBytes(), good.toBytes());
    assertThat(check(Payload.of(copies)).count()).isEqualTo(3);
    verdicts.check(good.withoutProgram().toBytes());

    assertThat(verdicts.signaturesVerified()).isOne();
  }

  @Test
  void aBoundIsKnownOnlyIfItsProgramIsAtHand() {
    byte[] byHash = Payload.of(List.of(good.withoutProgram().toBytes()));
    assertThat(check(byHash).entries().bound(0)).isZero();

    CheckedBlock whole = check(Payload.of(List.of(good.toBytes())));
    CheckedCut.Entry entry = unpack(whole).getFirst();
    verdicts.findProgramsWith(_ -> Optional.of(entry.attached()));
    CheckedBlock named = check(byHash);
    assertThat(unpack(named).getFirst().attached()).isNull();

    assertThat(named.entries().bound(0))
        .isEqualTo(whole.entries().bound(0))
        .isEqualTo(Admitted.check(entry.authorized(), entry.attached()).orThrow().bound())
        .isPositive();
  }

  @Test
  void aCheckMakesNoneOfAnEntrysNames() {
    String source =
        IntStream.range(0, 64)
            .mapToObj(
                i ->
                    "new c in { publish c as \"%s%d\" ++ tail | contract c() = { Nil } }"
                        .formatted("a".repeat(120), i))
            .collect(Collectors.joining(" |\n", "param tail: String\n", ""));
    VerifiedProgram program = Prover.prove(source).orThrow().program();
    verdicts.findProgramsWith(_ -> Optional.of(program));
    byte[] entry = signed(program.bytes(), new Data.Text("x")).withoutProgram().toBytes();
    byte[] payload = Payload.of(Collections.nCopies(Payload.ENTRIES_MAX, entry));
    assertThat(check(payload).entries().bound(0)).isPositive();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    check(payload);

    // The names alone would take 10 KB.
    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(Payload.ENTRIES_MAX * 5_000L);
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

    assertThat(unpack(verdicts.checkBlocks(List.of(block), backwards).getFirst()))
        .extracting(it -> it.authorized().deployment().intent().id())
        .isEqualTo(all.stream().map(Deployment::id).toList());
  }

  private static Deployment signed(byte[] program, Data... arguments) {
    Intent intent =
        Intent.builder(DOMAIN, Hash.of(program), new Window(0, 1000), 0)
            .signer(KEY.publicKey())
            .purse(Purse.of(KEY.publicKey()))
            .arguments(List.of(arguments))
            .build();
    return Deployment.unsigned(intent).signedBy(KEY).withProgram(Bytes.wrap(program));
  }

  private List<CheckedCut.Entry> unpack(CheckedBlock block) {
    return IntStream.range(0, block.count())
        .mapToObj(i -> verdicts.unpack(block.entries(), i))
        .toList();
  }

  private CheckedBlock check(byte[] payload) {
    Block block = Block.sign(0, 1, payload, DOMAIN, FakeSignatures.signer(0));
    return verdicts.checkBlocks(List.of(block), Workers.NONE).getFirst();
  }
}
