/**
 * Followers: nodes that run the ledger on a feed of certified cuts, and do not vote.
 *
 * <p>Any node is a <i>source</i>: its {@link tollgate.validator.feed.Feeder} answers anyone's
 * request for the cuts from a height on, and holds the request until there is one. A follower's
 * {@link tollgate.validator.feed.Feed} takes the place of consensus, and its {@link
 * tollgate.validator.feed.Forwarder} that of a lane. Snapshots and history come as a validator's
 * do. All else is the validator's own code.
 *
 * <h2>Why a source need not be trusted</h2>
 *
 * A page ends with a certified checkpoint. That names its cut by hash, each cut names its parent
 * and its blocks by hash, and the first must follow the last that the follower has. So a follower
 * runs only what a quorum has run, whoever sent it. It then shows a result only if that equals a
 * certified checkpoint, as a validator does. A source can therefore only be late. The follower
 * tells that by its own clock, says that it is stale, and asks others.
 *
 * <p>A source's refusal of a deployment is passed on as "not now", never as a verdict. Whatever is
 * final, the follower's own door says, from its own certified state.
 */
package tollgate.validator.feed;
