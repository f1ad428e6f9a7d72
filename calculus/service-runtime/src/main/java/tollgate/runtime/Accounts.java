package tollgate.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.kernel.Leg;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Prices;
import tollgate.machine.Progress;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Fault;
import tollgate.runtime.asset.AssetMove;
import tollgate.runtime.asset.AssetMove.Kind;
import tollgate.runtime.asset.AssetMoves;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/**
 * Where one transaction's tokens go. It knows every stack that is in no cell or row, and sends home
 * what is left in them at the end. So nothing need notice where a stack is dropped.
 */
final class Accounts {
  /** An account that a call empties makes room, though it closes only at the cut's end. */
  private static final Gate COUNTS_EMPTIED_ACCOUNTS = Gate.since(7);

  /** Entering a movement, and showing it in a receipt. Its purse counts once in a cut. */
  private static final int MOVEMENT_TICKS = 60;

  /** A new purse is three records. */
  private static final int OPENING_TICKS = 800;

  /** So few credits are added up with no map. */
  private static final int FEW_MOVEMENTS = 16;

  /** A receipt has room for 32 debits, of which the demand may take 17. */
  static final int COLLECTIONS_MAX = 15;

  final Handovers handovers;
  private final ServiceCut cut;
  private final Hash deployment;
  private final Hash payer;
  private final Tariff tariff;
  private final List<Movement> movements = new ArrayList<>(10);
  private final List<Stack> loose = new ArrayList<>(4);
  private final List<Leg> legs = new ArrayList<>(4);

  /** Copies of the stacks in hand at the savepoint, which go home if all since is undone. */
  private final List<Stack> refunds = new ArrayList<>(1);

  private Set<Hash> opened = Set.of();
  private final List<Instance.Claim> collected = new ArrayList<>(0);

  /** Absent while only tokens have moved. */
  private @Nullable AssetMoves assets;

  private long units;
  private int movementsAtSavepoint;
  private long unitsAtSavepoint;
  private int legsAtSavepoint;

  Accounts(ServiceCut cut, Hash deployment, Hash payer) {
    this.deployment = deployment;
    this.cut = cut;
    this.payer = payer;
    this.tariff = cut.services.tariff;
    this.handovers = new Handovers(cut, deployment, this::note);
  }

  void debit(Hash purse, long tokens) {
    add(Movement.Kind.DEBIT, purse, tokens, Hash.ZERO);
  }

  void credit(Hash purse, long tokens) {
    add(Movement.Kind.CREDIT, purse, tokens, Hash.ZERO);
  }

  void forward(Hash purse, long tokens) {
    add(Movement.Kind.FORWARD, purse, tokens, Hash.ZERO);
  }

  /** Empties a stack into a balance. A purse for tokens must be open. */
  void credit(Hash purse, Stack stack) {
    handovers.pay(stack, purse);
    if (stack.isTokens()) {
      credit(purse, stack.takeAll());
    } else {
      assets().add(Kind.CREDIT, stack.asset(), purse, stack.takeAll());
    }
  }

  AssetMoves assets() {
    if (assets == null) {
      assets = new AssetMoves(cut.assets);
    }
    return assets;
  }

  List<AssetMove> assetMoves() {
    return assets == null ? List.of() : assets.all();
  }

  /** Takes what earlier cuts paid to a service. */
  Stack collect(Hash asset, Hash address) {
    if (!asset.equals(Stack.TOKEN)) {
      return track(new Stack(asset, assets().collect(asset, address), address));
    }
    long tokens = collectable(address);
    if (tokens > 0 && collected.size() >= COLLECTIONS_MAX) {
      throw new Fault(
          Fault.Reason.SIZE_LIMIT, "at most " + COLLECTIONS_MAX + " services collect in one call");
    }
    if (tokens > 0) {
      collected.add(new Instance.Claim(address, tokens));
    }
    add(Movement.Kind.COLLECTION, address, tokens, Hash.ZERO);
    return track(new Stack(Stack.TOKEN, tokens, address));
  }

