/**
 * Source text to a syntax tree: all of Rholang, the cost-accounting paper's notation, and
 * Tollgate's additions.
 *
 * <p>Rules of this package:
 *
 * <ul>
 *   <li>It knows nothing of scopes, sorts or costs. Patterns and processes share one tree, as they
 *       share one grammar.
 *   <li>Tollgate's own words ({@code try}, {@code publish}, {@code split}...) are keywords only
 *       where Rholang has no reading, so no Rholang program changes its meaning.
 *   <li>Any text gives a tree or a {@link tollgate.syntax.SyntaxException} with a position. A tree
 *       is never deeper than {@link tollgate.syntax.Parser#DEPTH_MAX}, so later passes may recurse.
 * </ul>
 */
package tollgate.syntax;
