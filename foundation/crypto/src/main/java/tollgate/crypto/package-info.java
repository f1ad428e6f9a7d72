/**
 * Keys, the committee and its certificates.
 *
 * <p>Users and validators' identities sign with Ed25519. Votes are BLS12-381 signatures in G1,
 * which add up, so that a certificate costs one check whatever the committee's size. All that is
 * signed is a {@link tollgate.crypto.Domain#statement statement}, which names its purpose, network
 * and epoch.
 */
package tollgate.crypto;