  /** The last place is kept for a {@code collect()}, which has no {@code else}. */
  boolean hasRoomForEstate() {
    return collected.size() < COLLECTIONS_MAX - 1;
  }

  /** Has a new stack go home unless it is emptied. */
  Stack track(Stack stack) {
    if (stack.count() > 0) {
      loose.add(stack);
    }
    return stack;
  }

  /** Opens an address's purse, and returns whether it had none. */
  boolean open(Hash address) {
    boolean isNew = !cut.hasPurse(address) && !opened.contains(address);
    if (isNew) {
      opened = opened.isEmpty() ? new HashSet<>() : opened;
      opened.add(address);
      add(Movement.Kind.OPENING, address, tariff.tokensFor(Prices.HOME_ROOM), Hash.ZERO);
    }
    return isNew;
  }

  /** Empties the stacks of a value that has just been written to a service's state. */
  void store(Value value, Hash service, byte[] key) {
    handovers.store(value, service, key);
    value.forEachStack(stack -> hold(stack.asset(), stack.home(), stack.takeAll(), service));
  }

  /** Takes up the stacks of a value that has just been removed from there. */
  Value release(Value value, Hash service, byte[] key) {
    handovers.recall(value, service, key);
    value.forEachStack(stack -> hold(stack.asset(), stack.home(), -track(stack).count(), service));
    return value;
  }

  void hold(Hash asset, Hash purse, long amount, Hash service) {
    if (asset.equals(Stack.TOKEN)) {
      hold(purse, amount, service);
    } else {
      assets().add(Kind.HOLD, asset, purse, amount);
    }
  }

  private void hold(Hash purse, long tokens, Hash service) {
    add(Movement.Kind.HOLD, purse, tokens, service);
  }

  /** A service keeps a purse's fuel for so many more steps, or fewer if they are negative. */
  void holdFuel(Hash purse, long moreSteps, Hash service) {
    hold(purse, moreSteps, service);
    note(new Leg(Leg.Kind.PREPAID, purse, moreSteps));
  }

  /** A service keeps so many more units on a purse's deposit, or fewer if they are negative. */
  void holdDeposit(Hash purse, long moreUnits, Hash service) {
    units += moreUnits;
    add(Movement.Kind.HOLD_DEPOSIT, purse, tariff.tokensFor(moreUnits), service);
  }

  /** Sends home the fuel and the deposit of something that has gone. */
  void refund(Hash purse, long steps, long room, Hash service) {
    holdFuel(purse, -steps, service);
    holdDeposit(purse, -room, service);
    giveBack(purse, steps, room);
  }

  /** Credits fuel and room that were not used, or are no longer needed. */
  void giveBack(Hash purse, long steps, long room) {
    credit(purse, steps + tariff.tokensFor(room));
    note(new Leg(Leg.Kind.DEPOSIT_BACK, purse, tariff.tokensFor(room)));
  }

  /** Tells the receipt what some movement was for. It moves nothing. */
  void note(Leg leg) {
    if (leg.amount() != 0) {
      legs.add(leg);
    }
  }

  List<Leg> legs() {
    return legs;
  }

  void savepoint() {
    movementsAtSavepoint = movements.size();
    unitsAtSavepoint = units;
    legsAtSavepoint = legs.size();
    for (Stack stack : loose) {
      refunds.add(stack.copy());
    }
    if (assets != null) {
      assets.savepoint();
    }
  }

  /** Undoes all since the savepoint, and sends home the stacks that were in hand then. */
  void rollBack() {
    movements.subList(movementsAtSavepoint, movements.size()).clear();
    if (assets != null) {
      assets.rollBack();
    }
    units = unitsAtSavepoint;
    handovers.rollBack();
    legs.subList(legsAtSavepoint, legs.size()).clear();
    loose.clear();
    loose.addAll(refunds);
    collected.clear();
  }

