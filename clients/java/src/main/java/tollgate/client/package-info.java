/**
 * A client that trusts the committee in its network file, and no single validator.
 *
 * <ul>
 *   <li>A receipt or a balance is handed over only once its proof and certificate hold.
 *   <li>A deployment is sent again, unchanged, to as many validators as it takes. Its id is judged
 *       once, so this never pays twice.
 *   <li>It is called invalid when the client's own check agrees, and expired when more of today's
 *       validators say so than can be lying. Otherwise, with no receipt, its fate is unknown.
 *   <li>What has no proof, such as a pin or that a history is whole, is asked of several.
 * </ul>
 *
 * <p>One thread does all I/O and owns all state, and a second verifies. Futures complete on one of
 * the two, so what is chained to them must not block.
 */
package tollgate.client;
