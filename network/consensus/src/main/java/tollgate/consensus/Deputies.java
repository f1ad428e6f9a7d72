package tollgate.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.consensus.Message.Part;

/**
 * An experiment: a second proposer, in the region that is farthest from the leader.
 *
 * <p>The <i>deputy</i> signs a numbered part with its region's blocks at a steady pace. The
 * leader's own part for a view names the deputy's by number, before they have reached it. Each
 * validator joins them into one cut, and votes on its hash as ever. The voting rules hold whoever
 * proposes.
 */
final class Deputies {
  /** See journal/second-proposer.md. It is off since liars can abuse it. Use it only to measure. */
  static final boolean IS_ON = Boolean.getBoolean("tollgate.deputy");

  private static final long APPOINT_MICROS = 500_000;
  private static final long FRESH_MICROS = 150_000;
  private static final int KEPT_PARTS = 64;

  private record Held(Part.Head head, long atMicros) {}

  private final Context context;
  private final Order order;
  private final Lanes lanes;
  private final Attendance attendance;
  private final Placement placement;
  private final Runnable act;
  private final long periodMicros;
  private final NavigableMap<Long, Held> leadsByView = new TreeMap<>();
  private final List<NavigableMap<Long, List<Block.Id>>> partsByMember;
  private @Nullable Held newestLead;

  private int deputy = -1;
  private long chosenMicros = Peers.LONG_AGO;
  private long appointedMicros = Peers.LONG_AGO;
  private long heardMicros = Peers.LONG_AGO;
  private long phaseMicros;
  private long aheadMicros;
  private long namedSlot;
  private long firstSlot;
  private long wakeMicros;

  private long servingUntilMicros = Peers.LONG_AGO;
  private long sentSlot;
  private boolean isServing;

  Deputies(
      Context context,
      Order order,
      Lanes lanes,
      Attendance attendance,
      Placement placement,
      Runnable act) {
    this.context = context;
    this.order = order;
    this.lanes = lanes;
    this.attendance = attendance;
    this.placement = placement;
    this.act = act;
    periodMicros = context.tuning().cutMicros();
    partsByMember =
        Stream.<NavigableMap<Long, List<Block.Id>>>generate(TreeMap::new)
            .limit(context.committee().size())
            .toList();
  }

  /** The deputy to whom our blocks should go, if our group has one. */
  OptionalInt nearby() {
    Held lead = newestLead;
    return lead != null
            && context.microsSince(lead.atMicros) < FRESH_MICROS
            && context.groups().of(lead.head.deputy()) == context.ownGroup()
        ? OptionalInt.of(lead.head.deputy())
        : OptionalInt.empty();
  }

  void onTick() {
    if (!IS_ON
        || !leads(order.certificates().currentView())
        || context.microsSince(appointedMicros) < APPOINT_MICROS) {
      return;
    }
    appointedMicros = context.nowMicros();
    placement.farGroup().ifPresent(this::appointIn);
  }

  private void appointIn(int group) {
    if (context.microsSince(Math.max(chosenMicros, heardMicros)) > APPOINT_MICROS * 3 / 4) {
      deputy = context.peers().pick(lanes.roster().present(group));
      chosenMicros = context.nowMicros();
      phaseMicros = -Peers.LONG_AGO;
      namedSlot = 0;
    }
    aheadMicros =
        placement.roundTripMicros(group) * Integer.getInteger("tollgate.aheadPercent", 28) / 100;
    context.peers().send(deputy, new Message.Depute());
  }

  void onDepute(int sender) {
    if (IS_ON && sender == context.terms().leaderOf(order.certificates().currentView())) {
      servingUntilMicros = context.nowMicros() + 2 * APPOINT_MICROS;
      if (!isServing) {
        isServing = true;
        sentSlot = context.nowMicros() / periodMicros;
        serve();
      }
    }
  }

