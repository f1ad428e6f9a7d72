package tollgate.validator.door;

import tollgate.codec.Hash;
import tollgate.protocol.Invalid;
import tollgate.validator.answer.Unavailable;

/** What the door says to a submission. Only a certified receipt says that a deployment ran. */
public sealed interface Admission {
  /**
   * A receipt will follow, or exists already.
   *
   * @param isNew false if this validator had the deployment before
   */
  record Admitted(Hash id, boolean isNew) implements Admission {}

  /** No validator can ever accept these bytes. */
  record Rejected(Invalid reason) implements Admission {}

  record NotAdmitted(Unavailable why) implements Admission {}

  /** The window has closed, and the receipts of all of it show that the deployment never ran. */
  record Expired(Hash id) implements Admission {}

  /** It cannot run now, and this validator lacks the receipts that would say whether it has. */
  record Unknown(Hash id) implements Admission {}
}
