package tollgate.runtime;

import java.util.ArrayList;
import java.util.List;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Measure;
import tollgate.kernel.Position;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Sort;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/** The plain program that sends one message of a shape, and does nothing else. */
final class Postman {
  private Postman() {}

  /** It takes each field as an argument, and draws each stack from a purse of its own. */
  static VerifiedProgram of(Shape shape) {
    List<Header.Parameter> parameters = new ArrayList<>();
    List<String> purses = new ArrayList<>(Header.PLAIN.purses());
    List<Header.Draw> draws = new ArrayList<>();
    for (Sort field : shape.fields()) {
      if (field == Sort.Basic.STACK) {
        Linear count = new Linear(0, List.of(new Linear.Term(1, Measure.of(parameters.size()))));
        draws.add(new Header.Draw(purses.size(), new Header.Amount.Money(count)));
        purses.add("");
      }
      parameters.add(
          new Header.Parameter(
              "", field == Sort.Basic.STACK ? Sort.Basic.NAT : (Sort.Basic) field));
    }
    List<Header.Import> name = List.of(new Header.Import("", ChannelType.of(shape)));
    Header header = new Header(parameters, purses, name, List.of(), List.of(), draws);

    List<Expr> fields = new ArrayList<>();
    int draw = header.firstDrawSlot();
    for (Sort field : shape.fields()) {
      fields.add(new Expr.Var(field == Sort.Basic.STACK ? draw++ : fields.size()));
    }
    Proc send =
        new Proc.Send(Position.NONE, new Expr.Var(header.firstDrawSlot() - 1), shape, fields);
    Linear fuel = Linear.of(Steps.SEND + shape.toll().constant());
    return Checker.check(ProgramCodec.encode(new Program(header, fuel, send, ""))).orThrow();
  }
}
