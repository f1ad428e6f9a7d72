package tollgate.soundness.services;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.runtime.DirectCall;
import tollgate.soundness.services.Values.Coins;
import tollgate.soundness.services.Values.Holder;

/**
 * What services mean, with no thought for speed. An abort puts back a copy of everything.
 *
 * <p>It keeps no balances, but each address's <b>worth</b>: all that would be in its purse if
 * everything went home. So a dropped stack needs no rule here, and checks the machine's.
 */
final class Model {
  /** What a call did. One that aborts has no events. */
  record Effect(boolean isAborted, long steps, int events) {}

  /** Its deposit is of so many units, which were enough when it was written. */
  record Row(Object value, Hash depositor, long units) {}

  /** New code, and what it holds until it is due. */
  record Posted(Program program, long dueMs, Hash payer, Cost held) {}

  /** It holds so many tokens. */
  record Timer(
      long dueMs,
      long askedMs,
      Routine method,
      List<Object> arguments,
      Hash payer,
      long tokens,
      LateElse late) {}

  /** A service, or a block while it runs. */
  static final class Party {
    final DirectCall call;
    final Hash address;
    final List<Object> cells = new ArrayList<>();
    final List<NavigableMap<Object, Row>> tables = new ArrayList<>();
    final List<Timer> timers = new ArrayList<>();
    Program program;
    Service service;
    List<Hash> imports;
    Posted posted;

    /** The deposit of the upgrade that is in force. */
    Coins codeDeposit = Coins.tokens(0, Hash.ZERO);

    long endMs;
    long committedEndMs;
    boolean isEnding;
    boolean isGone;

    Party(DirectCall call, Hash address) {
      this.call = call;
      this.address = address;
      this.program = first();
      this.service = program.service();
      this.imports = call.imports();
    }

    Hash id() {
      return call.id();
    }

    Program first() {
      return call.instance().program().program();
    }

    String label() {
      return program.header().publications().getFirst().label();
    }

    Direct code() {
      return program.direct();
    }

    Hash payer() {
      return call.instance().purses().getFirst();
    }

    /** The deposit for the service itself, and what its end holds. */
    long prepaid() {
      Instance instance = call.instance();
      Cost entry = first().direct().entry().cost();
      long room = DirectCall.depositUnits(instance, call.intent()) - entry.room();
      long fuel = instance.fuel() - instance.unwrapSteps() - entry.steps();
      return tokens(new Cost(fuel, room, 0));
    }

    Hash asset(Type stack) {
      int index = stack.bound() - Type.FIRST_NAMED_ASSET;
      List<Data> arguments = call.instance().arguments();
      if (index >= arguments.size()) {
        return issued(index - arguments.size());
      }
      return index < 0
          ? Values.TOKEN
          : Hash.read(((Data.Blob) arguments.get(index)).value().array(), 0);
    }

    Hash issued(int index) {
      return new Encoder()
          .text("asset")
          .hash(call.id())
          .text(service.assets().get(index).name())
          .digest();
    }

    long latestMs() {
      Service.Ending ending = service.ending();
      return ending == null ? Long.MAX_VALUE : call.instance().valueOf(ending.latestMs()).size();
    }

    private Party copy() {
      Party copy = new Party(call, address);
      copy.program = program;
      copy.service = service;
      copy.imports = imports;
      copy.posted = posted;
      copy.codeDeposit = codeDeposit;
      copy.cells.addAll(cells);
      tables.forEach(table -> copy.tables.add(new TreeMap<>(table)));
      copy.timers.addAll(timers);
      copy.endMs = endMs;
      copy.isEnding = isEnding;
      copy.isGone = isGone;
      return copy;
    }
  }

  Map<Hash, Party> services = new LinkedHashMap<>();
  Map<Holder, Long> worth = new HashMap<>();
  Set<Hash> purses = new HashSet<>(Market.GENESIS.keySet());
  Map<Holder, Long> collectable = new HashMap<>();
  Set<Holder> frozen = Set.of();
  Set<Holder> frozenNext = new HashSet<>();
  long height;

  /** When the present transaction fell due. */
  long dueMs;

  /** Whether a timer or an end is running, and no call. */
  boolean isTurn;

