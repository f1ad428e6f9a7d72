package tollgate.runtime;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Type;
import tollgate.machine.Progress;
import tollgate.machine.value.Author;
import tollgate.machine.value.Fault;
import tollgate.runtime.value.Functions;
import tollgate.runtime.value.Stack;
import tollgate.runtime.value.Value;

/** The primitives that see the transaction or move stacks. The rest are {@link Functions}. */
record Primitives(Transaction transaction, Scope scope, @Nullable Hash caller) {
  /** Null if it fails, and then nothing has changed. Each place among the operands is its stack. */
  @Nullable Value apply(Primitive op, Value[] x) {
    return switch (op) {
      case NOW -> new Value.Int(transaction.nowIn(scope.bindings.id()));
      case HEIGHT -> new Value.Int(transaction.cut.height);
      case CALLER -> {
        if (caller == null) {
          throw new Fault(Fault.Reason.NO_RIGHT, "no one has made this call");
        }
        yield Value.of(caller);
      }
      case SELF -> Value.of(scope.state().deployed.address());
      case PUBLISHER -> Value.of(scope.bindings.signer());
      case ENDS_AT -> new Value.Int(scope.state().endMs());
      case END_AT -> {
        scope.state().endAt(x[0]);
        yield Value.Items.UNIT;
      }
      case UPGRADE -> {
        byte[] code = ((Value.Octets) x[0]).bytes();
        new Upgrades(transaction, scope.state().deployed).post(code, caller, scope);
        yield Value.Items.UNIT;
      }
      case ANNOUNCE -> emit(ownTopic(), x[0]);
      case COUNT -> new Value.Int(stack(x[0]).count());
      case HOME -> stack(x[0]).count() == 0 ? null : Value.of(stack(x[0]).home());
      case ASSET -> Value.of(stack(x[0]).asset());
      case MOVE -> split(stack(x[0]), stack(x[0]).count());
      case SPLIT -> x[1] instanceof Value.Int(long some) ? split(stack(x[0]), some) : null;
      case EMIT, COLLECT, JOIN, REHOME, DEPOSIT -> {
        Hash address = Scope.addressOf(x[op.places()]);
        yield address == null ? null : applyTo(address, op, x);
      }
      case ESTATE ->
          estate(Scope.addressOf(x[0]), Scope.addressOf(x[1]), x[2], Scope.addressOf(x[3]));
      case ISSUED -> Value.of(scope.issued().get((int) ((Value.Int) x[0]).value()));
      case MINT -> new Issuer(transaction, scope).mint(own(x[0]), x[1]);
      case BURN -> new Issuer(transaction, scope).burn(stack(x[0]));
      case FREEZE ->
          new Issuer(transaction, scope)
              .freeze(own(x[0]), Scope.addressOf(x[1]), x[2] == Value.Bool.TRUE);
      default -> Functions.apply(op, x);
    };
  }

  /** Why {@link #apply} failed. */
  Fault failure(Primitive op, Value[] x) {
    return switch (op) {
      case HOME -> new Fault(Fault.Reason.OUT_OF_RANGE, "an empty stack has no home");
      case SPLIT ->
          new Fault(
              Fault.Reason.OUT_OF_RANGE,
              "that many cannot be split from a stack of " + stack(x[0]).count());
      case EMIT, COLLECT, JOIN, REHOME, DEPOSIT -> {
        Hash address = Scope.addressOf(x[op.places()]);
        if (address == null) {
          yield Scope.misfit("an address", Type.ADDRESS, x[op.places()]);
        }
        Hash frozen = frozenOnWay(op, x, address);
        yield frozen != null
            ? frozen(frozen)
            : new Fault(Fault.Reason.WRONG_TYPE, "stacks of two assets cannot be joined");
      }
      case FREEZE -> Scope.misfit("an address", Type.ADDRESS, x[1]);
      case MINT ->
          transaction.cut.assets.isFrozen(own(x[0]), scope.state().deployed.address())
              ? frozen(scope.state().deployed.address())
              : new Fault(
                  Fault.Reason.OUT_OF_RANGE,
                  "what is minted must be a Nat, and leave a supply of at most "
                      + ServiceLimits.SUPPLY_MAX);
      case BURN ->
          scope.issued().contains(stack(x[0]).asset())
              ? frozen(stack(x[0]).home())
              : new Fault(Fault.Reason.NO_RIGHT, "this service does not issue that asset");
      case ESTATE ->
          new Fault(
              Fault.Reason.NO_RIGHT,
              transaction.cut.has(Estate.TAKES_EVERY_ASSET) && Functions.clamp(x[2], -1, 0) < 0
                  ? "no service that has gone had that address and that heir, or either is frozen"
                  : "that is not the id, the height and the heir of a service that has gone, or either is frozen, or this call has collected too many");
      default -> Functions.failure(op, x);
    };
  }

