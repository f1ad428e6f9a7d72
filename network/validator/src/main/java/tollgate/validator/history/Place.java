package tollgate.validator.history;

/**
 * Where an index says that a receipt may be.
 *
 * @param group of that height's {@link Groups}, or {@link #WHOLE}
 */
record Place(long height, int group) implements Comparable<Place> {
  static final int WHOLE = Groups.COUNT_MAX;

  private static final int HEIGHT_BITS = 20;
  private static final int HEIGHT_MASK = (1 << HEIGHT_BITS) - 1;

  /** Reads {@link #toNumber}, in a volume that begins at a height. */
  static Place of(int number, long low) {
    return new Place(low + ((number - low) & HEIGHT_MASK), number >>> HEIGHT_BITS);
  }

  /** Reads a number of a volume that has no groups, which is a height's low bits. */
  static Place ofHeight(int number, long low) {
    return new Place(low + (number - (int) low), WHOLE);
  }

  /** A volume is full long before it has a million heights. */
  int toNumber() {
    return group << HEIGHT_BITS | ((int) height & HEIGHT_MASK);
  }

  @Override
  public int compareTo(Place other) {
    int byHeight = Long.compare(height, other.height);
    return byHeight != 0 ? byHeight : Integer.compare(group, other.group);
  }
}
