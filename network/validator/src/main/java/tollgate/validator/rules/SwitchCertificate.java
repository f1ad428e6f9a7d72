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

  /** The certificate in a payload, if it is well formed, enough, and signed as it says. */
  public static Optional<SwitchCertificate> check(byte[] payload, Committee committee) {
    try {
      return Optional.of(Decoder.whole(payload, SwitchCertificate::decode))
          .filter(it -> it.isEnough(committee))
          .filter(it -> it.announcements.stream().allMatch(each -> each.isValid(committee)));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  public byte[] toPayload() {
    return new Encoder().u8(PAYLOAD_KIND).list(announcements, Announcement::encode).toArray();
  }

  /** Whether a cut at this time that holds the certificate switches to these rules. */
  public boolean switchesTo(int rules, long cutTimeMs) {
    return announcements.stream()
        .map(Announcement::terms)
        .allMatch(terms -> terms.rules() == rules && cutTimeMs <= terms.untilMs());
  }

  boolean isEnough(Committee committee) {
    int count = announcements.size();
    boolean haveWaited = announcements.stream().allMatch(each -> each.terms().hasWaited());
    return announcements.stream().map(Announcement::validator).distinct().count() == count
        && count >= (haveWaited ? committee.quorum() : committee.size());
  }

  private static SwitchCertificate decode(Decoder in) {
    in.version(PAYLOAD_KIND, "a block's payload");
    return new SwitchCertificate(in.list(Committee.SIZE_MAX, Announcement::decode));
  }
}
