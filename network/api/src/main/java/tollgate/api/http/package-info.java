/**
 * An HTTP/1.1 server on one thread, which may share its core with a validator, and so must stay
 * cheap under a flood.
 *
 * <p>Clients cannot be told apart by address, so each connection is judged by what it has sent:
 *
 * <ul>
 *   <li>A request has a cost: an estimate of the microseconds spent on it.
 *   <li>Useful requests earn their connection credit, and wasted ones spend it. A connection with
 *       none left waits for its turn in one budget that all waste shares, so more connections buy
 *       no more of the core. Reads share a second budget, with small submissions that found the
 *       door shut to all. Streams, the status and probes of health have one each.
 *   <li>A new connection is given a little credit, unless too many have lately left with theirs
 *       spent. A flood that waits for no answer meets only the budget for accepting connections.
 *   <li>A connection carries one exchange at a time, and is not read until that has been paid for
 *       and written. While waste is over its budget, a body that its connection's credit does not
 *       cover is paid for before it is read.
 *   <li>An answer that users can make large is a {@link tollgate.api.http.Draft}. What it is made
 *       from is booked before it waits, and its time is paid for before it is made. A large one is
 *       made a piece at a time, as its client reads.
 *   <li>Connections and buffered bytes have ceilings. At a ceiling, the connection that is least
 *       likely to be doing honest work makes room.
 * </ul>
 *
 * <p>A follower also speaks HTTP/2 to its own proxies. All of the above then holds for each stream.
 *
 * <p>Everything here runs on the server's event loop, but for the making of large bodies.
 */
package tollgate.api.http;
