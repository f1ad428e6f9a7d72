package tollgate.protocol;

import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;

/**
 * Why some bytes can never be accepted, by any validator of this network at any time. It is not a
 * judgement of the id: a copy with better signatures or the right program may still run.
 */
public sealed interface Invalid {
  /** The deployment is past the limit on its size. */
  record TooLarge(int bytes) implements Invalid {}

  /** The bytes are not a deployment. */
  record Malformed(String detail) implements Invalid {}

  /** It was signed for another network. */
  record WrongNetwork(Domain found, Domain expected) implements Invalid {}

  /** A signer that it lists has not signed. */
  record MissingSignature(PublicKey signer) implements Invalid {}

  /** A signature does not hold. */
  record BadSignature(PublicKey signer) implements Invalid {}

  /** Too few of a purse's owners are among the signers. */
  record TooFewSigners(Hash purse, int missing) implements Invalid {}

  /** Only another program may spend one of its purses. */
  record ProgramForbidden(Hash purse, Hash allowedProgram) implements Invalid {}

  /** The attached program is not the one that was signed. */
  record ProgramMismatch(Hash named, Hash attached) implements Invalid {}

  /** The checker refused the program or its proof. */
  record BadProgram(String detail) implements Invalid {}

  /** The arguments, purses or imports are not those that the program takes. */
  record BadArguments(String detail) implements Invalid {}

  /** A name that stays the same across releases. */
  default String code() {
    return switch (this) {
      case TooLarge _ -> "too-large";
      case Malformed _ -> "malformed";
      case WrongNetwork _ -> "wrong-network";
      case MissingSignature _ -> "missing-signature";
      case BadSignature _ -> "bad-signature";
      case TooFewSigners _ -> "too-few-signers";
      case ProgramForbidden _ -> "program-forbidden";
      case ProgramMismatch _ -> "program-mismatch";
      case BadProgram _ -> "bad-program";
      case BadArguments _ -> "bad-arguments";
    };
  }

  default String message() {
    return switch (this) {
      case TooLarge(int bytes) ->
          "the deployment has " + bytes + " bytes, and the limit is " + Deployment.BYTES_MAX;
      case Malformed(String detail) -> "the bytes are not a deployment: " + detail;
      case WrongNetwork(Domain found, Domain expected) ->
          "the deployment is for " + describe(found) + ", but this is " + describe(expected);
      case MissingSignature(PublicKey signer) -> "key " + signer + " has yet to sign";
      case BadSignature(PublicKey signer) -> "the signature of key " + signer + " does not hold";
      case TooFewSigners(Hash purse, int missing) ->
          "purse " + purse + " needs " + missing + " more of its keys among the signers";
      case ProgramForbidden(Hash purse, Hash allowed) ->
          "purse " + purse + " may be spent only by program " + allowed;
      case ProgramMismatch(Hash named, Hash attached) ->
          "the deployment names program " + named + ", but came with " + attached;
      case BadProgram(String detail) -> "the program does not check: " + detail;
      case BadArguments(String detail) -> "the deployment does not fit its program: " + detail;
    };
  }

  default <T> Verdict<T> verdict() {
    return new Verdict.Rejected<>(this);
  }

  private static String describe(Domain domain) {
    return "network " + domain.networkId() + " in epoch " + domain.epoch();
  }
}
