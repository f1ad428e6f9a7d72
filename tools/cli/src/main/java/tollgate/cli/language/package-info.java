/** The commands that need no network: {@code prove}, and {@code run} on a ledger in memory. */
package tollgate.cli.language;
