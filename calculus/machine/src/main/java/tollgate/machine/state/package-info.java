/**
 * All that the machine keeps between cuts, and its stored form.
 *
 * <p>The state is a set of {@link tollgate.machine.state.Term}s, each with a serial number, and a
 * few counters. Channels, timers and queues are indexes over those terms.
 *
 * <p><b>Tables.</b> Terms and indexes are entries in ordered tables, whose pages are records. Each
 * deployment has a table with its receives, what waits on its names, and the indexes over them. So
 * an auction is one record, and an order book of a million offers is a tree. Open names, labels and
 * purses have small tables of their own, and one table orders all timers.
 *
 * <p><b>Shared records.</b> Programs, deployments and the nodes of long stacks are records of their
 * own, kept while some record refers to them. A record is a version, a type, the keys of the
 * records that it refers to, and a body.
 *
 * <p><b>Memory.</b> A page is decoded for one cut, and a term only when it is used. Only open runs,
 * the {@link tollgate.machine.state.HeldJournal} and checked programs stay. So no result depends on
 * a cache, and a restart reads only the counters, that journal and the open runs.
 */
package tollgate.machine.state;
