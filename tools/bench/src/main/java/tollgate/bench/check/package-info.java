/** The benchmark of decoding and checking proofs. */
package tollgate.bench.check;
