/**
 * What validators say to each other beside consensus: offers of snapshots, and requests for
 * snapshots, history and old certificates. No answer is trusted: each is checked against a
 * checkpoint that a quorum certified. A request that cannot be served may get no answer at all.
 */
package tollgate.validator.peers;
