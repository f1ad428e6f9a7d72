package tollgate.soundness.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.AssetAccount;
import tollgate.machine.Progress;
import tollgate.runtime.DirectCall;
import tollgate.runtime.Query;
import tollgate.runtime.Result;
import tollgate.soundness.services.Values.Holder;
import tollgate.soundness.services.Values.Tuple;

/** Random deployments on the real evaluator and on the model, which must agree after every cut. */
final class Story {
  final Market market = new Market();
  final Model model = new Model();
  final Random random;
  final ProgramGenerator programs;

  int restartsInFour = 1;

  Story(long seed) {
    random = new Random(new Random(seed).nextLong());
    programs = new ProgramGenerator(random);
  }

  Story run(int cuts) {
    for (int i = 0; i < cuts; i++) {
      Stream<DirectCall> calls = Stream.generate(this::deployment).limit(random.nextInt(4));
      cut(random.nextInt(20), Stream.concat(posting().stream(), calls).toList());
    }
    market.checkNoneRanOut();
    return this;
  }

  /** Lets every service end that can. Each must then be gone. */
  Story windUp() {
    for (int i = 0; i < 4; i++) {
      cut(1000, List.of());
    }
    model.services.forEach(
        (id, it) -> assertThat(market.has(id)).isEqualTo(it.service.ending() == null));
    market.checkNoneRanOut();
    return this;
  }

  private void cut(long elapsedMs, List<DirectCall> calls) {
    Map<Hash, Long> lodged = market.lodged();
    assertThat(market.cut(elapsedMs, calls).stream().map(Story::effect).toList())
        .as("cut %d", model.height + 1)
        .isEqualTo(model.cut(elapsedMs, calls, lodged));
    if (random.nextInt(4) < restartsInFour) {
      market.restart();
    }
    living().forEach(this::compareState);
    assertThat(bySuccessor(settledBalances())).isEqualTo(bySuccessor(model.balances()));
    assertThat(
            market.accounts().stream()
                .filter(AssetAccount::isFrozen)
                .map(it -> new Holder(it.asset(), it.purse())))
        .containsExactlyInAnyOrderElementsOf(model.frozenNext);
    model.assets().forEach(it -> assertThat(market.supply(it)).isEqualTo(model.supply(it)));
  }

  List<Model.Party> living() {
    return model.services.values().stream().filter(it -> model.timeMs < it.endMs).toList();
  }

  /** There is no merge here, so it draws little enough for a whole cut to be covered. */
  List<Data> arguments(List<Hash> purses) {
    List<Hash> assets = new ArrayList<>(model.assets());
    assets.add(Values.TOKEN);
    Hash money = assets.get(random.nextInt(10) == 0 ? random.nextInt(assets.size()) : 0);
    return ProgramGenerator.arguments(
        random.longs(random.nextInt(4), -1, 4).<Data>mapToObj(Data.Int::new).toList(),
        money,
        Math.min(500, market.drawable(money, purses.get(1)) / 10));
  }

  List<Hash> purses() {
    return random.ints(3, 0, Market.USERS.size()).mapToObj(Market.USERS::get).toList();
  }

  DirectCall sign(VerifiedProgram program, List<Hash> imports) {
    return sign(program, imports, purses());
  }

  private DirectCall sign(VerifiedProgram program, List<Hash> imports, List<Hash> purses) {
    return market.sign(program.instantiate(arguments(purses), purses).instanceOrThrow(), imports);
  }

  /** One at a time, since the model does not say which of two services is upgraded first. */
  private Optional<DirectCall> posting() {
    if (living().isEmpty()
        || random.nextInt(4) > 0
        || model.services.values().stream().anyMatch(it -> it.posted != null && !it.isGone)) {
      return Optional.empty();
    }
    Model.Party party = Library.pick(random, living());
    Model.Party partner = Library.pick(random, living());
    if (party.service.upgrading() == null) {
      return Optional.empty();
    }
    // Nor does it say when one that has ended is gone.
    boolean lasts = partner.service.ending() == null;
    VerifiedProgram block = programs.posting(party, lasts ? List.of(partner) : List.of());
    List<Hash> purses = new ArrayList<>(purses());
    if (random.nextInt(8) > 0) {
      purses.set(1, party.call.instance().purses().get(1));
    }
    return Optional.of(sign(block, List.of(party.id()), purses));
  }

  private DirectCall deployment() {
    List<Model.Party> living = living();
    List<Model.Party> imports =
        living.isEmpty() ? living : random.ints(2, 0, living.size()).mapToObj(living::get).toList();
    var assumed = imports.stream().map(it -> ProgramGenerator.assumed(it.service)).toList();
    boolean isService = random.nextInt(1 + 4 * living.size() * living.size()) == 0;
    boolean issues = model.assets().isEmpty() || random.nextInt(8) == 0;
    return sign(
        isService ? programs.service(assumed, model.timeMs, issues) : programs.block(assumed),
        imports.stream().map(it -> it.call.id()).toList());
  }

  private void compareState(Model.Party party) {
    Hash id = party.call.id();
    for (int i = 0; i < party.cells.size(); i++) {
      String name = party.service.cells().get(i).name();
      assertThat(market.read(id, new Query.Cell(name)))
          .as("cell %s", name)
          .isEqualTo(Values.toData(party.cells.get(i)));
    }
    for (int i = 0; i < party.tables.size(); i++) {
      String name = party.service.tables().get(i).name();
      List<Tuple> rows = new ArrayList<>();
      party.tables.get(i).forEach((key, row) -> rows.add(new Tuple(List.of(key, row.value()))));
      assertThat(market.read(id, new Query.Rows(name, List.of(), null, Query.Rows.ROWS_MAX)))
          .as("table %s", name)
          .isEqualTo(Values.toData(rows));
    }
  }

  /** The model does not say in which cut an ended service's own deposit and its estate pass. */
  private Map<Holder, Long> settledBalances() {
    Map<Holder, Long> balances = new HashMap<>(market.assetBalances());
    market.balances.forEach((purse, tokens) -> balances.put(Holder.ofTokens(purse), tokens));
    market
        .lodged()
        .forEach((purse, tokens) -> balances.merge(Holder.ofTokens(purse), tokens, Long::sum));
    for (Hash payer : market.estateDepositors()) {
      balances.merge(Holder.ofTokens(payer), Market.UNIT_TOKENS, Long::sum);
    }
    for (Model.Party party : model.services.values()) {
      if (party.isGone && market.has(party.call.id())) {
        long deposit = party.prepaid() - Model.tokens(party.service.ending().onEnd().cost());
        balances.merge(Holder.ofTokens(party.payer()), deposit, Long::sum);
        balances.merge(party.codeDeposit.holder(), party.codeDeposit.count(), Long::sum);
      }
    }
    return balances;
  }

  private Map<Holder, Long> bySuccessor(Map<Holder, Long> balances) {
    Map<Holder, Long> sums = new HashMap<>();
    balances.forEach(
        (it, count) ->
            sums.merge(new Holder(it.asset(), model.successor(it.address())), count, Long::sum));
    sums.values().removeIf(tokens -> tokens == 0);
    return sums;
  }

  private static Model.Effect effect(Result result) {
    Progress it = result.progress();
    return new Model.Effect(!it.notices().isEmpty(), it.reductions(), it.events().size());
  }
}
