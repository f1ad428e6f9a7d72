/**
 * Decides what enters this validator's lane, and keeps it there until it is judged.
 *
 * <ul>
 *   <li>Checks run from cheap to dear: form, window, allowances, balance, signatures, proof.
 *   <li>Whatever enters a lane costs every validator. So a <em>plain</em> deployment, which is
 *       light and whose source and payer are in good standing, always enters, and everything else
 *       shares a small allowance that shrinks as the committee grows.
 *   <li>Standing and shares are learnt from final cuts, which all validators see. A flood too thin
 *       for one door to notice is throttled at all of them.
 *   <li>Costs are modelled and never measured, so a simulation replays exactly.
 *   <li>Nothing here reaches a cut's result. Doors may disagree freely.
 * </ul>
 */
package tollgate.validator.door;
