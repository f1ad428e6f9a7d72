package tollgate.codec;

/** Bytes that do not decode. It has no stack trace, because hostile input throws it in bulk. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String reason) {
    super(reason, null, false, false);
  }
}
