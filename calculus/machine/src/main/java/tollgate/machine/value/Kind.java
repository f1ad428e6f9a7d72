package tollgate.machine.value;

/**
 * The kinds of value, in the order in which they sort. A position here is also a tag in stored and
 * canonical bytes, and the ground kinds have the same tags as in the kernel's encoding of data.
 */
public enum Kind {
  NIL("Nil"),
  BOOL("a Bool"),
  INT("an Int"),
  TEXT("a String"),
  URI("a Uri"),
  BLOB("a ByteArray"),
  LIST("a List"),
  TUPLE("a Tuple"),
  SET("a Set"),
  MAP("a Map"),
  NAME("a name"),
  SYSTEM_NAME("a name"),
  BUNDLE("a bundle"),
  PROCESS("a process"),
  SEND("a process"),
  PERSISTENT_SEND("a process"),
  OPAQUE("a process"),
  STACK("a stack"),
  TOKENS("a stack");

  private final String noun;

  Kind(String noun) {
    this.noun = noun;
  }

  /** What a fault calls a value of this kind. */
  public String noun() {
    return noun;
  }
}