  /** Empties a stack that a service has returned into one whose home is the caller. */
  Stack handTo(Hash home, Stack stack) {
    Hash frozen = transaction.frozenOnWay(stack, home);
    if (frozen != null) {
      throw frozen(frozen);
    }
    return join(stack, stack, home);
  }

  /** No service is given a frozen stack, which it would take for money that it can pay out. */
  void requireUnfrozen(Value[] arguments) {
    for (Value argument : arguments) {
      if (argument instanceof Stack stack && transaction.isFrozen(stack)) {
        throw frozen(stack.home());
      }
    }
  }

  private @Nullable Hash frozenOnWay(Primitive op, Value[] x, Hash to) {
    Hash frozen = null;
    for (int i = 0; frozen == null && i < op.places(); i++) {
      frozen = transaction.frozenOnWay(stack(x[i]), to);
    }
    return frozen;
  }

  private static Fault frozen(Hash address) {
    return new Fault(
        Fault.Reason.FROZEN, "this asset's issuer has frozen " + TextForm.ADDRESS.format(address));
  }

  private @Nullable Value applyTo(Hash address, Primitive op, Value[] x) {
    if (frozenOnWay(op, x, address) != null) {
      return null;
    }
    return switch (op) {
      case EMIT -> emit(address, x[1]);
      case COLLECT -> transaction.accounts.collect(address, scope.state().deployed.address());
      case REHOME -> join(stack(x[0]), stack(x[0]), address);
      case JOIN ->
          stack(x[0]).asset().equals(stack(x[1]).asset())
              ? join(stack(x[0]), stack(x[1]), address)
              : null;
      default -> {
        transaction.pay(stack(x[0]), address);
        yield Value.Items.UNIT;
      }
    };
  }

  /** With a negative height, the id is the address of an {@link Estate}. */
  private @Nullable Value estate(
      @Nullable Hash asset, @Nullable Hash id, Value birth, @Nullable Hash heir) {
    ServiceCut cut = transaction.cut;
    long height = Functions.clamp(birth, -1, cut.height);
    if (asset == null
        || id == null
        || heir == null
        || (height < 0 && !Estate.exists(cut, id, heir))
        || height == cut.height
        || cut.services.catalog.has(id)
        || !transaction.accounts.hasRoomForEstate()) {
      return null;
    }
    Hash address = height < 0 ? id : Charter.addressOf(id, height, heir);
    return transaction.payHeir(asset, address, heir) ? Value.of(address) : null;
  }

  /** Empties two stacks, which may be the same one, into a new one. */
  private Stack join(Stack one, Stack other, Hash home) {
    Stack stack = transaction.accounts.handovers.join(one, other, home);
    transaction.prepareHome(home, stack);
    return transaction.accounts.track(stack);
  }

  private @Nullable Stack split(Stack stack, long some) {
    return some < 0 || some > stack.count() ? null : transaction.accounts.track(stack.split(some));
  }

  /** An event that the machine records for a service. */
  void announce(String what, Value value) {
    emit(ownTopic(), Value.Items.tuple(Value.of(what), value));
  }

  Value emit(Hash topic, Value value) {
    Bindings own = scope.bindings;
    transaction.emit(
        new Progress.Event(topic, value.toReceiptText(), own.id(), own.signer(), own.labels()));
    return Value.Items.UNIT;
  }

  private Hash ownTopic() {
    Bindings own = scope.bindings;
    return own.labels().isEmpty()
        ? own.signer()
        : Author.topic(own.signer(), own.labels().getFirst());
  }

  /** The checker has seen that it is one of the service's own assets. */
  private static Hash own(Value asset) {
    return Objects.requireNonNull(Scope.addressOf(asset));
  }

  private static Stack stack(Value value) {
    return (Stack) value;
  }
}
