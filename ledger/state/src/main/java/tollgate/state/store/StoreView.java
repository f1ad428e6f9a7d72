package tollgate.state.store;

import static tollgate.protocol.StateTree.FAN_OUT;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.BalanceProof;
import tollgate.protocol.StateTree;

/** The store as it was at one commit. Any threads may read it while the writer goes on. */
public final class StoreView implements AutoCloseable {
  private final Store store;
  private final Nodes nodes;
  private final int root;
  private final Runnable release;
  // Closing waits for readers, since the nodes that they walk are then reused.
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private boolean isClosed;

  StoreView(Store store, int root, Runnable release) {
    this.store = store;
    this.nodes = store.nodes;
    this.root = root;
    this.release = release;
  }

  public long balance(Hash address) {
    return read(() -> store.balance(root, address));
  }

  public BalanceProof prove(Hash address) {
    return read(() -> proofOf(address));
  }

  public byte[] manifest() {
    return read(
        () -> {
          Encoder out = new Encoder().u8(Manifest.VERSION);
          Manifest.write(nodes, root, out);
          return out.toArray();
        });
  }

  public int chunkCount() {
    return read(() -> Manifest.subtrees(nodes, root).size());
  }

  public byte[] chunk(int index) {
    return read(() -> Chunk.write(store, Manifest.subtrees(nodes, root).get(index)));
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (!isClosed) {
        isClosed = true;
        release.run();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private <T> T read(Supplier<T> reader) {
    Lock readLock = lock.readLock();
    readLock.lock();
    try {
      if (isClosed) {
        throw new IllegalStateException("the view is closed");
      }
      return reader.get();
    } finally {
      readLock.unlock();
    }
  }

  private BalanceProof proofOf(Hash address) {
    Hash key = StateTree.purseKey(address);
    List<BalanceProof.Branch> branches = new ArrayList<>();
    int node = root;
    while (Nodes.isBranch(node)) {
      int taken = branches.isEmpty() ? StateTree.PURSES : StateTree.digit(key, branches.size() - 1);
      List<Hash> siblings = new ArrayList<>();
      for (int digit = 0; digit < FAN_OUT; digit++) {
        if (digit != taken) {
          siblings.add(nodes.childHash(node, digit));
        }
      }
      branches.add(new BalanceProof.Branch(nodes.largeChildren(node), siblings));
      node = nodes.child(node, taken);
    }
    List<BalanceProof.Entry> leaf = new ArrayList<>();
    for (int index = 0; index < nodes.entryCount(node); index++) {
      int entry = Nodes.entry(node, Section.PURSES, index);
      leaf.add(
          new BalanceProof.Entry(
              nodes.arena.hash(entry), nodes.arena.word(entry + Section.KEY_WORDS)));
    }
    return new BalanceProof(address, branches, leaf);
  }
}
