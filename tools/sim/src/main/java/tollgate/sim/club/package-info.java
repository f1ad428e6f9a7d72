/**
 * A small business of three services and a plain contract, for what the freight workload lacks:
 * calls between services, {@code collect}, an heir, sends on a plain name, an upgrade and a coin
 * that can be frozen.
 */
package tollgate.sim.club;