  private void serve() {
    while (sentSlot < context.nowMicros() / periodMicros) {
      sentSlot++;
      List<Block.Id> named = new ArrayList<>();
      partsByMember.get(context.self()).values().forEach(named::addAll);
      order.chain().undelivered().forEach(cut -> named.addAll(cut.blocks()));
      List<Block> blocks =
          lanes
              .picker()
              .pick(
                  order.certificates().currentView(),
                  List.of(),
                  order.chain().tip().sequences().atLeast(named),
                  context.groups().members(context.ownGroup())::get);
      send(
          new Part.Head(0, context.self(), sentSlot, sentSlot, 0, idsOf(blocks), new BitSet()),
          blocks,
          lanes.roster(),
          Roster.Duty.PART);
    }
    isServing = context.nowMicros() < servingUntilMicros;
    if (isServing) {
      context.loop().after(periodMicros - context.nowMicros() % periodMicros, this::serve);
    }
  }

  /** Sends our next part if it is due. Says whether cuts are now made of parts. */
  boolean lead(long nextView) {
    if (!IS_ON || !leads(nextView) || order.certificates().hasFailedSinceFinal()) {
      return false;
    }
    var open = leadsByView.tailMap(nextView, true);
    if (!open.isEmpty()
        && context.microsSince(open.firstEntry().getValue().atMicros)
            > aheadMicros + Long.getLong("tollgate.lateMicros", FRESH_MICROS)) {
      // We now sign a second cut for the view, which ends the term if the part was only late.
      context.counters().count("deputies_given_up");
      open.clear();
      heardMicros = Peers.LONG_AGO;
    }
    long view = open.isEmpty() ? nextView : open.lastKey() + 1;
    Optional<List<Cut>> path =
        Optional.ofNullable(cutIn(nextView - 1)).flatMap(order.chain()::pathTo);
    if (context.microsSince(heardMicros) > FRESH_MICROS || !leads(view + 2) || path.isEmpty()) {
      namedSlot = open.isEmpty() ? 0 : namedSlot;
      return !open.isEmpty();
    }
    long slot = (context.nowMicros() + aheadMicros - phaseMicros) / periodMicros;
    if (context.nowMicros() >= wakeMicros) {
      wakeMicros = (slot + 1) * periodMicros + phaseMicros - aheadMicros;
      context.loop().after(wakeMicros - context.nowMicros(), act);
    }
    long stride = Math.round((double) context.pace().cutMicros() / periodMicros);
    if (slot >= namedSlot + stride
        && view <= context.terms().reachOf(order.certificates().currentView()) + 2) {
      long from = namedSlot == 0 ? slot : namedSlot + 1;
      firstSlot = namedSlot == 0 ? slot : firstSlot;
      namedSlot = slot;
      List<Block.Id> named = new ArrayList<>();
      path.get().forEach(cut -> named.addAll(cut.blocks()));
      open.values().forEach(it -> named.addAll(it.head.blocks()));
      partsByMember.get(deputy).tailMap(firstSlot).values().forEach(named::addAll);
      List<Block> blocks =
          lanes
              .picker()
              .pick(view, path.get(), order.chain().tip().sequences().atLeast(named), _ -> true);
      BitSet present = attendance.present();
      long timeMs = order.clocks().timeAfter(order.chain().tip().cut().timeMs(), false);
      send(
          new Part.Head(view, deputy, from, slot, timeMs, idsOf(blocks), present),
          blocks,
          new Roster(view, present, context.groups()),
          Roster.Duty.PROPOSAL);
    }
    return true;
  }

  void onPart(int sender, Part part) {
    Part.Head head = part.head();
    if (!IS_ON
        || head.deputy() >= context.committee().size()
        || head.fromSlot() > head.toSlot()
        || !context.terms().isNear(head.view(), order.certificates().currentView())) {
      return;
    }
    boolean isKnown =
        head.view() == 0
            ? partsByMember.get(head.deputy()).containsKey(head.toSlot())
            : leadsByView.containsKey(head.view());
    int signer = head.view() == 0 ? head.deputy() : context.terms().leaderOf(head.view());
    if ((!isKnown || part.place() > 0)
        && context
            .committee()
            .scheme()
            .isSignedBy(signer, head.statement(context.committee().domain()), part.signature())) {
      lanes.takeUnshared(sender, part.blocks());
      if (part.place() > 0) {
        context
            .peers()
            .sendToGroup(new Part(head, part.signature(), part.blocks(), 0), part.place() - 1);
      }
      keep(head);
    }
  }

