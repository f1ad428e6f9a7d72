package tollgate.load.flood;

import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.hostile.Family;
import tollgate.kernel.Data;
import tollgate.load.plan.Population;
import tollgate.load.workload.Example;
import tollgate.load.workload.Invocation;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;

/**
 * Makes hostile deployments, on one thread. They are paid from money purses, which pay no honest
 * deployment's fuel, so a validator that throttles them throttles no one else.
 */
final class Forger {
  /** A flood that agreed to no deposit would be shut out of a crowded room. */
  private static final Data ANY_DEPOSIT = new Data.Int(Long.MAX_VALUE);

  private static final long LIFETIME_MS = 30_000;
  private static final long TOO_MUCH = 1_000 * DevelopmentPurses.BALANCE;
  private static final long HOP_TRIES = 5;
  private static final int TURNS_BITS_MAX = 18;

  private final FloodPlan plan;
  private final Armoury armoury;
  private final Population population;
  private final Domain domain;
  private final SplittableRandom random;
  private final Bytes strayedSignature;
  private @Nullable Deployment lastValid;
  private boolean wakesNext;
  private @Nullable Deployment copied;
  private int copiesLeft;
  private @Nullable Relay relay;
  private int relayUser;
  private long nextHopTryMs;

  /** Junk has the id zero. */
  record Forgery(Hash id, Bytes bytes) {}

  Forger(FloodPlan plan, Armoury armoury, Population population, Domain domain, long seed) {
    this.plan = plan;
    this.armoury = armoury;
    this.population = population;
    this.domain = domain;
    random = new SplittableRandom(seed);
    strayedSignature = Bytes.wrap(DevelopmentPurses.key(0).sign(new byte[1]));
  }

  Forgery forge(Abuse abuse, long nowMs) {
    int user = random.nextInt(plan.keys()) % population.users();
    Purse funded = fundedPurse(user);
    Payer payer = new Payer(DevelopmentPurses.key(user), funded, nowMs);
    return switch (abuse) {
      case JUNK -> junk();
      case BAD_SIGNATURE -> of(impersonation(nowMs));
      case BAD_PROOF -> of(signed(payer, fresh(armoury.invalid()), List.of()));
      case BLOATED -> of(bloated(payer));
      case UNFUNDED -> {
        Purse empty = new Purse(funded.policy(), "empty " + random.nextInt(plan.keys()));
        yield of(
            signed(
                new Payer(payer.key(), empty, nowMs),
                fresh(armoury.valid()),
                List.of(ANY_DEPOSIT)));
      }
      case DUPLICATE ->
          of(
              lastValid != null && lastValid.window().untilMs() > nowMs
                  ? lastValid
                  : bloated(payer));
      case LONG_RUN -> of(longRun(payer));
      case PAID -> of(payment(payer, funded, 1, random.nextLong()));
      case REFUSED -> of(payment(payer, funded, TOO_MUCH, random.nextLong()));
      case PASSED_BALANCE -> of(passedBalance(user, nowMs));
      case COPIES -> of(copy(payer));
      case ORPHAN -> of(orphan(payer));
    };
  }

  private record Payer(SigningKey key, Purse purse, long nowMs) {}

  private Forgery junk() {
    byte[] bytes = new byte[pick(armoury.valid()).length];
    random.nextBytes(bytes);
    return new Forgery(Hash.ZERO, Bytes.wrap(bytes));
  }

  private Deployment impersonation(long nowMs) {
    SigningKey victim = DevelopmentPurses.key(random.nextInt(population.users()));
    Payer payer = new Payer(victim, Purse.of(victim.publicKey()), nowMs);
    return unsigned(payer, fresh(armoury.valid()), List.of(ANY_DEPOSIT))
        .withSignature(victim.publicKey(), strayedSignature);
  }

  private Deployment bloated(Payer payer) {
    lastValid = signed(payer, fresh(armoury.valid()), List.of(ANY_DEPOSIT));
    return lastValid;
  }

  /** The longest loops take about a million steps. */
  private Deployment longRun(Payer payer) {
    wakesNext = !wakesNext;
    Data turns = new Data.Int(1L << random.nextInt(8, TURNS_BITS_MAX + 1));
    return wakesNext
        ? signed(payer, armoury.sleeper().bytes(), List.of(turns, ANY_DEPOSIT))
        : signed(payer, armoury.waker().bytes(), List.of(ANY_DEPOSIT));
  }

  private Deployment copy(Payer payer) {
    if (copied == null || --copiesLeft == 0) {
      copied = payment(payer, payer.purse(), 1, random.nextLong());
      copiesLeft = plan.targets().size();
    }
    return copied;
  }

  /** Each holder passes the balance on first, and tries that again in case it was turned away. */
  private Deployment passedBalance(int user, long nowMs) {
    if (relay == null || relay.isOverAt(nowMs)) {
      relayUser = user;
      relay = new Relay(fundedPurse(user), random.nextLong(), nowMs);
    }
    int hop = relay.hopAt(nowMs);
    long hopMs = relay.beganMs() + hop * Relay.HOP_MS;
    Payer holder = new Payer(DevelopmentPurses.key(relayUser), relay.holder(hop), hopMs);
    if (nowMs < nextHopTryMs) {
      return payment(holder, holder.purse(), TOO_MUCH, random.nextLong());
    }
    nextHopTryMs = Math.min(nowMs + Relay.HOP_MS / HOP_TRIES, hopMs + Relay.HOP_MS);
    return payment(holder, relay.holder(hop + 1), relay.tokens(hop), relay.tag());
  }

  private Deployment orphan(Payer payer) {
    Hash pin = new Hash(random.nextLong(), 0, 0, 0);
    Invocation bid =
        invocation(Example.BID, payer)
            .importing(new Import(payer.purse().address(), "bid/never", pin))
            .arguments("never", 1);
    return bid.sign(domain, window(payer), random.nextLong());
  }

  private Deployment payment(Payer payer, Purse to, long amount, long nonce) {
    return invocation(Example.TRANSFER, payer)
        .arguments(to.address(), amount)
        .sign(domain, window(payer), nonce);
  }

  private static Invocation invocation(Example example, Payer payer) {
    return new Invocation(example.program(), payer.key())
        .paidBy(payer.purse())
        .purse(payer.purse());
  }

  private Purse fundedPurse(int user) {
    return population.purse(population.moneyPurse(user, population.moneyPursesEach() - 1));
  }

  private static Window window(Payer payer) {
    return Window.starting(payer.nowMs(), LIFETIME_MS);
  }

  private Deployment signed(Payer payer, byte[] program, List<Data> arguments) {
    return unsigned(payer, program, arguments).signedBy(payer.key());
  }

  private Deployment unsigned(Payer payer, byte[] program, List<Data> arguments) {
    Intent intent =
        Intent.builder(domain, Hash.of(program), window(payer), random.nextLong())
            .signer(payer.key().publicKey())
            .purse(payer.purse())
            .arguments(arguments)
            .build();
    return Deployment.unsigned(intent).withProgram(Bytes.wrap(program));
  }

  private byte[] fresh(List<byte[]> programs) {
    return Family.reseed(pick(programs), random.nextLong());
  }

  private byte[] pick(List<byte[]> programs) {
    return programs.get(random.nextInt(programs.size()));
  }

  private static Forgery of(Deployment deployment) {
    return new Forgery(deployment.id(), Bytes.wrap(deployment.toBytes()));
  }
}
