/**
 * What the freight workload does and when, as plain numbers.
 *
 * <p>A plan is a function of its seed, its schedule and its population. It knows no keys, clocks or
 * answers, so several machines derive the same plan and each sends its own share of it.
 */
package tollgate.load.plan;
