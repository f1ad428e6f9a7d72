package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Records.Family;
import tollgate.machine.state.TableKey.Part;
import tollgate.machine.value.Name;

/** The index of what waits: messages and continuations by port, timers and deadlines by time. */
public final class Space {
  /** An open name's type is then learnt from its index, and loads no term. */
  private static final Gate FILES_SHAPES = Gate.since(5);

  private final Edition edition;
  private final Pager pager;
  private final Terms terms;
  private final Timetable timetable;

  Space(Edition edition, Pager pager, Terms terms) {
    this.edition = edition;
    this.pager = pager;
    this.terms = terms;
    this.timetable = new Timetable(pager, terms);
  }

  public Channel channel(Port port) {
    Name name = port.open() == null ? port.anchor() : null;
    return name == null
        ? channel(port.id())
        : new Channel(
            edition, terms, pager.table(port.owner()), name.run(), name.index(), port.id().arity());
  }

  public boolean lacksMessage(Port port) {
    return !channel(port).hasMessages();
  }

  /** One of the receives on a fresh name, unless it has messages of their arity or a lower one. */
  public @Nullable Continuation anyUnserved(References.Key name) {
    return new Channel(edition, terms, pager.table(name.owner()), name.run(), name.index(), 0)
        .firstIfWaiting();
  }

  /** A port of an open name, with the shape of what waits on it if anything does. */
  public Port inUse(Port wanted) {
    Channel channel = channel(wanted.id());
    if (channel.isEmpty()) {
      return wanted;
    }
    Port.OpenShape filed = filedShape(channel);
    return filed == null
        ? channel.port(wanted.id())
        : new Port(wanted.id(), wanted.anchor(), filed);
  }

  /** Only that shape. */
  public @Nullable Shape openShape(Port.Id id) {
    Channel channel = channel(id);
    if (channel.isEmpty()) {
      return null;
    }
    Port.OpenShape filed = filedShape(channel);
    return filed == null ? channel.shape(id) : filed.shape();
  }

  /** Whether something waits on an open name under another shape. */
  public boolean hasOtherShape(Port.Id id, Port.OpenShape declared) {
    Channel channel = channel(id);
    if (channel.isEmpty()) {
      return false;
    }
    Hash filed = edition.has(FILES_SHAPES) ? channel.shapeKey() : null;
    return filed == null
        ? !channel.shape(id).equals(declared.shape())
        : !filed.equals(keyOf(declared));
  }

  /** The shape remembers it. */
  public Hash keyOf(Port.OpenShape shape) {
    return pager.shared().keyOf(shape);
  }

  /** The oldest of a deployment's receives, and of all that waits or is timed on its names. */
  public @Nullable Term firstOwnedBy(long author) {
    return firstOwnedBy(author, 0);
  }

  /** The oldest of those from a serial on. */
  public @Nullable Term firstOwnedBy(long author, long fromSerial) {
    Table.Entry first = pager.table(author).first(Part.OWNED.at(fromSerial), 0);
    if (first == null) {
      return null;
    }
    return first.value() instanceof Stored own
        ? own.term()
        : terms.find(first.number(), first.key().a());
  }

  /** Whether a deployment has a receive waiting that may retire it. */
  public boolean hasExit(long author) {
    return pager.table(author).first(Part.EXIT.first(), 0) != null;
  }

  public Timetable timetable() {
    return timetable;
  }

  void file(Message message, boolean isAdded) {
    channel(message.port()).file(message, isAdded);
    fileShape(message.port(), isAdded);
  }

  void file(Continuation parked, boolean isAdded) {
    long home = Terms.homeOf(parked);
    for (int bind = 0; bind < parked.ports().size(); bind++) {
      Port port = parked.ports().get(bind);
      channel(port).file(parked, bind, isAdded);
      fileShape(port, isAdded);
      if (port.owner() != home && port.owner() != Port.NO_OWNER) {
        pager.table(port.owner()).file(Part.OWNED.at(parked.serial()), home, isAdded);
      }
    }
    if (parked.site().mayRetire()) {
      pager.table(home).file(Part.EXIT.at(parked.serial()), 0, isAdded);
    }
    if (parked.hasDeadline()) {
      timetable.file(parked, isAdded);
    }
  }

  private Port.@Nullable OpenShape filedShape(Channel channel) {
    Hash key = edition.has(FILES_SHAPES) ? channel.shapeKey() : null;
    return key == null ? null : pager.shared().shapeAt(key);
  }

  private void fileShape(Port port, boolean isAdded) {
    Port.OpenShape open = port.open();
    if (open != null && edition.has(FILES_SHAPES)) {
      channel(port).fileShape(() -> pager.shared().keep(open), isAdded);
    }
  }

  /** Of an open name. */
  public Channel channel(Port.Id id) {
    return new Channel(
        edition, terms, pager.table(Family.OPEN_NAME.key(id.name())), 0, 0, id.arity());
  }
}