  long timeMs;

  Model() {
    Market.GENESIS.forEach(this::gainTokens);
  }

  /**
   * Fires what is due, ends what has ended, and then runs the calls.
   *
   * @param lodged the deposits of accounts, by payer. The model does not say which of two services'
   *     timers comes first, nor in which cut an heir is paid, so it does not know who opened each
   */
  List<Effect> cut(long elapsedMs, List<DirectCall> calls, Map<Hash, Long> lodged) {
    height++;
    timeMs += elapsedMs;
    collectable = balances();
    lodged.forEach(
        (payer, tokens) -> collectable.merge(Holder.ofTokens(payer), -tokens, Long::sum));
    frozen = Set.copyOf(frozenNext);
    isTurn = true;
    for (Hash id : List.copyOf(services.keySet())) {
      catchUp(id);
    }
    isTurn = false;
    return calls.stream().map(this::run).toList();
  }

  /** Each address's worth, less what services hold for it. */
  Map<Holder, Long> balances() {
    Map<Holder, Long> free = new HashMap<>(worth);
    services.values().stream()
        .flatMap(party -> held(party).stream())
        .flatMap(Values::stacks)
        .forEach(coins -> free.merge(coins.holder(), -coins.count(), Long::sum));
    return free;
  }

  void gainTokens(Hash address, long tokens) {
    worth.merge(Holder.ofTokens(address), tokens, Long::sum);
  }

