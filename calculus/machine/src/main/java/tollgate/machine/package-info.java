/**
 * The deterministic metered machine. {@link tollgate.machine.Machine} is the way in.
 *
 * <p><b>Tokens.</b> Every reduction burns one token from its activation's hand. Tokens enter only
 * with an accepted deployment, and leave only by being burned or credited to a purse.
 *
 * <p><b>Activations.</b> An activation is evaluated without touching the state, into a list of
 * effects. Then it publishes them all, or faults and publishes none. One that would overrun its
 * slice is thrown away unpaid and evaluated again in a later one.
 *
 * <p><b>Work.</b> All that a cut does is counted in ticks, and all but an activation, a search and
 * a printed value can stop when its slice ends. The {@link tollgate.machine.Scheduler} shares ticks
 * out from three buckets, which ledger time refills.
 *
 * <p><b>One order.</b> Tasks queue under the deployment that wrote their code. There calls and
 * deadlines go by when they were accepted or due, as {@link tollgate.machine.Precedence} says. The
 * oldest matching message meets the oldest matching continuation.
 *
 * <p><b>Threads.</b> One thread runs a cut. Only {@link tollgate.machine.Isolation} shares work
 * out.
 *
 * <p><b>No drift.</b> No result depends on a clock, a thread, a locale, the order of a hash map or
 * what is cached. A machine restored from its records behaves as one that never stopped.
 */
package tollgate.machine;
