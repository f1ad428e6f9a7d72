package tollgate.soundness.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Progress;
import tollgate.runtime.DirectCall;
import tollgate.runtime.Query;
import tollgate.runtime.Result;
import tollgate.soundness.services.Values.Tuple;

/** Random deployments on the real evaluator and on the model, which must agree after every cut. */
final class Story {
  final Market market = new Market();
  final Model model = new Model();
  final Random random;
  final ProgramGenerator programs;

  Story(long seed) {
    random = new Random(new Random(seed).nextLong());
    programs = new ProgramGenerator(random);
  }

  Story run(int cuts) {
    for (int i = 0; i < cuts; i++) {
      cut(random.nextInt(20), Stream.generate(this::deployment).limit(random.nextInt(4)).toList());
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
    assertThat(market.cut(elapsedMs, calls).stream().map(Story::effect).toList())
        .as("cut %d", model.height + 1)
        .isEqualTo(model.cut(elapsedMs, calls));
    if (random.nextInt(4) == 0) {
      market.restart();
    }
    living().forEach(this::compareState);
    assertThat(bySuccessor(settledBalances())).isEqualTo(bySuccessor(model.balances()));
  }

  List<Model.Party> living() {
    return model.services.values().stream().filter(it -> model.timeMs < it.endMs).toList();
  }

  List<Data> arguments() {
    return List.of(
        new Data.ListOf(
            random.longs(random.nextInt(4), -1, 4).<Data>mapToObj(Data.Int::new).toList()));
  }

  List<Hash> purses() {
    return random.ints(3, 0, Market.USERS.size()).mapToObj(Market.USERS::get).toList();
  }

  DirectCall sign(VerifiedProgram program, List<Hash> imports) {
    return market.sign(program.instantiate(arguments(), purses()).instanceOrThrow(), imports);
  }

  private DirectCall deployment() {
    List<Model.Party> living = living();
    List<Model.Party> imports =
        living.isEmpty() ? living : random.ints(2, 0, living.size()).mapToObj(living::get).toList();
    var assumed = imports.stream().map(it -> it.service.published()).toList();
    boolean isService = random.nextInt(1 + 4 * living.size() * living.size()) == 0;
    return sign(
        isService ? programs.service(assumed, model.timeMs) : programs.block(assumed),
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
  private Map<Hash, Long> settledBalances() {
    Map<Hash, Long> balances = new HashMap<>(market.balances);
    for (Model.Party party : model.services.values()) {
      if (party.isGone && market.has(party.call.id())) {
        long deposit = party.prepaid() - Model.tokens(party.service.ending().onEnd().cost());
        balances.merge(party.payer(), deposit, Long::sum);
      }
    }
    return balances;
  }

  private Map<Hash, Long> bySuccessor(Map<Hash, Long> balances) {
    Map<Hash, Long> sums = new TreeMap<>();
    balances.forEach((address, tokens) -> sums.merge(model.successor(address), tokens, Long::sum));
    sums.values().removeIf(tokens -> tokens == 0);
    return sums;
  }

  private static Model.Effect effect(Result result) {
    Progress it = result.progress();
    return new Model.Effect(!it.notices().isEmpty(), it.reductions(), it.events().size());
  }
}
