/**
 * How a network takes up its next rules by itself.
 *
 * <p>A validator whose release has the next version {@linkplain
 * tollgate.validator.rules.Announcement announces} so to its peers, over and over. Whoever holds
 * current announcements from all, or from a quorum that has waited long enough for the rest, puts
 * them in a block as a {@linkplain tollgate.validator.rules.SwitchCertificate certificate}. The cut
 * that makes this block final is the first under the new rules. A certificate stands alone, so the
 * old rules keep no tally, and a snapshot needs none.
 *
 * <ul>
 *   <li>Liars cannot bring a switch forward: it needs every honest validator, or more honest ones
 *       than there are liars to have waited.
 *   <li>They cannot block it, since the honest make a quorum.
 *   <li>Those that announce and fall silent stop counting within half a minute. They can stall the
 *       network only with the help of an honest validator that let the whole wait pass, and only
 *       until that one is upgraded.
 *   <li>The old rules cannot certify the same height: those who still run them, and the liars, are
 *       fewer than a quorum.
 * </ul>
 */
package tollgate.validator.rules;
