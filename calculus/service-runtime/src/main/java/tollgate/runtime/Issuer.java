package tollgate.runtime;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Leg;
import tollgate.kernel.service.Service;
import tollgate.machine.edition.Gate;
import tollgate.runtime.asset.AssetMove.Kind;
import tollgate.runtime.asset.Issue;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** What a service does with its own assets. Each gives null if it fails, and changes nothing. */
record Issuer(Transaction transaction, Scope scope) {
  private static final Gate BOUNDS_A_CUTS_MINTS = Gate.since(7);

  /** Records a new service's assets, of which there is none yet. */
  void declare() {
    Bindings own = scope.bindings;
    for (Service.Asset asset : scope.service().assets()) {
      transaction.cut.services.assets.put(
          new Issue(asset, own.id(), self(), own.signer(), own.labels().getFirst(), 0, 0, 0));
    }
  }

  @Nullable Stack mint(Hash asset, Value amount) {
    if (!(amount instanceof Value.Int(long count))
        || count < 0
        || (count > 0 && transaction.cut.assets.isFrozen(asset, self()))
        || (transaction.cut.has(BOUNDS_A_CUTS_MINTS)
            && count > transaction.cut.assets.mintable(asset))
        || !addSupply(asset, self(), count)) {
      return null;
    }
    transaction.accounts.note(new Leg(Leg.Kind.MINT, asset, self(), self(), count));
    return transaction.accounts.track(new Stack(asset, count, self()));
  }

  @Nullable Value burn(Stack stack) {
    if (!scope.issued().contains(stack.asset()) || transaction.isFrozen(stack)) {
      return null;
    }
    transaction.accounts.handovers.useUp(stack);
    transaction.accounts.note(
        new Leg(Leg.Kind.BURN, stack.asset(), stack.home(), stack.home(), stack.count()));
    addSupply(stack.asset(), stack.home(), -stack.takeAll());
    return Value.Items.UNIT;
  }

  @Nullable Value freeze(Hash asset, @Nullable Hash address, boolean isFrozen) {
    if (address == null) {
      return null;
    }
    transaction.accounts.assets().add(Kind.FREEZE, asset, address, isFrozen ? 1 : -1);
    Value word = Value.of(isFrozen ? "frozen" : "thawed");
    new Primitives(transaction, scope, null)
        .emit(address, Value.Items.tuple(word, Value.of(asset), Value.of(address)));
    return Value.Items.UNIT;
  }

  private boolean addSupply(Hash asset, Hash home, long more) {
    boolean fits = transaction.cut.services.assets.addSupply(asset, more);
    transaction.accounts.assets().add(Kind.ISSUE, asset, home, fits ? more : 0);
    return fits;
  }

  private Hash self() {
    return scope.state().deployed.address();
  }
}
