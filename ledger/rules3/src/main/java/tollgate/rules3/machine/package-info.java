/**
 * The deterministic metered machine. {@link tollgate.rules3.machine.Machine} is the way in.
 *
 * <p><b>Tokens.</b> Every reduction burns one token from its activation's hand. Tokens enter only
 * with an accepted deployment, and leave only by being burned or credited to a purse.
 *
 * <p><b>Activations.</b> An activation is evaluated without touching the state, into a list of
 * effects. Then it publishes them all, or faults and publishes none. One that would overrun its
 * slice is thrown away unpaid and evaluated again in the carry queue.
 *
 * <p><b>One order.</b> Due timers go first, then the accepted deployments in order, each for a
 * slice, then the carry queue. Tasks queue under the deployment that wrote their code, and authors
 * take turns. The oldest matching message meets the oldest matching continuation.
 *
 * <p><b>No drift.</b> No result depends on a clock, a thread, a locale, the order of a hash map or
 * what is cached. A machine restored from its records behaves as one that never stopped.
 */
package tollgate.rules3.machine;