  long supply(Hash asset) {
    return worth.entrySet().stream()
        .filter(it -> it.getKey().asset().equals(asset))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  List<Hash> assets() {
    return services.values().stream()
        .filter(it -> !it.service.assets().isEmpty())
        .map(it -> it.issued(0))
        .toList();
  }

  /** The heir of a service that has gone, and any other address as it is. */
  Hash successor(Hash address) {
    return services.values().stream()
        .filter(party -> party.isGone && party.address.equals(address))
        .map(party -> successor(heir(party.call.instance())))
        .findFirst()
        .orElse(address);
  }

  private List<Object> held(Party party) {
    if (party.isGone) {
      return List.of();
    }
    List<Object> held = new ArrayList<>(party.cells);
    held.add(Coins.tokens(party.prepaid(), party.payer()));
    held.add(party.codeDeposit);
    if (party.posted != null) {
      held.add(Coins.tokens(tokens(party.posted.held()), party.posted.payer()));
    }
    for (Map<Object, Row> table : party.tables) {
      for (Row row : table.values()) {
        long deposit = Market.UNIT_TOKENS * row.units();
        held.addAll(List.of(row.value(), Coins.tokens(deposit, row.depositor())));
      }
    }
    for (Timer timer : party.timers) {
      held.addAll(timer.arguments());
      held.add(Coins.tokens(timer.tokens(), timer.payer()));
    }
    return held;
  }

  static Hash address(Hash id, long birth, Hash heir) {
    return new Encoder().u8('S').hash(id).nat(birth).hash(heir).digest();
  }

  static long tokens(Cost cost) {
    return cost.steps() + Market.UNIT_TOKENS * cost.room();
  }

  private void catchUp(Hash id) {
    for (Party party = services.get(id); !party.isGone; party = services.get(id)) {
      Timer next =
          party.timers.stream()
              .min(Comparator.comparingLong(Timer::dueMs).thenComparingLong(Timer::askedMs))
              .orElse(null);
      long untilMs = Math.min(timeMs, party.endMs);
      long upgradeMs = party.posted == null ? Long.MAX_VALUE : party.posted.dueMs();
      if (next != null && next.dueMs() <= Math.min(untilMs, upgradeMs)) {
        party.timers.remove(next);
        begin(next.dueMs());
        Routine inForce = party.service.method(next.method().signature().name());
        attempt(party, inForce, next.arguments(), next.payer());
      } else if (upgradeMs <= untilMs) {
        upgrade(party);
      } else if (next != null && timeMs >= party.endMs) {
        if (!settle(id, next)) {
          return;
        }
      } else {
        if (timeMs >= party.endMs) {
          party.isEnding = true;
          begin(timeMs);
          attempt(party, party.service.ending().onEnd(), List.of(), party.payer());
          services.get(id).isGone = true;
        }
        return;
      }
    }
  }

  /** If the new code's entry aborts, the old code stays. */
  private void upgrade(Party party) {
    Posted due = party.posted;
    party.posted = null;
    begin(timeMs);
    attempt(
        party,
        due.payer(),
        activation -> {
          List<Object> noDraws = Upgrades.install(party, due);
          return activation.run(party, party.code().entry(), noDraws);
        });
  }

  /** For a timer past the end. Returns false if it waits for its turn. */
  private boolean settle(Hash id, Timer timer) {
    LateElse late = timer.late();
    boolean keepsTurn = late.isOwed() && !late.onlyTells();
    int position = services.get(id).timers.indexOf(timer);
    services.get(id).timers.remove(position);
    services.get(id).isEnding = true;
    if (late.isOwed() && late.runs()) {
      Party party = services.get(id);
      begin(party.endMs);
      Effect effect = attempt(party, timer.payer(), it -> it.runElse(party, late));
      keepsTurn &= effect.isAborted();
      gainTokens(timer.payer(), keepsTurn ? effect.steps() : 0);
    }
    boolean waits = keepsTurn && timer.dueMs() > timeMs;
    if (waits) {
      services.get(id).timers.add(position, timer);
    } else if (keepsTurn) {
      begin(timer.dueMs());
      attempt(services.get(id), timer.method(), timer.arguments(), timer.payer());
    }
    services.get(id).isEnding = false;
    return !waits;
  }

  private void begin(long sinceMs) {
    dueMs = sinceMs;
    services.values().forEach(it -> it.committedEndMs = it.endMs);
  }

  private Effect run(DirectCall call) {
    begin(timeMs);
    Instance instance = call.instance();
    Hash address = address(call.id(), height, heir(instance));
    Party party = new Party(call, address);
    if (party.service != null) {
      party.service.cells().forEach(cell -> party.cells.add(Values.blank(cell.type(), party)));
      party.service.tables().forEach(_ -> party.tables.add(new TreeMap<>(Values::compare)));
      party.endMs = party.latestMs();
      party.committedEndMs = party.endMs;
    }
    List<Object> draws = new ArrayList<>();
    for (Header.Draw draw : instance.program().program().header().draws()) {
      Hash asset = party.asset(party.code().draws().get(draws.size()));
      draws.add(
          new Coins(asset, instance.drawAmount(draws.size()), instance.purses().get(draw.purse())));
    }
    gainTokens(party.payer(), -instance.unwrapSteps());
    if (party.service != null
        && call.imports().stream()
            .anyMatch(
                id ->
                    timeMs >= services.get(id).endMs
                        || (party.service.ending() == null
                            && services.get(id).service.ending() != null))) {
      return new Effect(true, instance.unwrapSteps(), 0);
    }
    Effect effect = attempt(party, party.code().entry(), draws, party.payer());
    return new Effect(effect.isAborted(), instance.unwrapSteps() + effect.steps(), effect.events());
  }

  private Effect attempt(Party party, Routine routine, List<Object> arguments, Hash payer) {
    return attempt(party, payer, it -> it.run(party, routine, arguments));
  }

  private Effect attempt(Party party, Hash payer, Function<Activation, Effect> code) {
    var oldServices = new LinkedHashMap<>(services);
    oldServices.replaceAll((_, each) -> each.copy());
    var oldWorth = new HashMap<>(worth);
    var oldFrozen = new HashSet<>(frozenNext);
    var oldPurses = new HashSet<>(purses);
    var oldCollectable = new HashMap<>(collectable);
    if (party.service != null) {
      services.put(party.call.id(), party);
    }
    Effect effect = code.apply(new Activation(this, payer));
    if (effect.isAborted()) {
      services = oldServices;
      worth = oldWorth;
      purses = oldPurses;
      frozenNext = oldFrozen;
      collectable = oldCollectable;
    }
    gainTokens(payer, -effect.steps());
    return effect;
  }

  private static Hash heir(Instance instance) {
    Service service = instance.program().program().service();
    return service == null || service.ending() == null
        ? Hash.ZERO
        : Hash.read(((Data.Blob) instance.valueOf(service.ending().heir())).value().array(), 0);
  }
}
