/**
 * All that the machine keeps between cuts, and its stored form.
 *
 * <p>The state is a set of {@link tollgate.rules3.machine.state.Term}s, each with a serial number,
 * and a few counters. Channels, timers and queues are only indexes over those terms. So one
 * difference, the terms added and removed, yields a cut's changed records and undoes a dry run, and
 * restoring is adding every term again.
 *
 * <p>Each term is one record. Programs, deployments and the large nodes of values and stacks are
 * records of their own, keyed by their hash, and kept while some record refers to them. A record is
 * a version, a type, the hashes of the records that it refers to, and a body.
 */
package tollgate.rules3.machine.state;
