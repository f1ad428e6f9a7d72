/**
 * Tests of the promise that accepted programs never run dry, whatever runs beside them.
 *
 * <p>A {@code Generator} writes reckless programs, and a {@code Fitter} gives them the least
 * annotations that a checker accepts, deleting what it never will. So any token that a checker
 * forgets is missing at run time. The programs run on the {@code Reference} under random schedules,
 * and on the real machine. {@code Weakening} lists broken checkers that this search must catch.
 */
package tollgate.soundness;
