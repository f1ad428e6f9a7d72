package tollgate.soundness.services;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.soundness.services.Values.Coins;
import tollgate.soundness.services.Values.Failure;
import tollgate.soundness.services.Values.Holder;
import tollgate.soundness.services.Values.Tuple;

/** One call in the {@link Model}: the meaning of each {@link Term}. */
final class Activation {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Frame(Model.Party party, Hash caller, Object[] slots) {}

  private record RowId(Hash service, int table, Object key) {}

  /** A return, or with no result an abort. */
  private static final class Exit extends RuntimeException {
    private final transient Object result;

    Exit(Object result) {
      super(null, null, false, false);
      this.result = result;
    }
  }

  private final Model model;
  private final Hash payer;
  private final Map<RowId, Model.Row> removed = new HashMap<>();
  private final Map<Model.Party, Long> newEnds = new HashMap<>();
  private Frame frame;

  /** The service that this deploys, if any. */
  private Model.Party starting;

  /** The service whose timer or end this is, if any. */
  private Model.Party turning;

  private long neededUntilMs;
  private long steps;
  private int events;

  Activation(Model model, Hash payer) {
    this.model = model;
    this.payer = payer;
  }

  Model.Effect run(Model.Party party, Routine routine, List<Object> arguments) {
    starting = routine.equals(party.code().entry()) ? party : null;
    turning = model.isTurn ? party : null;
    try {
      call(party, routine, arguments, null);
      require(
          neededUntilMs == 0
              || neededUntilMs <= newEnds.getOrDefault(party, party.endMs)
              || EndMoves.afterStart(party.code()));
    } catch (Exit _) {
      return new Model.Effect(true, steps, 0);
    }
    newEnds.forEach((service, endMs) -> service.endMs = endMs);
    return new Model.Effect(false, steps, events);
  }

  Model.Effect runElse(Model.Party party, LateElse late) {
    turning = party;
    frame = new Frame(party, late.caller(), late.slots().toArray());
    try {
      eval(late.timer().otherwise());
    } catch (Exit exit) {
      if (exit.result == null) {
        return new Model.Effect(true, steps, 0);
      }
    }
    newEnds.forEach((service, endMs) -> service.endMs = endMs);
    return new Model.Effect(false, steps, events);
  }

  private Object call(Model.Party party, Routine routine, List<Object> arguments, Hash caller) {
    steps++;
    Frame outer = frame;
    frame = new Frame(party, caller, Arrays.copyOf(arguments.toArray(), routine.slots()));
    requireFit(routine, arguments);
    Object result;
    try {
      result = eval(routine.body());
    } catch (Exit exit) {
      result = exit.result;
    }
    require(result != null && fits(routine.signature().result(), result));
    frame = outer;
    return result;
  }

  private Object eval(Term term) {
    Model.Party party = frame.party();
    return switch (term) {
      case Term.Given it -> Values.of(party.call.instance().valueOf(it));
      case Term.WideLiteral it -> it.value();
      case Term.Local it -> frame.slots()[it.slot()];
      case Term.Cell it -> party.cells.get(it.index());
      case Term.Block it -> it.terms().isEmpty() ? Values.UNIT : all(it.terms()).getLast();
      case Term.Let it -> bind(it.binder(), eval(it.value()));
      case Term.Assign it -> assign(it.place(), step(eval(it.value())));
      case Term.Fit it -> {
        Object value = eval(it.value());
        yield orElse(fits(it.type(), value) ? value : Failure.FAILED, it.otherwise());
      }
      case Term.Blank it -> Values.blank(it.type(), party);
      case Term.Select it -> Values.items(eval(it.tuple())).get(it.index());
      case Term.If it -> eval((Boolean) step(eval(it.condition())) ? it.then() : it.otherwise());
      case Term.Each it -> each(it);
      case Term.Return it -> throw new Exit(eval(it.value()));
      case Term.Abort it -> {
        eval(it.text());
        throw new Exit(null);
      }
      case Term.Apply it -> orElse(apply(it.op(), it.operands()), it.otherwise());
      case Term.Put it -> put(it.table(), eval(it.key()), step(eval(it.value())));
      case Term.Lookup it -> orElse(lookUp(it, step(eval(it.key()))), it.otherwise());
      case Term.Scan it -> orElse(scan(it), it.otherwise());
      case Term.Call it ->
          call(
              party, party.service.methods().get(it.method()), all(it.arguments()), frame.caller());
      case Term.Invoke it -> invoke(it, all(it.arguments()));
      case Term.AddressOf it -> {
        Model.Party imported = model.services.get(party.imports.get(it.service()));
        require(party.service != null || model.timeMs < imported.endMs);
        yield Values.of(imported.address);
      }
      case Term.Send _ -> throw new IllegalArgumentException("the model has no plain names");
      case Term.Schedule it ->
          orElse(schedule(it, all(it.arguments()), step(eval(it.timeMs()))), it.otherwise());
    };
  }