  /** Hands on each cut whose parts and parent are here. */
  void join(Consumer<Cut> receiver) {
    leadsByView.headMap(order.chain().tip().cut().view(), true).clear();
    for (Held lead : List.copyOf(leadsByView.values())) {
      Part.Head head = lead.head;
      if (order.chain().proposal(head.view()) != null) {
        continue;
      }
      Cut parent = cutIn(head.view() - 1);
      var parts =
          partsByMember.get(head.deputy()).subMap(head.fromSlot(), true, head.toSlot(), true);
      if (parent != null && parts.size() > head.toSlot() - head.fromSlot()) {
        List<Block.Id> named = new ArrayList<>(head.blocks());
        parts.values().forEach(named::addAll);
        order
            .chain()
            .sequencesAt(parent)
            .map(before -> joined(head, parent, before, before.rising(named)))
            .filter(
                cut -> cut.blocks().size() <= Cut.BLOCKS_MAX && cut.sizeBytes() <= Cut.BYTES_MAX)
            .ifPresent(receiver);
      }
    }
  }

  private Cut joined(Part.Head head, Cut parent, Sequences before, List<Block.Id> ids) {
    context.counters().count("cuts_joined");
    return new Cut(
        new Cut.Content(
            head.view(),
            parent.link(),
            parent.height() + 1,
            Math.max(head.timeMs(), parent.timeMs() + 1),
            ids,
            before.after(ids).orElseThrow().digest(),
            head.present()));
  }

  private @Nullable Cut cutIn(long view) {
    Cut.Link notarized = order.certificates().newestNotarized();
    Cut tip = order.chain().tip().cut();
    if (notarized != null && notarized.view() == view) {
      return order.chain().get(notarized);
    }
    return tip.view() == view ? tip : order.chain().proposal(view);
  }

  private void send(Part.Head head, List<Block> blocks, Roster roster, Roster.Duty duty) {
    var signature = context.signer().sign(head.statement(context.committee().domain()));
    List<Block> attached = lanes.picker().toAttach(blocks);
    Part last = new Part(head, signature, attached, 0);
    keep(head);
    if (!context.usesRelays()) {
      context.peers().sendToAll(last);
      return;
    }
    context.peers().send(context.terms().leaderOf(order.certificates().currentView()), last);
    for (int group = 0; group < context.groups().count(); group++) {
      int[] relays = roster.onDuty(group, duty);
      for (int place = 0; place < relays.length; place++) {
        context.peers().send(relays[place], new Part(head, signature, attached, place + 1));
      }
    }
    int place = roster.placeOf(context.self(), context.ownGroup(), duty);
    if (place >= 0) {
      context.peers().sendToGroup(last, place);
    }
  }

  private void keep(Part.Head head) {
    if (head.view() > 0) {
      newestLead = new Held(head, context.nowMicros());
      leadsByView.putIfAbsent(head.view(), newestLead);
      return;
    }
    var parts = partsByMember.get(head.deputy());
    parts.putIfAbsent(head.toSlot(), head.blocks());
    if (parts.size() > KEPT_PARTS) {
      parts.pollFirstEntry();
    }
    if (head.deputy() == deputy) {
      heardMicros = context.nowMicros();
      phaseMicros = Math.min(phaseMicros + 100, heardMicros - head.toSlot() * periodMicros);
    }
  }

  private boolean leads(long view) {
    return context.terms().leaderOf(view) == context.self();
  }

  private static List<Block.Id> idsOf(List<Block> blocks) {
    return blocks.stream().map(Block::id).toList();
  }
}
