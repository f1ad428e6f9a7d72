package tollgate.sim.club;

import static tollgate.sim.club.Deal.Kind.FREEZE;
import static tollgate.sim.club.Deal.Kind.ISSUE;
import static tollgate.sim.club.Deal.Kind.PAY;
import static tollgate.sim.club.Deal.Kind.POST;
import static tollgate.sim.club.Deal.Kind.REDEEM;
import static tollgate.sim.club.Deal.Kind.THAW;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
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

  private static final int HOLDERS = 3;
  private static final int DEALS_PER_BURST = 4;
  private static final List<Deal.Kind> DEALS =
      List.of(PAY, PAY, PAY, POST, POST, REDEEM, ISSUE, ISSUE, ISSUE, FREEZE, THAW, THAW);
  private static final long PROMISE_MS_MAX = 4_000;
  private static final Purse FOUNDER = DevelopmentPurses.purse(0, 0);

  private final SplittableRandom random;
  private final long startMs;
  private final long endMs;
  private final Map<Hash, Errand> errands = new HashMap<>();
  private final Map<Hash, Deal> deals = new HashMap<>();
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
    planDeals(send);
  }

  /** They come in bursts, so that some overdraw together, or share a cut with a freeze. */
  private void planDeals(ObjLongConsumer<Deployment> send) {
    Deployment mint = sign(call(Programs.MINT), startMs);
    send.accept(mint, startMs);
    Hash coin = new Service.Asset("coin", true).idIn(mint.id());
    long atMs = startMs;
    for (int i = 0; i < ERRANDS; i++) {
      atMs = i % DEALS_PER_BURST == 0 ? random.nextLong(startMs, endMs) : atMs;
      Deal.Kind kind = DEALS.get(random.nextInt(DEALS.size()));
      Purse wallet = holder();
      long amount = random.nextLong(1, kind == Deal.Kind.ISSUE ? 250 : 100);
      Deal deal = new Deal(kind, wallet.address(), holder().address(), amount);
      Invocation call =
          call(Programs.DEAL)
              .arguments(
                  kind.name().toLowerCase(Locale.ROOT), coin, deal.to(), amount, deal.drawn())
              .purse(wallet)
              .importing(pinned("club/mint", mint));
      Deployment signed = sign(call, atMs);
      deals.put(signed.id(), deal);
      send.accept(signed, atMs);
    }
  }

  private Purse holder() {
    return DevelopmentPurses.purse(0, random.nextInt(HOLDERS));
  }

  /** Holds all of history, to well past the end, to what was sent. Returns how many calls ran. */
  public int check(List<Receipt> history) {
    CoinBook coins = new CoinBook(deals);
    history.forEach(coins::enter);
    coins.close();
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
