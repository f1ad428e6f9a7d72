/**
 * Hostile traffic for the network under test, on threads and connections of its own.
 *
 * <p>It is offered on a schedule, but a validator that stops reading a socket holds it back. The
 * report keeps apart what was offered and what really left.
 */
package tollgate.load.flood;
