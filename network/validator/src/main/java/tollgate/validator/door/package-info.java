/**
 * Decides what enters this validator's lane, and keeps it there until it is judged.
 *
 * <ul>
 *   <li>The {@code Door} checks from cheap to dear: form, window, room, balance, signatures, proof.
 *   <li>Whatever enters one lane costs every validator, so each {@code Gate} counts all lanes. A
 *       flood too thin for one door to notice is seen by all of them.
 *   <li>{@code Shares} ranks a deployment by its payer's load over its weight. It enters if its
 *       rank has room in the {@code Backlog} and, if it is dear or past its payer's share, in the
 *       {@code SpareRoom}. A worse rank never takes room from a better.
 *   <li>A call must also find room in the ledger's queue, of which the {@code QueueRoom} knows.
 *   <li>Dear deployments take {@code Pauses}, to hear of other doors' first. At a flooded door,
 *       {@code Connections} puts those last whose checks fail.
 *   <li>Costs are modelled, and time is the loop's, so a simulation replays exactly.
 *   <li>Nothing here reaches a cut's result. Doors may disagree freely.
 * </ul>
 */
package tollgate.validator.door;
