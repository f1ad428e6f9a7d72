/**
 * The figures of a run, computed from its record.
 *
 * <p>A wait runs from a deployment's scheduled moment to its verified receipt. A deployment that
 * got no receipt waits forever, and counts in every percentile.
 */
package tollgate.load.report;
