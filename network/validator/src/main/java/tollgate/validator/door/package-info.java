/**
 * Decides what enters this validator's lane, and keeps it there until it is judged.
 *
 * <ul>
 *   <li>Checks run from cheap to dear: form, window, allowances, balance, signatures, proof.
 *   <li>Whatever enters a lane costs every validator. A <em>light</em> deployment enters at once,
 *       unless the {@code Throttle} rations its sender. A <em>dear</em> one waits in the {@code
 *       Lobby} for its turn at the {@code Commons}, one budget that all doors read off the blocks.
 *   <li>{@code Reputation} is learnt at this door and from final cuts, which all validators see. A
 *       flood too thin for one door to notice is throttled at all of them.
 *   <li>Past the network's limit, the {@code Backlog} admits no more than comes out.
 *   <li>Prices are modelled, and time is the loop's, so a simulation replays exactly.
 *   <li>Nothing here reaches a cut's result. Doors may disagree freely.
 * </ul>
 */
package tollgate.validator.door;
