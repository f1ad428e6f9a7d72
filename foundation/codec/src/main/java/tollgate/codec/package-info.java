/**
 * The binary encoding under every wire and stored format.
 *
 * <p>Each value has exactly one encoding, so equal values have equal hashes. Numbers are minimal
 * little-endian base-128, and every length is checked against a limit and against the bytes that
 * remain before anything is allocated.
 */
package tollgate.codec;