  private List<Object> all(List<Term> terms) {
    return terms.stream().map(this::eval).toList();
  }

  private Object step(Object value) {
    steps++;
    return value;
  }

  private Object orElse(Object value, Term otherwise) {
    require(value != Failure.FAILED || otherwise != null);
    return value == Failure.FAILED ? eval(otherwise) : value;
  }

  private Object bind(Binder binder, Object value) {
    if (binder instanceof Binder.Bind(int slot)) {
      frame.slots()[slot] = value;
    } else if (binder instanceof Binder.Fields(List<Binder> fields)) {
      for (int i = 0; i < fields.size(); i++) {
        bind(fields.get(i), Values.items(value).get(i));
      }
    }
    return Values.UNIT;
  }

  private Object assign(Term place, Object value) {
    if (place instanceof Term.Cell(int index)) {
      require(fits(frame.party().service.cells().get(index).type(), value));
      frame.party().cells.set(index, value);
    } else {
      frame.slots()[((Term.Local) place).slot()] = value;
    }
    return Values.UNIT;
  }

  private Object each(Term.Each loop) {
    List<?> items = Values.items(eval(loop.list()));
    require(items.size() <= loop.limit());
    List<Object> values = new ArrayList<>();
    for (Object item : items) {
      bind(loop.binder(), step(item));
      values.add(eval(loop.body()));
    }
    return loop.collects() ? values : Values.UNIT;
  }

  private Object apply(Primitive op, List<Term> operands) {
    List<Object> values = all(operands.subList(op.places(), operands.size()));
    steps += Prices.steps(op);
    if (op.places() > 0) {
      return onStack(op, operands, values.isEmpty() ? null : values.getFirst());
    }
    Model.Party party = frame.party();
    return switch (op) {
      case NOW -> BigInteger.valueOf(model.timeMs);
      case HEIGHT -> BigInteger.valueOf(model.height);
      case CALLER -> Values.of(frame.caller());
      case SELF -> Values.of(party.address);
      case ENDS_AT -> BigInteger.valueOf(newEnds.getOrDefault(party, party.endMs));
      case END_AT -> {
        if (!party.isEnding) {
          long soonestMs = Math.min(model.timeMs, party.endMs);
          newEnds.put(
              party, Math.max(soonestMs, Values.clamp(values.getFirst(), party.latestMs())));
        }
        yield Values.UNIT;
      }
      case EMIT, ANNOUNCE -> {
        boolean isHeard = op == Primitive.ANNOUNCE || fits(Type.ADDRESS, values.getFirst());
        events += isHeard ? 1 : 0;
        yield isHeard ? Values.UNIT : Failure.FAILED;
      }
      case UPGRADE -> {
        require(Upgrades.post(model, party, frame.caller(), payer, (Bytes) values.getFirst()));
        events++;
        yield Values.UNIT;
      }
      case COLLECT -> collect(hash(values.getFirst()), party.address);
      case ISSUED -> Values.of(party.issued(((BigInteger) values.getFirst()).intValue()));
      case MINT -> mint(new Holder(hash(values.get(0)), party.address), values.get(1));
      case FREEZE -> freeze(hash(values.get(0)), values.get(1), (Boolean) values.get(2));
      case ESTATE ->
          estate(
              hash(values.get(0)),
              hash(values.get(1)),
              (BigInteger) values.get(2),
              hash(values.get(3)));
      default -> Values.apply(op, values);
    };
  }

  /** The model does not say in which cut a service goes, so it knows only ids that never lived. */
  private Object estate(Hash asset, Hash id, BigInteger birth, Hash heir) {
    if (birth.signum() < 0 || birth.compareTo(BigInteger.valueOf(model.height)) >= 0) {
      return Failure.FAILED;
    }
    Hash address = Model.address(id, birth.longValue(), heir);
    if (isBarred(new Coins(asset, 1, address), heir)) {
      return Failure.FAILED;
    }
    give(collect(asset, address), heir);
    return Values.of(address);
  }

  private Coins collect(Hash asset, Hash address) {
    Long count = model.collectable.remove(new Holder(asset, address));
    return new Coins(asset, Objects.requireNonNullElse(count, 0L), address);
  }

  private Object mint(Holder issuer, Object amount) {
    long count = Values.clamp(amount, ServiceLimits.SUPPLY_MAX - model.supply(issuer.asset()));
    if (!amount.equals(BigInteger.valueOf(count)) || (count > 0 && model.frozen.contains(issuer))) {
      return Failure.FAILED;
    }
    model.worth.merge(issuer, count, Long::sum);
    return new Coins(issuer.asset(), count, issuer.address());
  }

