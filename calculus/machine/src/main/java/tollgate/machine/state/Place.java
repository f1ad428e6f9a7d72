package tollgate.machine.state;

/** Where a term is filed in an index: under a key, such as a time, and then oldest first. */
public record Place(long key, long serial) implements Comparable<Place> {
  @Override
  public int compareTo(Place other) {
    return key != other.key ? Long.compare(key, other.key) : Long.compare(serial, other.serial);
  }
}
