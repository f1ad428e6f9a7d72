package tollgate.soundness.services;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Program;
import tollgate.kernel.check.Checker;
import tollgate.kernel.service.AddedImports;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.Type;
import tollgate.soundness.services.Values.Coins;
import tollgate.soundness.services.Values.Tuple;

/** What upgrades mean in the {@link Model}. Unlike the machine, it widens every row at once. */
final class Upgrades {
  private Upgrades() {}

  /** Whether it is taken. The generator has seen to it that the code keeps what it must. */
  static boolean post(Model model, Model.Party party, Hash caller, Hash payer, Bytes code) {
    Program next = Checker.check(code.array()).orThrow().program();
    if (!caller.equals(party.call.instance().purses().get(1))
        || added(party, next).anyMatch(it -> leads(model, it, party.id()))) {
      return false;
    }
    long cellBytes =
        Prices.bytesMax(next.service().cells()) - Prices.bytesMax(party.first().service().cells());
    long noticeMs = party.call.instance().valueOf(party.service.upgrading().noticeMs()).size();
    party.posted =
        new Model.Posted(
            next, model.timeMs + noticeMs, payer, Prices.upgrade(code.length(), cellBytes));
    return true;
  }

  /** Returns the arguments of the new code's entry. */
  static List<Object> install(Model.Party party, Model.Posted due) {
    Program next = due.program();
    party.imports = Stream.concat(party.imports.stream(), added(party, next)).toList();
    party.program = next;
    party.service = next.service();
    Cost kept = new Cost(0, due.held().room() - Prices.UPGRADE_ENTRY.room(), 0);
    party.codeDeposit = Coins.tokens(Model.tokens(kept), due.payer());
    party.service.cells().stream()
        .skip(party.cells.size())
        .forEach(it -> party.cells.add(Values.blank(it.type(), party)));
    for (int i = 0; i < party.tables.size(); i++) {
      Type type = party.service.tables().get(i).value();
      party.tables.get(i).replaceAll((_, row) -> widened(row, type, party));
    }
    return next.direct().draws().stream().map(it -> Values.blank(it, party)).toList();
  }

  private static Model.Row widened(Model.Row row, Type type, Model.Party party) {
    if (!(row.value() instanceof Tuple(List<?> old))) {
      return row;
    }
    List<Object> columns = new ArrayList<>(old);
    type.parts().stream().skip(old.size()).forEach(it -> columns.add(Values.blank(it, party)));
    return new Model.Row(new Tuple(columns), row.depositor(), row.units());
  }

  private static Stream<Hash> added(Model.Party party, Program next) {
    return AddedImports.after(party.imports.size(), next).stream().map(AddedImports.Pin::id);
  }

  private static boolean leads(Model model, Hash from, Hash to) {
    return from.equals(to)
        || model.services.get(from).imports.stream().anyMatch(it -> leads(model, it, to));
  }
}
