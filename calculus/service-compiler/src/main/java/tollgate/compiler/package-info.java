/**
 * Checks the source of a service or an {@code atomic} block, and lowers it to the kernel's terms,
 * in one walk.
 *
 * <p>It is not trusted: the kernel's checker prices what it makes, and checks it again. Its own job
 * is to name every mistake at once, and to refuse code that would not do what it seems to. It knows
 * nothing of a path but which stacks have been moved on it.
 *
 * <p>Read in this order: {@code ServiceCompiler}, {@code Declarations}, {@code Methods}, {@code
 * Statements} and {@code Expressions}, which hands each node to its rule. {@code
 * journal/services-language.md} has the reasons for the rules.
 */
package tollgate.compiler;
