/**
 * Programs built to make decoding and checking as slow as they can be for their size. The checker's
 * tests, its benchmark and the flood of the load generator all use them. Nothing here is trusted.
 */
package tollgate.hostile;
