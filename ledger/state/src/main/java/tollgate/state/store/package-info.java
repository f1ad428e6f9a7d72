/**
 * The authenticated store: balances and records under one Merkle root, in the shape that {@link
 * tollgate.protocol.StateTree} defines.
 *
 * <p>The tree lives in large byte arrays, so the collector has nothing to trace in it. One thread
 * writes. It changes a node in place unless a {@link tollgate.state.store.StoreView} can still see
 * it, and then changes a copy. So a view costs nothing to take, any thread can read it, and it
 * keeps alive only the nodes that have changed since.
 */
package tollgate.state.store;
