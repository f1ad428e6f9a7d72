package tollgate.syntax.service;

import java.util.List;
import java.util.Set;
import tollgate.syntax.SyntaxException;

/**
 * What could be parsed of a file.
 *
 * @param skippedNames the names in text that did not parse, which may have declared them
 */
public record ServiceSource(
    List<Declaration> declarations, List<SyntaxException> errors, Set<String> skippedNames) {
  public List<String> parameterNames() {
    return declarations.stream()
        .filter(Declaration.Parameter.class::isInstance)
        .map(it -> ((Declaration.Parameter) it).name().text())
        .toList();
  }
}
