package tollgate.compiler;

import java.util.List;
import java.util.stream.Stream;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Term;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;

/** Short ways to build the kernel's terms. */
final class Terms {
  private Terms() {}

  static Position positionOf(int at) {
    return new Position(tollgate.kernel.Position.line(at), tollgate.kernel.Position.column(at), 0);
  }

  static int at(Node node) {
    return at(node.at());
  }

  static int at(Position place) {
    return tollgate.kernel.Position.of(place.line(), place.column());
  }

  static Term apply(Node node, Primitive op, Term... operands) {
    return new Term.Apply(at(node), op, List.of(operands), null);
  }

  static Term sequence(List<Term> first, Term last) {
    return first.isEmpty()
        ? last
        : new Term.Block(Stream.concat(first.stream(), Stream.of(last)).toList());
  }

  static Term dropped(Term term) {
    return sequence(List.of(term), Term.UNIT);
  }

  static boolean is(Term term, Primitive op) {
    return term instanceof Term.Apply it && it.op() == op;
  }
}
