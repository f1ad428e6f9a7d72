/** A search for the programs that cost a validator most, for each token and each tick of work. */
package tollgate.bench.dearest;
