package tollgate.state.store;

/** The bytes of a long record, kept out of its page so that its neighbours stay cheap to change. */
final class Payload extends Node {
  Payload(byte[] bytes) {
    super(bytes, bytes.length, 0);
  }

  @Override
  int type() {
    return PAYLOAD;
  }

  @Override
  boolean isParentOf(int index, Node saved) {
    return false;
  }

  @Override
  Payload copy() {
    return new Payload(body);
  }
}
