/**
 * Times the merge rule as validators run it: ordering, duplicate and judged ids, reading balances
 * from the real store, and every ruling. Each run gets a cut of its own, so none finds its data in
 * the cache, and the rulings are held to the sequential oracle.
 */
package tollgate.bench.merge;
