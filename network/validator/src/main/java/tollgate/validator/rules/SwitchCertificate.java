package tollgate.validator.rules;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;

/**
 * Enough announcements to switch the rules. It is the whole payload of a block. Its form never
 * changes, so that a release which lacks the rules can tell why it must stop.
 */
public record SwitchCertificate(List<Announcement> announcements) {
  /** The first byte of the payload. Lists of deployments start with 1. */
  private static final int PAYLOAD_KIND = 2;

  public static boolean isPayload(byte[] payload) {
    return payload.length > 0 && payload[0] == PAYLOAD_KIND;
  }

  /** Whether a payload is a certificate that can switch no cut from this time on, signed or not. */
  public static boolean hasExpired(byte[] payload, long timeMs) {
    return read(payload).filter(it -> it.isExpiredAt(timeMs)).isPresent();
  }

  /** The certificate in a payload, if it is well formed, enough, and signed as it says. */
  public static Optional<SwitchCertificate> check(byte[] payload, Committee committee) {
    return read(payload)
        .filter(it -> it.isEnough(committee))
        .filter(it -> it.announcements.stream().allMatch(each -> each.isValid(committee)));
  }

  public byte[] toPayload() {
    return new Encoder().u8(PAYLOAD_KIND).list(announcements, Announcement::encode).toArray();
  }

  /** Whether a cut at this time that holds the certificate switches to these rules. */
  public boolean switchesTo(int rules, long cutTimeMs) {
    return !isExpiredAt(cutTimeMs)
        && announcements.stream().allMatch(it -> it.terms().rules() == rules);
  }

  boolean isEnough(Committee committee) {
    int count = announcements.size();
    boolean haveWaited = announcements.stream().allMatch(each -> each.terms().hasWaited());
    return announcements.stream().map(Announcement::validator).distinct().count() == count
        && count >= (haveWaited ? committee.quorum() : committee.size());
  }

  private boolean isExpiredAt(long timeMs) {
    return announcements.stream().anyMatch(it -> it.terms().untilMs() < timeMs);
  }

  private static Optional<SwitchCertificate> read(byte[] payload) {
    try {
      return Optional.of(Decoder.whole(payload, SwitchCertificate::decode));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  private static SwitchCertificate decode(Decoder in) {
    in.version(PAYLOAD_KIND, "a block's payload");
    return new SwitchCertificate(in.list(Committee.SIZE_MAX, Announcement::decode));
  }
}
