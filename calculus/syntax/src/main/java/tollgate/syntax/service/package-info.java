/**
 * The text of a service or an {@code atomic} block, to its syntax tree.
 *
 * <p>Any text gives a tree and a list of errors. A statement or declaration that does not parse is
 * skipped, so that one reading finds every error. The grammar shares only its tokens with plain
 * Rholang's, and reads no text that is a plain program.
 */
package tollgate.syntax.service;
