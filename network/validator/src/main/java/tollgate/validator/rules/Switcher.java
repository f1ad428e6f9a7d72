package tollgate.validator.rules;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.state.Rulebook;
import tollgate.validator.history.Backfill;

/** Announces the next rules if we have them, and proposes the switch once enough others do. */
public final class Switcher {
  private static final System.Logger LOG = System.getLogger(Switcher.class.getName());

  private static final long ANNOUNCE_MICROS = 2_000_000;
  private static final long ANNOUNCEMENT_LIFE_MS = 30_000;

  /** Each proposes this long after the member before it, so that the first usually suffices. */
  private static final long TURN_MICROS = 100_000;

  private static final long PROPOSE_AGAIN_MICROS = 5_000_000;
  private static final long WARN_MICROS = 600_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  /**
   * What we bring to a switch.
   *
   * @param supported the newest version of the rules that we have
   * @param waitMs how long we wait for those that have not announced
   * @param heightsMin how many cuts we run under some rules before we announce the next
   */
  public record Policy(int supported, long waitMs, int heightsMin) {
    public static Policy of(Rulebook rulebook, long waitMs) {
      // The bridge saves only a certified state, and history keeps few certificates. If the rules
      // that it shares with us had none, no replay from the genesis could get past them.
      int heightsMin = rulebook.hasGenesis() ? 0 : 3 * Backfill.HEIGHTS_PER_CERTIFICATE;
      return new Policy(rulebook.newestVersion(), waitMs, heightsMin);
    }
  }

  private final Host host;
  private final Loop loop;
  private final Committee committee;
  private final Signer signer;
  private final int self;
  private final Policy policy;
  private final Tally tally;
  private int inForce;
  private int neededRules;
  private long nowMs;
  private List<PublicKey> awaited = List.of();
  private long firstAnnouncedMs = NEVER;
  private long announceHeight;
  private long announceMicros = NEVER;
  private long proposeMicros = NEVER;
  private long restMicros = Long.MIN_VALUE;
  private long warnMicros = Long.MIN_VALUE;
  private @Nullable SwitchCertificate toPropose;

  public Switcher(Host host, Committee committee, Signer signer, Policy policy) {
    this.host = host;
    this.loop = host.loop();
    this.committee = committee;
    this.signer = signer;
    this.self = committee.indexOf(signer.identity()).orElseThrow();
    this.policy = policy;
    this.tally = new Tally(committee);
  }

  /** Waits for no absent validator before these rules, which the operators' recovery needs. */
  public void hurryTo(int rules) {
    neededRules = rules;
  }

  public RulesStatus status() {
    return new RulesStatus(inForce, policy.supported(), awaited);
  }

  /** Takes a peer's frame that {@link Announcement#isFrame} accepts. */
  public void onFrame(int peer, byte[] frame) {
    try {
      Announcement heard = Announcement.fromFrame(frame);
      if (heard.validator().equals(committee.members().get(peer).identity())) {
        tally.add(heard, Math.max(loop.wallMicros() / 1000, nowMs) + ANNOUNCEMENT_LIFE_MS);
      }
    } catch (MalformedException _) {
      // It counts as silence.
    }
  }

  /**
   * Moves on, given the rules, the height and the time of the last cut that ran.
   *
   * @return whether {@link #nextPayload} has one
   */
  public boolean tick(int rules, long height, long cutTimeMs) {
    nowMs = Math.max(loop.wallMicros() / 1000, cutTimeMs);
    if (rules != inForce) {
      takeUp(rules);
      announceHeight = policy.heightsMin() == 0 ? 0 : height + policy.heightsMin();
    }
    if (loop.nowMicros() >= announceMicros && height >= announceHeight) {
      announce();
    }
    noteWhoIsAwaited();
    proposeInOurTurn();
    return toPropose != null;
  }

  /** A certificate for our lane, if it is our turn to propose one. */
  public Optional<byte[]> nextPayload() {
    Optional<byte[]> payload = Optional.ofNullable(toPropose).map(SwitchCertificate::toPayload);
    toPropose = null;
    return payload;
  }

  private void takeUp(int rules) {
    LOG.log(INFO, "rules " + rules + " are in force");
    inForce = rules;
    announceMicros = NEVER;
    toPropose = null;
    if (rules < policy.supported()) {
      long begunMs = nowMs;
      loop.work(
          Loop.Worker.BULK,
          () -> FirstAnnouncement.recallOrKeep(host.disk(), rules + 1, begunMs),
          sinceMs -> beginAnnouncing(rules + 1, sinceMs));
    }
  }

  private void beginAnnouncing(int rules, long sinceMs) {
    if (rules == inForce + 1) {
      firstAnnouncedMs = sinceMs;
      announceMicros = loop.nowMicros();
      LOG.log(
          INFO,
          "announcing rules %d. They switch on once all validators do, or a quorum has waited: we wait until %s"
              .formatted(rules, Instant.ofEpochMilli(sinceMs + policy.waitMs())));
    }
  }

  private void announce() {
    announceMicros = loop.nowMicros() + ANNOUNCE_MICROS;
    boolean hasWaited = inForce < neededRules || nowMs - firstAnnouncedMs >= policy.waitMs();
    var terms = new Announcement.Terms(inForce + 1, nowMs + ANNOUNCEMENT_LIFE_MS, hasWaited);
    Announcement ours = Announcement.sign(terms, committee.domain(), signer);
    tally.add(ours, terms.untilMs());
    byte[] frame = ours.toFrame();
    for (int peer = 0; peer < committee.size(); peer++) {
      if (peer != self && host.network().isLinked(peer)) {
        host.network().send(peer, frame);
      }
    }
  }

  private void noteWhoIsAwaited() {
    List<Announcement> heard = tally.current(inForce + 1, nowMs);
    boolean isOurs = inForce < policy.supported();
    if (heard.size() <= (isOurs ? 0 : committee.faultsMax())) {
      awaited = List.of();
      return;
    }
    var silent = new LinkedHashSet<>(committee.members().stream().map(Member::identity).toList());
    heard.forEach(each -> silent.remove(each.validator()));
    awaited = List.copyOf(silent);
    if (!isOurs && loop.nowMicros() >= warnMicros) {
      warnMicros = loop.nowMicros() + WARN_MICROS;
      LOG.log(
          WARNING,
          "%d of %d validators announce rules %d, which this release lacks. Upgrade it: it stops when they switch on"
              .formatted(heard.size(), committee.size(), inForce + 1));
    }
  }

  /** A turn that has begun runs out whatever peers say, so a liar cannot put it off or hurry it. */
  private void proposeInOurTurn() {
    long now = loop.nowMicros();
    if (proposeMicros == NEVER && tally.seemsEnough(inForce + 1, nowMs)) {
      proposeMicros = Math.max(now, restMicros) + self * TURN_MICROS;
    }
    if (now >= proposeMicros) {
      proposeMicros = NEVER;
      restMicros = now + PROPOSE_AGAIN_MICROS;
      toPropose = tally.certificate(inForce + 1, nowMs).orElse(null);
    }
  }
}
