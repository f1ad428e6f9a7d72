package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import tollgate.codec.MalformedException;
import tollgate.consensus.Message.Blocks;
import tollgate.consensus.Message.Cuts;
import tollgate.consensus.Message.Hop;
import tollgate.consensus.Message.WantBlocks;
import tollgate.consensus.Message.WantCuts;
import tollgate.consensus.Message.Wanted;
import tollgate.host.Loop.Worker;

/** Answers peers' requests for cuts and blocks, from memory or from the archive. */
final class BlockServer {
  private static final int CUTS_MAX = 512;
  private static final int BLOCK_IDS_MAX = 16_384;
  private static final int BLOCK_BYTES_MAX = 3 << 20;
  private static final int READERS_MAX = 8;
  private static final int REMEMBERED_MAX = 256;

  /**
   * A region whose crew has failed asks all at once, as a rule just after the cut is final here.
   */
  private static final int RECENT_CUTS = 8;

  private record Shelved(Archive.Place place, Set<Block.Id> blocks) {}

  private final Context context;
  private final Chain chain;
  private final BlockStore blocks;
  private final Archive archive;
  private final BitSet readers = new BitSet();
  private final NavigableMap<Long, List<Block>> recentByHeight = new TreeMap<>();

  /** When each peer was last sent large blocks. It asks again while a thin link carries them. */
  private final Map<Integer, Map<Block.Id, Long>> servedMicros = new HashMap<>();

  BlockServer(Context context, Chain chain, BlockStore blocks, Archive archive) {
    this.context = context;
    this.chain = chain;
    this.blocks = blocks;
    this.archive = archive;
  }

  void onFinal(FinalCut cut) {
    recentByHeight.put(cut.cut().height(), cut.blocks());
    if (recentByHeight.size() > RECENT_CUTS) {
      recentByHeight.pollFirstEntry();
    }
  }

  void onWantCuts(int peer, WantCuts want) {
    Batch batch = new Batch();
    Cut.Link next = want.newest();
    // The cut that is named goes in any case. If it is that low, the asker is on another branch.
    long aboveHeight = Math.min(want.aboveHeight(), heightOf(next) - 1);
    for (Cut cut = chain.find(next);
        cut != null && cut.height() > aboveHeight && batch.hasRoom();
        cut = chain.find(next)) {
      batch.add(cut);
      next = cut.parent();
    }
    List<Archive.Place> places = new ArrayList<>();
    for (Optional<Archive.Place> place = archive.atView(next.view());
        place.isPresent() && place.get().height() > aboveHeight && places.size() < CUTS_MAX;
        place = archive.atHeight(place.get().height() - 1)) {
      places.add(place.get());
    }
    long lowestHeight = lowestHeight();
    if (places.isEmpty()) {
      context.peers().reply(peer, new Cuts(batch.cuts, lowestHeight));
      return;
    }
    readFor(
        peer,
        () -> {
          for (int i = 0; i < places.size() && batch.hasRoom(); i++) {
            batch.add(archive.readCut(places.get(i)));
          }
          return new Cuts(batch.cuts, lowestHeight);
        });
  }

  void onWantBlocks(int peer, WantBlocks want) {
    Parcel inMemory = new Parcel();
    List<Shelved> shelved = new ArrayList<>();
    Map<Block.Id, Long> underWay = servedTo(peer);
    underWay.values().removeIf(sentMicros -> !context.peers().isUnderWay(peer, sentMicros));
    for (Wanted wanted : want.wanted()) {
      List<Block.Id> ids =
          wanted.blocks().stream().filter(it -> !underWay.containsKey(it)).toList();
      Optional<Archive.Place> place = archive.atHeight(wanted.height());
      List<Block> recent = recentByHeight.get(wanted.height());
      if (place.isEmpty()) {
        ids.forEach(id -> Optional.ofNullable(blocks.get(id)).ifPresent(inMemory::add));
      } else if (recent != null) {
        Set<Block.Id> named = new HashSet<>(ids);
        recent.stream().filter(it -> named.contains(it.id())).forEach(inMemory::add);
      } else if (!ids.isEmpty()) {
        shelved.add(new Shelved(place.get(), new HashSet<>(ids)));
      }
    }
    if (!inMemory.blocks.isEmpty()) {
      reply(peer, new Blocks(Hop.LAST, inMemory.blocks));
    }
    if (want.wanted().stream()
        .anyMatch(it -> it.height() < lowestHeight() && archive.atHeight(it.height()).isEmpty())) {
      context.peers().reply(peer, new Cuts(List.of(), lowestHeight()));
    }
    if (!shelved.isEmpty()) {
      readFor(peer, () -> read(shelved));
    }
  }

  private void reply(int peer, Message message) {
    if (message instanceof Blocks(_, _, List<Block> sent)) {
      Map<Block.Id, Long> served = servedTo(peer);
      sent.stream()
          .map(Block::id)
          .filter(Peers::isBulky)
          .limit(REMEMBERED_MAX - served.size())
          .forEach(id -> served.put(id, context.nowMicros()));
    }
    context.peers().reply(peer, message);
  }

  private Map<Block.Id, Long> servedTo(int peer) {
    return servedMicros.computeIfAbsent(peer, _ -> new HashMap<>());
  }

  private Message read(List<Shelved> shelved) {
    Parcel parcel = new Parcel();
    long bytesRead = 0;
    for (int i = 0; i < shelved.size() && bytesRead < BLOCK_BYTES_MAX; i++) {
      for (Block block : archive.readBlocks(shelved.get(i).place)) {
        bytesRead += block.sizeBytes();
        if (shelved.get(i).blocks.contains(block.id())) {
          parcel.add(block);
        }
      }
    }
    return new Blocks(Hop.LAST, parcel.blocks);
  }

  /** Serves one request of a peer's at a time. It asks elsewhere if we are too busy. */
  private void readFor(int peer, Supplier<Message> read) {
    if (readers.get(peer) || readers.cardinality() >= READERS_MAX) {
      return;
    }
    readers.set(peer);
    context
        .loop()
        .work(
            Worker.BULK,
            () -> {
              try {
                return Optional.of(read.get());
              } catch (MalformedException prunedMeanwhile) {
                return Optional.<Message>empty();
              }
            },
            answer -> {
              readers.clear(peer);
              answer.ifPresent(message -> reply(peer, message));
            });
  }

  private long heightOf(Cut.Link link) {
    return Optional.ofNullable(chain.find(link))
        .map(Cut::height)
        .or(() -> archive.atView(link.view()).map(Archive.Place::height))
        .orElse(Long.MAX_VALUE);
  }

  /** From here on we have every cut. We may have others below. */
  private long lowestHeight() {
    long delivered = chain.delivered().height();
    return archive.startOfRunAt(delivered).orElse(delivered + 1);
  }

  /** As many cuts as fit in one frame. */
  private static final class Batch {
    final List<Cut> cuts = new ArrayList<>();
    int blockIds;

    boolean hasRoom() {
      return cuts.size() < CUTS_MAX && blockIds < BLOCK_IDS_MAX;
    }

    void add(Cut cut) {
      cuts.add(cut);
      blockIds += cut.blocks().size();
    }
  }

  /** As many blocks as fit in one frame. */
  private static final class Parcel {
    final List<Block> blocks = new ArrayList<>();
    int bytes;

    void add(Block block) {
      if (blocks.size() < Message.ITEMS_MAX && bytes + block.sizeBytes() <= BLOCK_BYTES_MAX) {
        blocks.add(block);
        bytes += block.sizeBytes();
      }
    }
  }
}
