/**
 * Hostile traffic for the network under test, on threads and connections of its own.
 *
 * <p>It is offered on a schedule, but a validator that stops accepting connections holds it back.
 * The report keeps apart what was offered and what really left.
 */
package tollgate.load.flood;
