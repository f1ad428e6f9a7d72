/**
 * Makes a network's public files from its validators' cards and its first balances. No secret is
 * needed, so no one has to hold them all.
 */
package tollgate.node.genesis;
