/**
 * The versions of the rules that share this machine. They differ only where the code asks {@link
 * tollgate.machine.edition.Edition#has}, so the uses of {@link tollgate.machine.edition.Gate} list
 * every difference.
 *
 * <p>Work is part of a cut's result: ticks decide where slices end, and loads count as ticks. So a
 * gate comes before any read or charge that older rules did not make.
 */
@NullMarked
package tollgate.machine.edition;

import org.jspecify.annotations.NullMarked;
