package tollgate.validator.rules;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;

/** Each validator's latest announcement. Signatures are verified only when they would count. */
final class Tally {
  /** An announcement must outlast this, or a liar's could spoil every certificate on its way. */
  static final long MARGIN_MS = 10_000;

  private record Heard(Announcement announcement, long untilMs) {}

  private final Committee committee;
  private final Map<PublicKey, Heard> latest = new LinkedHashMap<>();

  Tally(Committee committee) {
    this.committee = committee;
  }

  /** It counts until {@code untilMs} at most, since a fast clock signs for far longer. */
  void add(Announcement announcement, long untilMs) {
    latest.put(
        announcement.validator(),
        new Heard(announcement, Math.min(untilMs, announcement.terms().untilMs())));
  }

  /** Those for a version of the rules that can still go into a certificate. */
  List<Announcement> current(int rules, long nowMs) {
    return latest.values().stream()
        .filter(it -> it.untilMs() >= nowMs + MARGIN_MS)
        .map(Heard::announcement)
        .filter(it -> it.terms().rules() == rules)
        .toList();
  }

  boolean seemsEnough(int rules, long nowMs) {
    return enoughOf(current(rules, nowMs)).isPresent();
  }

  Optional<SwitchCertificate> certificate(int rules, long nowMs) {
    return enoughOf(current(rules, nowMs).stream().filter(it -> it.isValid(committee)).toList());
  }

  private Optional<SwitchCertificate> enoughOf(List<Announcement> all) {
    List<Announcement> waited =
        all.stream()
            .filter(it -> it.terms().hasWaited())
            .sorted(Comparator.comparingLong(it -> -it.terms().untilMs()))
            .limit(committee.quorum())
            .toList();
    return Stream.of(waited, all)
        .map(SwitchCertificate::new)
        .filter(it -> it.isEnough(committee))
        .findFirst();
  }
}
