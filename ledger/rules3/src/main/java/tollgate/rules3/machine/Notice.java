package tollgate.rules3.machine;

import tollgate.codec.Hash;
import tollgate.machine.value.Fault;

/**
 * Something that went wrong for a deployment, and where.
 *
 * @param program the hash of the program that the line and column are in
 */
public record Notice(
    Kind kind, Fault.Reason reason, String detail, Hash program, int line, int column) {

  public enum Kind {
    /** An activation that the deployment set off published nothing. */
    FAULT,
    /** A message of the deployment's was turned away, and its tokens went home. */
    BOUNCE,
    /** A receive of the deployment's was turned away, and its tokens went home. */
    DROP
  }
}
