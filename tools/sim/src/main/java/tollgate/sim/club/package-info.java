/**
 * A small business of two services and a plain contract, for what the freight workload lacks: calls
 * between services, {@code collect}, an heir, sends on a plain name and an upgrade.
 */
package tollgate.sim.club;
