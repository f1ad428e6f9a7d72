/**
 * The {@code tollgate} command.
 *
 * <p>Each subpackage lists its commands in a {@code Commands} class. A command is an {@link
 * tollgate.cli.Action} with picocli annotations, and speaks only through its {@link
 * tollgate.cli.Console}. With {@code --json}, standard output carries exactly one object, and
 * progress goes to standard error. Exit 0 means that it worked, 1 that the input or the result was
 * bad, and 2 that the call was.
 */
package tollgate.cli;
