package tollgate.crypto;

import tollgate.codec.Bytes;

/**
 * A validator's public identity.
 *
 * @param voteKey a compressed point of G2
 * @param possession the vote key's signature of itself, without which a key could cancel others
 * @param region affects speed only
 */
public record Member(PublicKey identity, Bytes voteKey, Bytes possession, String region) {}
