/**
 * A purse's books for a period. Validators prove only present balances, so the history is read back
 * from now, and every earlier balance follows from a certified one and the certified receipts
 * since.
 */
package tollgate.cli.statement;
