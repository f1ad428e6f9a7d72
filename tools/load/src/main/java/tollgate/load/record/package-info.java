/**
 * The record of a run: what was sent, and what came back.
 *
 * <p>A record is a file of JSON objects, one to a line, so that a checker in any language can read
 * it. It starts with a header, and ends with an end line unless the run was cut short. Each process
 * of a run writes its own. Receipts are kept in brief, with enough of their hash to tell whether a
 * validator later shows another.
 */
package tollgate.load.record;
