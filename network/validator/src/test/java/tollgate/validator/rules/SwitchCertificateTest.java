package tollgate.validator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.validator.peers.Message;

class SwitchCertificateTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("test"), 0);
  private static final Committee COMMITTEE = FakeSignatures.committee(DOMAIN, 7, List.of("here"));
  private static final Announcement.Terms READY = new Announcement.Terms(4, 50_000, false);
  private static final Announcement.Terms WAITED = new Announcement.Terms(4, 50_000, true);

  private static Announcement by(int member, Announcement.Terms terms) {
    return Announcement.sign(terms, DOMAIN, FakeSignatures.signer(member));
  }

  /** The announcements of the first members, and some more. */
  private static SwitchCertificate of(int count, Announcement.Terms terms, Announcement... more) {
    List<Announcement> all = new ArrayList<>(List.of(more));
    IntStream.range(0, count).forEach(member -> all.add(by(member, terms)));
    return new SwitchCertificate(all);
  }

  private static Optional<SwitchCertificate> check(SwitchCertificate certificate) {
    return SwitchCertificate.check(certificate.toPayload(), COMMITTEE);
  }

  @Test
  void itTakesEveryoneOrAQuorumThatHasWaited() {
    assertThat(check(of(7, READY))).contains(of(7, READY));
    assertThat(check(of(5, WAITED))).isPresent();
    assertThat(check(of(6, READY))).isEmpty();
    assertThat(check(of(4, WAITED))).isEmpty();
    assertThat(check(of(4, WAITED, by(4, READY), by(5, READY)))).isEmpty();
    assertThat(check(of(0, WAITED))).isEmpty();
  }

  @Test
  void aFastClocksAnnouncementCountsNoLongerThanAnyOther() {
    Tally tally = new Tally(COMMITTEE);
    tally.add(by(6, new Announcement.Terms(4, 3_630_000, false)), 30_000);
    IntStream.range(0, 6).forEach(member -> tally.add(by(member, READY), 50_000));

    assertThat(tally.certificate(4, 20_000)).isPresent();
    assertThat(tally.certificate(4, 20_001)).isEmpty();
  }

  @Test
  void eachMustBeAnotherMembersOwnWordInThisEpoch() {
    Announcement real = by(4, READY);
    List<Announcement> worthless =
        List.of(
            by(0, new Announcement.Terms(4, 60_000, true)),
            by(7, WAITED),
            new Announcement(real.validator(), WAITED, real.signature()),
            Announcement.sign(WAITED, new Domain(DOMAIN.networkId(), 1), FakeSignatures.signer(4)));
    assertThat(worthless).allMatch(fifth -> check(of(4, WAITED, fifth)).isEmpty());
  }

  @Test
  void itSwitchesOnlyToItsRulesAndOnlyWhileEveryAnnouncementLasts() {
    SwitchCertificate brief = of(6, READY, by(6, new Announcement.Terms(4, 40_000, false)));
    assertThat(brief.switchesTo(4, 40_000)).isTrue();
    assertThat(brief.switchesTo(4, 40_001)).isFalse();
    assertThat(SwitchCertificate.hasExpired(brief.toPayload(), 40_000)).isFalse();
    assertThat(SwitchCertificate.hasExpired(brief.toPayload(), 40_001)).isTrue();
    assertThat(brief.switchesTo(5, 0)).isFalse();
    assertThat(of(6, READY, by(6, new Announcement.Terms(5, 50_000, false))).switchesTo(4, 0))
        .isFalse();
  }

  @Test
  void noDamagedPayloadPassesOrThrows() {
    byte[] payload = of(5, WAITED).toPayload();
    for (int at = 0; at < payload.length; at++) {
      byte[] flipped = payload.clone();
      flipped[at] ^= (byte) 0x81;
      assertThat(SwitchCertificate.check(flipped, COMMITTEE)).isEmpty();
      assertThat(SwitchCertificate.check(Arrays.copyOf(payload, at), COMMITTEE)).isEmpty();
    }
  }

  @Test
  void toTheLastReleaseAnAnnouncementIsAPieceOfNoSnapshot() {
    byte[] frame = by(1, READY).toFrame();
    assertThat(frame).startsWith(0x42, 1, 0, 0);
    assertThat(Decoder.whole(frame, Message::decode)).isInstanceOf(Message.Piece.class);
    assertThat(Announcement.isFrame(frame)).isTrue();
    assertThat(Announcement.fromFrame(frame)).isEqualTo(by(1, READY));
  }
}
