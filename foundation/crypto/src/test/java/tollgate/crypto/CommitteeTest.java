package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import supranational.blst.P1;
import supranational.blst.P2;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;

final class CommitteeTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("network"), 0);
  private static final Ballot BALLOT = Ballot.checkpoint(7, Hash.ofText("result"));
  private static final BigInteger GROUP_ORDER =
      new BigInteger("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16);
  private static final List<ValidatorKey> KEYS =
      IntStream.range(0, 5)
          .mapToObj(i -> new ValidatorKey(new SigningKey(Hash.ofText("key " + i).toBytes())))
          .toList();
  private static final List<Member> MEMBERS =
      KEYS.subList(0, 4).stream().map(key -> key.toMember("here")).toList();
  private static final Committee COMMITTEE = Committee.of(DOMAIN, MEMBERS);

  private static Votes votes(int claimed, int... signers) {
    List<Bytes> signatures =
        IntStream.of(signers).mapToObj(i -> KEYS.get(i).vote(BALLOT.statement(DOMAIN))).toList();
    return new Votes(
        BALLOT,
        BitSet.valueOf(new long[] {claimed}),
        COMMITTEE.scheme().add(signatures).orElseThrow());
  }

  @Test
  void onlyAQuorumOfMembersCertifies() {
    assertThat(COMMITTEE.certify(votes(0b1011, 0, 1, 3))).isPresent();
    assertThat(COMMITTEE.certify(votes(0b0011, 0, 1))).isEmpty();
    assertThat(COMMITTEE.certify(votes(0b0111, 0, 1, 1))).isEmpty();
    assertThat(COMMITTEE.certify(votes(0b0111, 0, 1, 4))).isEmpty();
    assertThat(COMMITTEE.certify(votes(0b10011, 0, 1, 4))).isEmpty();
  }

  @Test
  void whatWasCheckedBeforeNeverChangesAVerdict() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      int signed = random.nextInt(1, 16);
      int claimed = random.nextBoolean() ? signed : random.nextInt(1, 16);
      int[] signers = BitSet.valueOf(new long[] {signed}).stream().toArray();
      assertThat(COMMITTEE.verifies(votes(claimed, signers))).isEqualTo(claimed == signed);
    }
  }

  @Test
  void twoAreCertifiedTogetherOnlyIfEachIsTrue() {
    Ballot other = new Ballot(Ballot.Kind.FINALIZE, 7, Hash.ZERO);
    Votes first = votes(0b0111, 0, 1, 2);
    for (int voters : List.of(0b0111, 0b1110, 0b1111)) {
      BitSet members = BitSet.valueOf(new long[] {voters});
      Bytes sum =
          add(members.stream().mapToObj(i -> KEYS.get(i).vote(other.statement(DOMAIN))).toList());
      Votes second = new Votes(other, members, sum);
      assertThat(COMMITTEE.certifyBoth(first, second))
          .map(Certificate::votes)
          .containsExactly(first, second);
      for (Votes lie :
          List.of(votes(0b0111, 0, 1, 3), votes(0b0011, 0, 1), votes(0b10011, 0, 1, 4))) {
        assertThat(COMMITTEE.certifyBoth(lie, second)).isEmpty();
        assertThat(COMMITTEE.certifyBoth(second, lie)).isEmpty();
      }
      // These two add up to what the true ones do.
      Votes swapped = new Votes(BALLOT, first.voters(), sum);
      assertThat(COMMITTEE.certifyBoth(swapped, new Votes(other, members, first.signature())))
          .isEmpty();
      assertThat(COMMITTEE.certifyBoth(first, new Votes(other, members, Bytes.wrap(new byte[96]))))
          .isEmpty();
    }
  }

  private static Bytes add(List<Bytes> signatures) {
    return COMMITTEE.scheme().add(signatures).orElseThrow();
  }

  @Test
  void aCertificateHoldsForOneBallotNetworkAndEpoch() {
    Votes votes = votes(0b0111, 0, 1, 2);
    Ballot other = new Ballot(Ballot.Kind.FINALIZE, BALLOT.number(), BALLOT.digest());
    assertThat(COMMITTEE.certify(new Votes(other, votes.voters(), votes.signature()))).isEmpty();
    assertThat(Committee.of(new Domain(Hash.ZERO, 0), MEMBERS).certify(votes)).isEmpty();
    assertThat(Committee.of(new Domain(DOMAIN.networkId(), 1), MEMBERS).certify(votes)).isEmpty();
  }

  @Test
  void bytesThatAreNoPointAreRefused() {
    for (Bytes junk :
        List.of(Bytes.EMPTY, Bytes.wrap(new byte[96]), Bytes.ofText("x".repeat(96)))) {
      assertThat(COMMITTEE.certify(new Votes(BALLOT, BitSet.valueOf(new long[] {7}), junk)))
          .isEmpty();
    }
  }

  /** The pairing cannot see a part of small order, so only the check of the group refuses it. */
  @Test
  void aSumOutsideTheGroupIsRefused() {
    byte[] compressed = new byte[48];
    compressed[0] = (byte) 0x80;
    compressed[47] = 4;
    P1 outside = new P1(compressed);
    P1 small = new P1();
    for (int bit = GROUP_ORDER.bitLength() - 1; bit >= 0; bit--) {
      small.dbl().add(GROUP_ORDER.testBit(bit) ? outside : new P1());
    }
    assertThat(small.is_inf()).isFalse();

    Votes sound = votes(0b0111, 0, 1, 2);
    Bytes spoilt = Bytes.wrap(small.add(new P1(sound.signature().array())).serialize());
    assertThat(COMMITTEE.certify(new Votes(BALLOT, sound.voters(), spoilt))).isEmpty();
  }

  @Test
  void keysThatCancelVoteForNothing() {
    Member first = MEMBERS.getFirst();
    Bytes opposite = Bytes.wrap(new P2(first.voteKey().array()).neg().compress());
    Member second = new Member(MEMBERS.get(1).identity(), opposite, Bytes.EMPTY, "here");
    Votes none =
        new Votes(BALLOT, BitSet.valueOf(new long[] {3}), Bytes.wrap(new P1().serialize()));
    assertThat(Committee.of(DOMAIN, List.of(first, second)).certify(none)).isEmpty();
  }

  @Test
  void aVoteKeyNeedsItsOwnProofOfPossession() {
    Committee.checkKeys(MEMBERS);
    Member first = MEMBERS.getFirst();
    Member rogue =
        new Member(first.identity(), first.voteKey(), MEMBERS.get(1).possession(), "here");
    assertThatThrownBy(() -> Committee.checkKeys(List.of(rogue)))
        .hasMessageContaining("no valid proof");
    Scheme present = Committee.of(DOMAIN, MEMBERS).scheme();
    present.checkKeys(MEMBERS.reversed());
    assertThatThrownBy(() -> present.checkKeys(List.of(rogue)))
        .hasMessageContaining("no valid proof");
    assertThatThrownBy(() -> present.checkKeys(List.of(first, first)))
        .hasMessageContaining("repeats");
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "4, 3, 1", "16, 11, 5", "300, 201, 99", "1000, 667, 333"})
  void aQuorumIsMoreThanTwoThirds(int size, int quorum, int faults) {
    Committee committee = FakeSignatures.committee(DOMAIN, size, List.of("here"));
    assertThat(List.of(committee.quorum(), committee.faultsMax())).containsExactly(quorum, faults);
  }
}
