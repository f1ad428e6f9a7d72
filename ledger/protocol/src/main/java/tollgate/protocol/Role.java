package tollgate.protocol;

/** As what the approvers of an intent's first signer sign. Their order is their encoding. */
public enum Role {
  OWNERS,
  /** One limited key. */
  LIMITED,
  /** They only propose the intent's change. */
  GUARDIANS,
  /** The owners whom the guardians have proposed, once the delay is over. */
  SUCCESSORS
}
