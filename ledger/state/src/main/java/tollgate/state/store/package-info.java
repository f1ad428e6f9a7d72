/**
 * The authenticated store: balances and records under one Merkle root, in the shape that {@link
 * tollgate.protocol.StateTree} defines.
 *
 * <p><b>Nodes.</b> The top of the tree is {@link tollgate.state.store.Branch}es. Each subtree of a
 * few kilobytes is one {@link tollgate.state.store.Page}, which is read, hashed and written whole.
 * No hash depends on where pages end, or on what is in memory.
 *
 * <p><b>Disk.</b> A node is saved by appending it to a {@link tollgate.state.store.NodeLog}, after
 * its children, and is never overwritten. So a saved root is a whole snapshot, which shares with
 * earlier ones all that has not changed. The {@link tollgate.state.store.Cache} bounds what stays
 * in memory, and the {@link tollgate.state.store.Cleaner} what stays needed in the log.
 *
 * <p><b>Threads.</b> One thread writes, and may hand out the subtrees of a {@link
 * tollgate.state.store.Batch}. It changes a node in place unless a {@link
 * tollgate.state.store.StoreView} can still see it, and then changes a copy. So a view costs
 * nothing to take, and any thread can read it.
 */
package tollgate.state.store;