  private Object freeze(Hash asset, Object address, boolean isFrozen) {
    if (!fits(Type.ADDRESS, address)) {
      return Failure.FAILED;
    } else if (isFrozen) {
      model.frozenNext.add(new Holder(asset, hash(address)));
    } else {
      model.frozenNext.remove(new Holder(asset, hash(address)));
    }
    events++;
    return Values.UNIT;
  }

  private boolean isBarred(Coins stack, Hash to) {
    return stack.count() > 0
        && !stack.home().equals(to)
        && (model.frozen.contains(stack.holder())
            || model.frozen.contains(new Holder(stack.asset(), to)));
  }

  private static Hash hash(Object bytes) {
    return Hash.read(((Bytes) bytes).array(), 0);
  }

  private Object onStack(Primitive op, List<Term> places, Object operand) {
    Coins stack = (Coins) eval(places.getFirst());
    return switch (op) {
      case COUNT -> Values.counted(stack);
      case HOME -> stack.count() == 0 ? Failure.FAILED : Values.of(stack.home());
      case ASSET -> Values.of(stack.asset());
      case BURN -> {
        if (!stack.asset().equals(frame.party().issued(0))
            || (stack.count() > 0 && model.frozen.contains(stack.holder()))) {
          yield Failure.FAILED;
        }
        model.worth.merge(
            stack.holder(), -take(places.getFirst(), stack.count()).count(), Long::sum);
        yield Values.UNIT;
      }
      case MOVE -> take(places.getFirst(), stack.count());
      case SPLIT -> {
        long count = Values.clamp(operand, stack.count());
        boolean hasEnough = operand.equals(BigInteger.valueOf(count));
        yield hasEnough ? take(places.getFirst(), count) : Failure.FAILED;
      }
      default -> {
        if (!fits(Type.ADDRESS, operand)) {
          yield Failure.FAILED;
        }
        Hash home = hash(operand);
        if (all(places.subList(0, op.places())).stream()
            .map(Coins.class::cast)
            .anyMatch(it -> isBarred(it, home) || !it.asset().equals(stack.asset()))) {
          yield Failure.FAILED;
        }
        long count = 0;
        for (Term place : places.subList(0, op.places())) {
          count += give(take(place, ((Coins) eval(place)).count()), home).count();
        }
        yield op == Primitive.DEPOSIT ? Values.UNIT : new Coins(stack.asset(), count, home);
      }
    };
  }

  private Coins take(Term place, long count) {
    Coins stack = (Coins) eval(place);
    assign(place, new Coins(stack.asset(), stack.count() - count, stack.home()));
    return new Coins(stack.asset(), count, stack.home());
  }

  private Coins give(Coins stack, Hash home) {
    require(!isBarred(stack, home));
    Coins given = new Coins(stack.asset(), stack.count(), home);
    model.worth.merge(stack.holder(), -stack.count(), Long::sum);
    model.worth.merge(given.holder(), stack.count(), Long::sum);
    if (stack.count() > 0 && stack.asset().equals(Values.TOKEN) && model.purses.add(home)) {
      model.gainTokens(payer, -Market.UNIT_TOKENS);
    }
    return given;
  }

  private Object giveAll(Object value, Hash home) {
    return switch (value) {
      case Coins it -> give(it, home);
      case Tuple it -> new Tuple(it.fields().stream().map(each -> giveAll(each, home)).toList());
      default -> value;
    };
  }

  private Object put(int table, Object key, Object value) {
    Service.Table declared = frame.party().service.tables().get(table);
    require(fits(declared.key(), key) && fits(declared.value(), value));
    remove(table, key);
    Model.Row old = removed.get(new RowId(frame.party().address, table, key));
    long units = Prices.rowRoom(declared);
    Hash depositor = old != null && old.units() == units ? old.depositor() : payer;
    frame.party().tables.get(table).put(key, new Model.Row(value, depositor, units));
    return Values.UNIT;
  }

  private Object remove(int table, Object key) {
    Model.Row row = frame.party().tables.get(table).remove(key);
    if (row != null) {
      removed.put(new RowId(frame.party().address, table, key), row);
    }
    return row == null ? Failure.FAILED : row.value();
  }

  private Object lookUp(Term.Lookup lookup, Object key) {
    Model.Row row = frame.party().tables.get(lookup.table()).get(key);
    return switch (lookup.mode()) {
      case GET -> row == null ? Failure.FAILED : Values.counted(row.value());
      case HAS -> row != null;
      case TAKE -> remove(lookup.table(), key);
      case REMOVE -> {
        remove(lookup.table(), key);
        yield Values.UNIT;
      }
    };
  }