  /** Sends the loose stacks home. Returns the asset of each account that must then be opened. */
  List<Hash> sendHome() {
    for (Stack stack : loose) {
      credit(stack.home(), stack);
    }
    loose.clear();
    return assets == null ? List.of() : assets.open();
  }

  /** Enters everything in the cut, once the loose stacks have gone home. */
  void settle(long steps) {
    if (assets != null) {
      assets.settle(deployment, payer);
    }
    long held = 0;
    long spent = 0;
    for (Movement movement : movements) {
      cut.enter(movement, deployment, payer);
      held += movement.isHold() ? movement.tokens() : 0;
      spent += movement.isDebit() ? movement.tokens() : -movement.tokens();
    }
    cut.add(new Services.Totals(held, spent, steps, units));
    cut.count(ticks());
  }

  private long ticks() {
    return (long) MOVEMENT_TICKS * (movements.size() + 2 * assetMoves().size())
        + (long) OPENING_TICKS * opened.size();
  }

  /** Whether the ledger then keeps over so many more units. */
  boolean growsPast(long unitsMax) {
    long growth = units + (long) Prices.HOME_ROOM * opened.size();
    // No move fills more than one account, and most ledgers have room for that.
    boolean isClose = growth + (long) Prices.HOME_ROOM * assetMoves().size() > unitsMax;
    long emptied =
        isClose && assets != null && cut.has(COUNTS_EMPTIED_ACCOUNTS)
            ? assets.emptiedAccounts()
            : 0;
    return growth - Prices.HOME_ROOM * emptied > unitsMax;
  }

  /** Each purse once. */
  List<Progress.Credit> credits() {
    List<Progress.Credit> credits = new ArrayList<>(2);
    HashIndex many = movements.size() > FEW_MOVEMENTS ? new HashIndex(movements.size()) : null;
    for (int i = 0; i < movements.size(); i++) {
      Movement credit = movements.get(i);
      if (credit.kind() == Movement.Kind.CREDIT) {
        Hash purse = credit.purse();
        long tokens = credit.tokens();
        int at = many == null ? 0 : many.number(purse);
        while (at < credits.size() && !credits.get(at).purse().equals(purse)) {
          at++;
        }
        if (at == credits.size()) {
          credits.add(new Progress.Credit(purse, tokens));
        } else {
          credits.set(at, new Progress.Credit(purse, credits.get(at).amount() + tokens));
        }
      }
    }
    return credits;
  }

  List<Instance.Claim> collected() {
    return collected;
  }

  Bill bill(long steps) {
    List<Bill.Part> parts = new ArrayList<>(2);
    for (Movement debit : movements) {
      if (debit.isDebit()) {
        Hash purse = debit.purse();
        long tokens = debit.tokens();
        parts.add(
            new Bill.Part(purse, purse.equals(payer) ? tokens - steps : tokens, stillOwn(purse)));
      }
    }
    return new Bill(steps, parts);
  }

  private long stillOwn(Hash purse) {
    long tokens = 0;
    for (Movement movement : movements) {
      boolean isOwn =
          switch (movement.kind()) {
            case HOLD, HOLD_DEPOSIT, CREDIT -> purse.equals(movement.purse());
            case OPENING -> purse.equals(payer);
            case DEBIT, COLLECTION, FORWARD -> false;
          };
      tokens += isOwn ? movement.tokens() : 0;
    }
    return tokens;
  }

  private long collectable(Hash address) {
    for (Instance.Claim taken : collected) {
      if (taken.purse().equals(address)) {
        return 0;
      }
    }
    return cut.collectable(address);
  }

  private void add(Movement.Kind kind, Hash purse, long tokens, Hash service) {
    if (tokens != 0) {
      movements.add(new Movement(kind, purse, tokens, service));
    }
  }
}
