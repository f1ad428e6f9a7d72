package tollgate.machine.value;

import tollgate.codec.Hash;

/**
 * A program that may have yet to be loaded, or have been let go. Each load makes new nodes, and
 * analyses find those by identity. So whatever lasts refers to a site or a type by its index.
 */
public interface CodeSource {
  Code code();

  Hash programHash();

  int programBytes();

  /** Has {@link #code} give the same object until this is asked of another program. */
  default void pin() {}
}
