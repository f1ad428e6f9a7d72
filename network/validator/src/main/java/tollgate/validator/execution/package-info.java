/**
 * From blocks to certified results: check, execute, sign, and compare with the quorum.
 *
 * <ul>
 *   <li>A block's check is a pure function of its bytes. Caches change only how long it takes.
 *   <li>Every signature and proof is checked here. No other validator's word counts.
 *   <li>Nothing is shown to a client until a certificate covers it, and then at once: that path has
 *       no disk and no timer on it.
 *   <li>A certificate that differs from our own checkpoint is drift, and we are the one at fault.
 * </ul>
 */
package tollgate.validator.execution;
