package tollgate.syntax.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import tollgate.syntax.Cursor;
import tollgate.syntax.Position;
import tollgate.syntax.SyntaxException;
import tollgate.syntax.Token;
import tollgate.syntax.Token.Kind;

/** Collects syntax errors, and finds where to read on after each. */
final class Recovery {
  private static final Set<String> MEMBERS =
      Set.of("cell", "table", "method", "view", "private", "on");

  final List<SyntaxException> errors = new ArrayList<>();
  final Set<String> skippedNames = new HashSet<>();

  private final Cursor cursor;
  private final Set<Integer> lines = new HashSet<>();

  /** Where each part that has been read ends, so that no error around it reads it again. */
  private final Map<Position, Position> ends = new HashMap<>();

  Recovery(Cursor cursor) {
    this.cursor = cursor;
  }

  /** A line's later errors mostly follow from its first, and are left out. */
  void report(SyntaxException error) {
    if (lines.add(error.position().line())) {
      errors.add(error);
    }
  }

  void report(Position at, String message) {
    report(new SyntaxException(at, message));
  }

  boolean atEnd() {
    return cursor.peek().kind() == Kind.END;
  }

  /** Whether a line starts a member of a service, which no statement can do. */
  boolean atMember() {
    Token next = cursor.peek(1);
    return cursor.startsLine()
        && cursor.peek().kind() == Kind.IDENTIFIER
        && MEMBERS.contains(cursor.peek().text())
        && next.kind() == Kind.IDENTIFIER
        && next.at().line() == cursor.here().line();
  }

  /**
   * Parses one part. If that fails, skips past the error to the next place outside the part's
   * brackets where another can start.
   */
  boolean attempt(Runnable part, BooleanSupplier canStart) {
    Position start = cursor.here();
    try {
      part.run();
      return true;
    } catch (SyntaxException error) {
      report(error);
      int reached = Math.max(cursor.here().token(), start.token() + 1);
      cursor.moveTo(start);
      skip(reached, start.column(), canStart);
      return false;
    } finally {
      ends.put(start, cursor.here());
    }
  }

  private void skip(int reached, int column, BooleanSupplier canStart) {
    int braces = 0;
    int brackets = 0;
    while (!atEnd()) {
      // A bracket that is never closed ends with the lines that are indented under it.
      boolean isOutside = braces <= 0 && (brackets <= 0 || cursor.here().column() <= column);
      if (cursor.here().token() >= reached
          && (atMember()
              || (braces <= 0 && cursor.at("}"))
              || (isOutside && canStart.getAsBoolean()))) {
        return;
      }
      Position end = ends.get(cursor.here());
      if (end != null && end.token() > cursor.here().token()) {
        cursor.moveTo(end);
        continue;
      }
      Token token = cursor.next();
      braces += token.is("{") ? 1 : token.is("}") ? -1 : 0;
      brackets += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
      if (token.kind() == Kind.IDENTIFIER) {
        skippedNames.add(token.text());
      }
    }
  }
}
