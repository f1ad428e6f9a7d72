package tollgate.compiler;

import java.util.List;
import tollgate.kernel.Program;

/** What came of compiling a source. */
public sealed interface Compilation {
  /**
   * A priced program without its source, for the checker.
   *
   * @param offers none of its methods, if it is a block
   * @param source the text to carry: the given one, with what it takes from its imports
   * @param faults why it should not be deployed. They are no reason to turn a running service's
   *     callers away
   */
  record Compiled(
      Program program,
      List<ServiceImport> imports,
      ServiceInterface offers,
      String source,
      List<Diagnostic> faults)
      implements Compilation {}

  /** One or more errors, in the order of the text. */
  record Failed(List<Diagnostic> errors) implements Compilation {}
}
