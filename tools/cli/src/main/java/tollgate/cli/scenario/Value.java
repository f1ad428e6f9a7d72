package tollgate.cli.scenario;

import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.service.Type;

/** What an expression gives. Its type has no stack. */
record Value(Data data, Outline.Named named) {
  Value(Data data, Type type) {
    this(data, Outline.Named.of(type));
  }

  Type type() {
    return named.type();
  }

  static Value of(long number) {
    return new Value(new Data.Int(number), Type.INT);
  }

  static Value of(Hash address) {
    return new Value(new Data.Blob(Bytes.wrap(address.toBytes())), Type.ADDRESS);
  }

  /** An asset has the bytes of an address, but neither stands for the other. */
  boolean fits(Type wanted) {
    return wanted.admits(data) && wanted.equals(Type.ASSET) == type().equals(Type.ASSET);
  }

  Hash address() {
    return Hash.read(((Data.Blob) data).value().array(), 0);
  }
}
