package tollgate.runtime;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.kernel.Header;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.machine.Progress;
import tollgate.machine.value.Fault;
import tollgate.runtime.asset.AssetMove;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** Runs a deployment's entry: its block, or the birth of its service. */
final class Launch {
  private final DirectCall call;
  private final Instance instance;
  private final Direct direct;
  private final Transaction transaction;

  private Launch(DirectCall call, Transaction transaction) {
    this.call = call;
    this.instance = call.instance();
    this.direct = Scope.directOf(instance.program());
    this.transaction = transaction;
  }

  static Result run(DirectCall call, ServiceCut cut) {
    Instance instance = call.instance();
    Hash payer = instance.purses().getFirst();
    Cost declared = instance.directCost();
    long room = call.depositUnits();
    Transaction transaction =
        new Transaction(cut, call.id(), payer, new Cost(instance.fuel(), room, declared.work()));
    transaction.isSigned = true;
    for (Instance.Claim claim : instance.demand()) {
      long deposit = claim.purse().equals(payer) ? cut.services.tariff.tokensFor(room) : 0;
      transaction.accounts.debit(claim.purse(), claim.amount() + deposit);
    }
    for (Instance.AssetClaim claim : instance.assetDemand()) {
      transaction
          .accounts
          .assets()
          .add(AssetMove.Kind.DEBIT, claim.asset(), claim.purse(), claim.amount());
    }
    Launch launch = new Launch(call, transaction);
    Value[] draws = launch.draws();
    transaction.attempt(() -> launch.enter(draws), cut.unitsLeft());
    Result result = transaction.finish(Progress.Phase.DONE);
    if (call.keys() instanceof KeyEffect.Use use) {
      SignerRecords.count(cut, call.signer(), use, result);
    }
    return result;
  }

  private Value[] draws() {
    List<Header.Draw> declared = instance.program().program().header().draws();
    Value[] draws = new Value[declared.size()];
    for (int i = 0; i < draws.length; i++) {
      Hash purse = instance.purses().get(declared.get(i).purse());
      draws[i] =
          transaction.accounts.track(
              new Stack(instance.drawAsset(i), instance.drawAmount(i), purse));
    }
    return draws;
  }

  private Value enter(Value[] draws) {
    transaction.moveTo(instance.program().hash(), direct.entry().at());
    transaction.step(instance.unwrapSteps());
    if (call.keys() instanceof KeyEffect.Change change) {
      SignerRecords.replace(transaction, change);
    } else if (call.keys() instanceof KeyEffect.Proposal proposal) {
      SignerRecords.propose(transaction, proposal.next());
    }
    Bindings bindings = Bindings.of(call);
    Service service = direct.service();
    Scope scope =
        service == null
            ? new Scope(bindings, instance.program(), null)
            : publish(service, bindings);

    Value result = Evaluator.call(transaction, scope, direct.entry(), draws, null);
    if (service != null) {
      new Timers(transaction, scope).requireThatNoneIsDoomed();
    }
    transaction.step(Prices.outputSteps(result.size()));
    return result;
  }

  private Scope publish(Service service, Bindings bindings) {
    ServiceCut cut = transaction.cut;
    Catalog catalog = cut.services.catalog;
    Charter charter = Charter.of(call, bindings, cut.height, cut::living);
    String label = instance.labels().getFirst();
    if (cut.services.isTaken(charter.labelKey()) || cut.hasPlainLabel(call.signer(), label)) {
      throw Fault.labelTaken(label);
    }
    Cost onEnd = service.ending() == null ? Cost.ZERO : service.ending().onEnd().cost();
    transaction.work(Prices.birth(direct.parameters(), service).work());
    transaction.setAside(onEnd.steps(), charter.units() + onEnd.room(), call.id());
    Deployed deployed = catalog.add(charter, instance.program());
    cut.file(deployed);
    Scope scope = transaction.visit(deployed);
    new Issuer(transaction, scope).declare();
    return scope;
  }
}