  private Object scan(Term.Scan scan) {
    List<Object> under = all(scan.under());
    Object after = scan.after() == null ? null : eval(scan.after());
    steps++;
    Type keyType = frame.party().service.tables().get(scan.table()).key();
    require(after == null || fits(keyType, after));
    Map<Object, Model.Row> table = frame.party().tables.get(scan.table());
    List<Tuple> rows =
        table.keySet().stream()
            .filter(key -> after == null || Values.compare(key, after) > 0)
            .filter(
                key -> under.isEmpty() || under.equals(Values.items(key).subList(0, under.size())))
            .limit(scan.limit())
            .map(key -> new Tuple(List.of(key, table.get(key).value())))
            .toList();
    steps += Math.max(0, rows.size() - 1);
    if (scan.mode() == Term.Scan.Mode.ROWS) {
      return rows.stream().map(Values::counted).toList();
    }
    if (rows.isEmpty() || scan.mode() == Term.Scan.Mode.FIRST) {
      return rows.isEmpty() ? Failure.FAILED : Values.counted(rows.getFirst());
    }
    remove(scan.table(), rows.getFirst().fields().getFirst());
    return rows.getFirst();
  }

  private Object invoke(Term.Invoke invoke, List<Object> arguments) {
    Hash estate = invoke.estate() == null ? null : hash(eval(invoke.estate()));
    Model.Party from = frame.party();
    Model.Party callee = model.services.get(from.imports.get(invoke.service()));
    require(model.timeMs < newEnds.getOrDefault(callee, callee.endMs));
    for (Object argument : arguments) {
      require(
          !(argument instanceof Coins it && it.count() > 0 && model.frozen.contains(it.holder())));
    }
    String name = from.code().imports().get(invoke.service()).get(invoke.method()).name();
    Routine method = callee.service.methods().get(callee.service.indexOf(name));
    Hash caller =
        invoke.purse() < 0 ? from.address : from.call.instance().purses().get(invoke.purse());
    return giveAll(call(callee, method, arguments, estate == null ? caller : estate), caller);
  }

  private Object schedule(Term.Schedule timer, List<Object> arguments, Object time) {
    Routine method = frame.party().service.methods().get(timer.method());
    requireFit(method, arguments);
    long dueMs = Values.clamp(time, Long.MAX_VALUE);
    long price = Model.tokens(Prices.timer(method.signature()));
    long endMs = frame.party().committedEndMs;
    long presentMs = Math.min(model.timeMs, endMs);
    long filedMs =
        dueMs == model.timeMs
            ? presentMs
            : dueMs > model.dueMs ? dueMs : Math.max(dueMs, presentMs);
    boolean mayRenew =
        (frame.party().endMs > endMs || model.dueMs < endMs)
            && (filedMs <= endMs || EndMoves.byATimer(frame.party().code()));
    boolean isEndFinal =
        !frame.party().equals(starting) && !EndMoves.afterStart(frame.party().code());
    boolean neverFires = frame.party().isEnding || (isEndFinal && filedMs > frame.party().endMs);
    boolean owesElse = timer.otherwise() != null && !isAbort(timer.otherwise());
    if (!fits(Type.INT, time)
        || dueMs > frame.party().latestMs()
        || (neverFires && (timer.otherwise() != null || !frame.party().equals(turning)))
        || (timer.fuel() != null && model.timeMs >= endMs && !mayRenew)
        || (timer.fuel() != null && !fits(Type.TOKENS, eval(timer.fuel())))
        || (timer.fuel() != null && ((Coins) eval(timer.fuel())).count() < price)) {
      return Failure.FAILED;
    }
    if (frame.party().equals(starting) && !owesElse) {
      neededUntilMs = Math.max(neededUntilMs, filedMs);
    }
    Hash sponsor = timer.fuel() == null ? payer : take(timer.fuel(), price).home();
    LateElse late =
        new LateElse(
            frame.party().code(), timer, Arrays.asList(frame.slots().clone()), frame.caller());
    if (timer.fuel() == null && late.isOwed() && late.onlyTells()) {
      price += Math.max(0, late.steps() - method.cost().steps());
    }
    frame
        .party()
        .timers
        .add(new Model.Timer(filedMs, dueMs, method, arguments, sponsor, price, late));
    return Values.UNIT;
  }

  static boolean isAbort(Term term) {
    return term instanceof Term.Abort
        || (term instanceof Term.Block it
            && it.terms().size() == 1
            && isAbort(it.terms().getFirst()));
  }

  private void requireFit(Routine routine, List<Object> arguments) {
    List<Field> parameters = routine.signature().parameters();
    for (int i = 0; i < parameters.size(); i++) {
      require(fits(parameters.get(i).type(), arguments.get(i)));
    }
  }

  private boolean fits(Type type, Object value) {
    return Values.fits(type, value, frame.party());
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new Exit(null);
    }
  }
}
