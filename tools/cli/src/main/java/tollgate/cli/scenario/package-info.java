/**
 * Tests of contracts, as files. A step is a real deployment on a ledger in memory, and an
 * expression is an {@code atomic} block that the service compiler checks and a dry run evaluates.
 * So a scenario has no semantics of its own to get wrong.
 */
package tollgate.cli.scenario;
