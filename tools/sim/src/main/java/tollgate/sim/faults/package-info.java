/**
 * What goes wrong. Crashes, pauses, power cuts and bad links have no limit, since past it a network
 * may stall but must stay right. Liars, and validators whose disk or state is false until they are
 * ready again, together stay under a third.
 */
package tollgate.sim.faults;
