/**
 * The authenticated store: balances and records under one Merkle root, in the shape that {@link
 * tollgate.protocol.StateTree} defines.
 *
 * <p><b>Nodes.</b> The top of the tree is {@link tollgate.state.store.Branch}es. Each subtree of a
 * few kilobytes is one {@link tollgate.state.store.Page}, which is read, hashed and written whole.
 * No hash depends on where pages end, or on what is in memory. A read goes straight to its page by
 * the {@link tollgate.state.store.Shortcuts}, if that is listed there.
 *
 * <p><b>Disk.</b> All is appended to a {@link tollgate.state.store.NodeLog}, and nothing is
 * overwritten. The {@link tollgate.state.store.Journal} logs changed keys as {@link
 * tollgate.state.store.Run}s, and now and then has a {@link tollgate.state.store.Rotation} write
 * the changed nodes. A saved {@link tollgate.state.store.Version} names only what lies before it in
 * the log, so it is whole once that much is synced, and nothing after it matters to it. The {@link
 * tollgate.state.store.Cache} bounds what stays in memory, and the {@link
 * tollgate.state.store.Cleaner} what stays needed in the log.
 *
 * <p><b>Threads.</b> One thread writes, and may hand out the subtrees of a {@link
 * tollgate.state.store.Batch}. It changes a node in place unless a {@link
 * tollgate.state.store.StoreView} can still see it, and then changes a copy. So a view costs
 * nothing to take, and any thread can read it. While it writes one cut, the next may read: that
 * cut's own keys from its {@link tollgate.state.store.Writes}, and the others by a {@link
 * tollgate.state.store.Glance}.
 */
package tollgate.state.store;
