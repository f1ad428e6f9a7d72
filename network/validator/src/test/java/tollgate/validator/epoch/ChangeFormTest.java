package tollgate.validator.epoch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.Member;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.crypto.Votes;
import tollgate.protocol.AbridgedLineup;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.CommitteeChange;
import tollgate.protocol.CommitteeDifference;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;
import tollgate.protocol.Supply;

/** With real keys, since sizes and sums are the point. */
class ChangeFormTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("network"), 0);
  private static final List<ValidatorKey> KEYS =
      IntStream.range(0, 1002)
          .mapToObj(i -> new ValidatorKey(new SigningKey(Hash.ofText("key " + i).toBytes())))
          .toList();
  private static final List<Lineup.Seat> SEATS =
      IntStream.range(0, KEYS.size())
          .mapToObj(
              i ->
                  new Lineup.Seat(
                      KEYS.get(i).toMember("europe"),
                      "v" + i + ".example.com:7000",
                      "https://v" + i + ".example.com"))
          .toList();

  private final Committee four = Committee.of(DOMAIN, lineup(0, 0, 4).members());
  private final CommitteeChange small = approved(lineup(1, 1, 5), four);

  @Test
  void aThousandValidatorsSwapOneInUnderAKibibyteOnceTheirAddressesAreAgreed() {
    Committee founders = Committee.of(DOMAIN, lineup(0, 0, 1000).members());
    CommitteeChange first = approved(lineup(1, 1, 1001), founders);
    assertThat(Succession.fits(first)).isFalse();
    assertThat(sent(first, founders, List.of()).length).isLessThan(100 << 10);

    Committee later =
        founders.followedBy(first.next().members(), new Committee.Start(9, 0, Hash.ZERO));
    Hash any = Hash.ZERO;
    Checkpoint last = new Checkpoint(9, any, any, 1, any, any, 0, any, new Supply(0, 0, 0, 0));
    var handover =
        new Handover(first.next(), any, last, Votes.single(last.ballot(), 0, Bytes.EMPTY));
    assertThat(sent(approved(lineup(2, 2, 1002), later), later, List.of(handover)).length)
        .isLessThan(1 << 10);
  }

  @Test
  void itGoesWholeUnderOldRulesOrWithOldApprovals() {
    var unvoted = (CommitteeChange) ApprovedChange.fromPayload(small.toPayload());
    assertThat(ChangeForm.of(small, four, List.of(), 5)).isEqualTo(small);
    assertThat(ChangeForm.of(unvoted, four, List.of(), 6)).isEqualTo(unvoted);
    assertThat(ChangeForm.of(small, four, List.of(), 6)).isInstanceOf(CommitteeDifference.class);
  }

  /** The fingerprint by which validators link leaves those proofs out. */
  @Test
  void aFileWithAFoundersProofAlteredJudgesADifferenceAlike() {
    List<Member> altered =
        four.members().stream()
            .map(it -> new Member(it.identity(), it.voteKey(), it.voteKey(), it.region()))
            .toList();
    ApprovedChange sent = ApprovedChange.fromPayload(sent(small, four, List.of()));
    assertThat(sent.verified(Committee.of(DOMAIN, altered), List.of())).isEqualTo(small.next());
  }

  @Test
  void noAlteredBytePasses() {
    byte[] payload = sent(small, four, List.of());
    for (int i = 0; i < payload.length; i++) {
      byte[] altered = payload.clone();
      altered[i] ^= (byte) (1 << (i % 8));
      assertThatThrownBy(() -> ApprovedChange.fromPayload(altered).verified(four, List.of()))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aTrueSumCountsOnlyFromAQuorumAndForALineupThatMayFollow() {
    Committee two = Committee.of(DOMAIN, lineup(0, 0, 2).members());
    var few = CommitteeDifference.of(approved(small.next(), two), two, List.of()).orElseThrow();
    var sweeping =
        CommitteeDifference.of(approved(lineup(1, 2, 6), four), four, List.of()).orElseThrow();
    assertThatThrownBy(() -> few.verified(four, List.of())).hasMessageContaining("2 of the 3");
    assertThatThrownBy(() -> sweeping.verified(four, List.of())).hasMessageContaining("at most 1");
  }

  @Test
  void runsCannotFillTheMemory() {
    var runs = Collections.nCopies(Committee.SIZE_MAX, new AbridgedLineup.Run(0, 0, SEATS.size()));
    assertThatThrownBy(() -> new AbridgedLineup(small.next(), runs).restored(SEATS))
        .hasMessageContaining("does not fit");
  }

  private static byte[] sent(CommitteeChange change, Committee present, List<Handover> handovers) {
    byte[] payload = ChangeForm.of(change, present, handovers, 6).toPayload();
    assertThat(ApprovedChange.fromPayload(payload).verified(present, handovers))
        .isEqualTo(change.next());
    return payload;
  }

  private static Lineup lineup(long epoch, int from, int to) {
    return new Lineup(epoch, SEATS.subList(from, to), List.of());
  }

  private static CommitteeChange approved(Lineup next, Committee present) {
    var change = new CommitteeChange(next, List.of());
    for (ValidatorKey key : KEYS) {
      if (present.indexOf(key.identity()).isPresent()
          && change.approvals().size() < present.quorum()) {
        change = change.approvedBy(key, present);
      }
    }
    return change;
  }
}
