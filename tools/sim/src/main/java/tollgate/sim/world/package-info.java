/** Whole validators on fake machines and links, and the referee that watches them. */
package tollgate.sim.world;
