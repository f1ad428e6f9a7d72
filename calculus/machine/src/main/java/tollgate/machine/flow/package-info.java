/**
 * What the machine reads off a program's code before it runs it: where each send's name comes from,
 * which receives ask who is calling, and which terms lead to {@code retire()}.
 *
 * <p>A proof says none of this, so it holds for every program whenever it was proved. Reading takes
 * one pass or two, in time linear in the code.
 */
package tollgate.machine.flow;
