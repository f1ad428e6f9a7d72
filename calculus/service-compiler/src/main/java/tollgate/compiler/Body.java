package tollgate.compiler;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Term;
import tollgate.syntax.service.Node;

/** One routine while it is compiled: what its parts share. */
final class Body {
  final Globals globals;
  final Diagnostics errors;
  final Frame frame;
  final Effects effects = new Effects();
  final Expressions expressions = new Expressions(this);
  final Statements statements = new Statements(this);
  final Branches branches = new Branches(this);
  final Variables variables = new Variables(this);
  final Calls calls = new Calls(this);

  /** The types of the values that it returns. */
  final List<SourceType> returned = new ArrayList<>();

  /** Null if it is whatever the routine returns. */
  final @Nullable SourceType result;

  boolean mayDraw;
  boolean isPublic;

  /** Whom an {@code atomic} block speaks for. */
  Speaker speaker = Speaker.NO_ONE;

  Body(Globals globals, @Nullable SourceType result, int firstSlot) {
    this.globals = globals;
    this.errors = globals.errors;
    this.result = result;
    this.frame = new Frame(globals, firstSlot);
  }

  Value value(Node node) {
    return expressions.value(node, null);
  }

  Term expect(Node node, SourceType type) {
    return expressions.expect(node, type).term();
  }
}
