/**
 * Pure functions of values: the primitives and pattern matching.
 *
 * <p>Each charges a {@link tollgate.machine.primitive.Meter} for its work before doing it. A charge
 * depends only on the values, never on their shape in memory or on what is cached, so a restored
 * machine meters exactly as one that never stopped.
 */
package tollgate.machine.primitive;
