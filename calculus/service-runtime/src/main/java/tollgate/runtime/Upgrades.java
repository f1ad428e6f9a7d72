package tollgate.runtime;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Program;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Succession;
import tollgate.kernel.service.Term;
import tollgate.machine.Clock;
import tollgate.machine.edition.Gate;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Value;

/** Posts, withdraws and applies one service's upgrades. */
record Upgrades(Transaction transaction, Deployed service) {
  /** Earlier rules let new code reset live cells, and abort the timers that were waiting. */
  private static final Gate SPARES_WHAT_IS_STORED = Gate.since(7);

  private static final Gate ADDS_COLUMNS_AND_IMPORTS = Gate.since(8);

  /** It aborts the call unless the admin posts a fit program, or none. */
  void post(byte[] code, @Nullable Hash caller, Scope scope) {
    if (!adminOf(scope).equals(caller)) {
      throw new Fault(Fault.Reason.NO_RIGHT, "only the service's admin may upgrade it");
    }
    boolean wasPosted = withdraw();
    Primitives events = new Primitives(transaction, scope, caller);
    if (code.length > 0) {
      Upgrade posted = hold(successor(code));
      Value program = Value.of(posted.program());
      events.announce("upgrade", Value.Items.tuple(program, new Value.Int(posted.dueMs())));
    } else if (wasPosted) {
      events.announce("upgrade", Value.of("withdrawn"));
    }
    scope.state().refile();
  }

  /** Forgets what is posted, and sends home what that held. Returns whether anything was. */
  boolean withdraw() {
    Upgrade posted = service.posted();
    if (posted != null) {
      forget(posted);
      long steps = Prices.UPGRADE_ENTRY.steps();
      transaction.accounts.refund(posted.payer(), steps, posted.roomWhilePosted(), service.id());
    }
    return posted != null;
  }

  /** The transaction has what the upgrade held. If its entry aborts, the old code stays. */
  void apply(Upgrade due) {
    Catalog catalog = transaction.cut.services.catalog;
    VerifiedProgram program = transaction.cut.services.programs.get(due.program());
    Direct code = Scope.directOf(program);
    forget(due);
    transaction.attempt(
        () -> {
          requireHarmless(program.program()); // Earlier rules may have let it be posted.
          Partners partners = Partners.of(service, program.program(), transaction.cut);
          requireImports(
              program.program(), partners, service.charter().bindings().imports().size());
          refundLast();
          transaction.setAside(0, due.units(), service.id());
          Scope scope = transaction.visit(catalog.upgrade(service, due, partners, program));
          Value[] noDraws = code.draws().stream().map(scope::blank).toArray(Value[]::new);
          Evaluator.call(transaction, scope, code.entry(), noDraws, null);
          new Primitives(transaction, scope, null).announce("upgraded", Value.of(due.program()));
          return Value.Items.UNIT;
        },
        Long.MAX_VALUE);
  }

  /** Sends home the deposit of the upgrade that is in force, which is about to go. */
  void refundLast() {
    Upgrade last = service.upgrade();
    if (last != null) {
      transaction.accounts.refund(last.payer(), 0, last.units(), service.id());
    }
  }

  static Hash adminOf(Scope scope) {
    Value admin =
        switch (Objects.requireNonNull(scope.service().upgrading()).admin()) {
          case Term.Cell cell -> scope.state().cell(cell.index(), scope);
          case Term other -> scope.bindings.valueOf((Term.Given) other);
        };
    return Objects.requireNonNull(Scope.addressOf(admin));
  }

  private VerifiedProgram successor(byte[] code) {
    VerifiedProgram next =
        switch (transaction.cut.services.programs.check(code)) {
          case VerifiedProgram checked -> checked;
          case Refusal refusal -> throw unfit(refusal.message());
        };
    String difference =
        Succession.difference(
            service.program().program(),
            next.program(),
            transaction.cut.has(ADDS_COLUMNS_AND_IMPORTS));
    if (difference != null) {
      throw unfit(difference);
    }
    requireHarmless(next.program());
    requireImports(next.program(), Partners.of(service, next.program(), transaction.cut), 0);
    return next;
  }

  private void requireHarmless(Program next) {
    if (transaction.cut.has(SPARES_WHAT_IS_STORED)) {
      ServiceCut cut = transaction.cut;
      VerifiedProgram first = cut.services.firstProgram(service);
      var timed =
          first.hash().equals(service.program().hash())
              ? List.of(cut.timedIn(first))
              : List.of(cut.timedIn(first), cut.timedIn(service.program()));
      String harm = Succession.harm(service.program().program(), timed, next);
      if (harm != null) {
        throw unfit(harm);
      }
    }
  }

  /** What the merge asks of a new service. An import that has gone aborts every call anyway. */
  private void requireImports(Program next, Partners partners, int first) {
    List<Hash> ids = service.charter().bindings().importing(partners.ids()).imports();
    List<List<Signature>> assumed = Objects.requireNonNull(next.direct()).imports();
    for (int i = first; i < assumed.size(); i++) {
      Deployed imported =
          assumed.get(i).isEmpty() ? null : transaction.cut.services.catalog.find(ids.get(i));
      if (imported != null) {
        transaction.cut.countLoad(imported);
        if (!imported.service().allows(assumed.get(i))) {
          throw unfit(
              "it assumes what `" + next.header().imports().get(i).name() + "` does not have");
        }
      }
    }
  }

  private Upgrade hold(VerifiedProgram next) {
    ServiceCut cut = transaction.cut;
    Service members = Objects.requireNonNull(next.program().service());
    long cellBytes =
        Prices.bytesMax(members.cells())
            - cut.services.programs.cellBytes(service.charter().program());
    Cost held = Prices.upgrade(next.bytes().length, cellBytes);
    transaction.setAside(held.steps(), held.room(), service.id());

    Set<String> methods = new LinkedHashSet<>(service.methodNames());
    members.methods().forEach(it -> methods.add(it.signature().name()));
    Upgrade posted =
        new Upgrade(
            transaction.deployment,
            next.hash(),
            cut.timeMs + Math.min(service.noticeMs(), Charter.NEVER - 1 - cut.timeMs),
            transaction.payer,
            held.room() - Prices.UPGRADE_ENTRY.room(),
            List.copyOf(methods));
    service.state().put(Layout.POSTED_KEY, posted.encode(new Encoder()).toArray());
    cut.services.programs.retain(next);
    if (cut.has(Clock.KEEPS_ORDER)) {
      Partners.announce(service, next.program());
    }
    return posted;
  }

  private void forget(Upgrade posted) {
    service.state().remove(Layout.POSTED_KEY);
    if (transaction.cut.has(Clock.KEEPS_ORDER)) {
      service.state().remove(Layout.PARTNERS_KEY);
    }
    transaction.cut.services.programs.release(posted.program());
  }

  static Fault unfit(String why) {
    return new Fault(Fault.Reason.WRONG_TYPE, "this code cannot replace the service's: " + why);
  }
}
