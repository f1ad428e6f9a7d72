package tollgate.kernel.service;

/**
 * A cell, or a parameter of a method. Like a local, it is either one stack or holds none.
 *
 * <p>Until it is assigned, a cell holds its type's blank: 0, false, 32 zero bytes, an empty text,
 * byte string, list or stack, or a tuple of those.
 */
public record Field(String name, Type type) {}
