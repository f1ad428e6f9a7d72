package tollgate.sim.club;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.load.workload.Invocation;
import tollgate.load.workload.Workload;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.sim.world.Cluster;

/** One seed's club: what is sent to it, and when. */
public final class Club {
  private static final int ERRANDS = 80;

  /** The last errands come after its end. */
  private static final long LATE_MS = 1_500;

  private static final long PROMISE_MS_MAX = 4_000;
  private static final Purse FOUNDER = DevelopmentPurses.purse(0, 0);

  private final SplittableRandom random;
  private final long startMs;
  private final long endMs;
  private final Map<Hash, Errand> errands = new HashMap<>();
  private long nonce;

  public Club(long seed, long startMs, long endMs) {
    this.random = new SplittableRandom(seed);
    this.startMs = startMs;
    this.endMs = endMs;
  }

  /** Gives each deployment, with the time to send it. A call that is early waits for its import. */
  public void plan(ObjLongConsumer<Deployment> send) {
    Deployment till = sign(call(Programs.TILL).arguments(Payee.WAITER.address()), startMs);
    Deployment bank = sign(call(Programs.BANK), startMs);
    Deployment opening =
        sign(
            call(Programs.CLUB)
                .arguments(
                    endMs,
                    Payee.SAVER.address(),
                    Payee.SWEEPER.address(),
                    Payee.PROMISEE.address(),
                    Payee.WINNER.address(),
                    Payee.HEIR.address())
                .purse(FOUNDER)
                .importing(pinned("club/bank", bank))
                .importing(pinned("club/till", till)),
            startMs);
    List.of(till, bank, opening).forEach(it -> send.accept(it, startMs));
    Import club = pinned("club", opening);

    long halfMs = (startMs + endMs) / 2;
    Invocation upgrade = call(Programs.POST).arguments(Bytes.wrap(Programs.UPGRADED.bytes()));
    send.accept(sign(upgrade.purse(FOUNDER).importing(club), halfMs), halfMs);

    for (int i = 0; i < ERRANDS; i++) {
      long atMs = random.nextLong(startMs, endMs + LATE_MS);
      Errand.Kind kind = Errand.Kind.values()[random.nextInt(Errand.Kind.values().length)];
      Errand errand =
          new Errand(kind, random.nextLong(1, 100), atMs + random.nextLong(PROMISE_MS_MAX));
      Invocation call =
          call(Programs.ERRAND)
              .arguments(kind.name().toLowerCase(Locale.ROOT), errand.amount(), errand.dueMs())
              .purse(DevelopmentPurses.purse(0, 1))
              .importing(club);
      Deployment signed = sign(call, atMs);
      errands.put(signed.id(), errand);
      send.accept(signed, atMs);
    }
  }

  /** Holds all of history, to well past the end, to what was sent. Returns how many calls ran. */
  public int check(List<Receipt> history) {
    Accounts accounts = new Accounts(errands, endMs);
    history.forEach(accounts::enter);
    return accounts.close();
  }

  private static Invocation call(VerifiedProgram program) {
    return new Invocation(program, DevelopmentPurses.key(0));
  }

  private Deployment sign(Invocation call, long atMs) {
    return call.sign(Cluster.DOMAIN, Workload.window(atMs), nonce++);
  }

  private static Import pinned(String label, Deployment publisher) {
    return new Import(new Name(FOUNDER.address(), label), publisher.id());
  }
}
