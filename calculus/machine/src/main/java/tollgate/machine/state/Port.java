package tollgate.machine.state;

import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Canonical;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Shared;
import tollgate.machine.value.SystemName;
import tollgate.machine.value.Value;

/**
 * Where a message or a bind waits: a name and an arity.
 *
 * @param anchor a fresh name without which no one can reach this port: the name itself, or the
 *     newest one in a computed name
 * @param open the shape of an open name, which has no type of its own
 */
public record Port(Id id, @Nullable Name anchor, @Nullable OpenShape open) {
  /** The owner of a port that has no anchor. */
  public static final long NO_OWNER = 0;

  /** What tells ports apart. It has an order so that chosen collisions cannot slow a hash map. */
  public record Id(long w0, long w1, long w2, long w3, int arity) implements Comparable<Id> {
    /** The words are inline, which saves a cache miss in each look-up of a channel. */
    public Id(Hash name, int arity) {
      this(name.w0(), name.w1(), name.w2(), name.w3(), arity);
    }

    /** Fresh names and consoles spare the hashing: no digest starts with 128 zero bits. */
    public static Id of(Value name, int arity) {
      return switch (name) {
        case Name fresh -> new Id(0, 0, fresh.run(), fresh.index(), arity);
        case SystemName system when system.isConsole() -> new Id(system.id(), arity);
        default -> new Id(Canonical.of(name).digest(), arity);
      };
    }

    // A record's own two go through method handles.
    @Override
    public boolean equals(Object other) {
      return other instanceof Id it
          && w3 == it.w3
          && w2 == it.w2
          && arity == it.arity
          && w1 == it.w1
          && w0 == it.w0;
    }

    @Override
    public int hashCode() {
      return 31 * name().hashCode() + arity;
    }

    public Hash name() {
      return new Hash(w0, w1, w2, w3);
    }

    @Override
    public int compareTo(Id other) {
      return arity != other.arity ? arity - other.arity : name().compareTo(other.name());
    }
  }

  /** A shape that is stored once for all that waits on open names of that shape. */
  public static final class OpenShape extends Shared {
    private final Shape shape;

    public OpenShape(Shape shape) {
      this.shape = shape;
    }

    public Shape shape() {
      return shape;
    }
  }

  /** The port of a fresh name or a system name. */
  public static Port ofUnforgeable(Value name, int arity) {
    return new Port(Id.of(name, arity), name instanceof Name fresh ? fresh : null, null);
  }

  /** The first of the newest fresh names that can be seen in a value. */
  public static @Nullable Name anchorOf(Value value) {
    return switch (value) {
      case Name name -> name;
      case Bundle bundle -> anchorOf(bundle.inside());
      case Value.Items list -> anchorOf(list.items());
      case Value.MapOf map -> newer(anchorOf(map.keys()), anchorOf(map.values()));
      case Quoted process -> anchorOf(process.parts());
      case Quoted.Opaque code -> anchorOf(code.captures());
      default -> null;
    };
  }

  private static @Nullable Name anchorOf(Rope items) {
    Name newest = null;
    for (Value item : items.newestRun() == 0 ? Rope.EMPTY : items) {
      newest = newer(newest, anchorOf(item));
    }
    return newest;
  }

  private static @Nullable Name newer(@Nullable Name first, @Nullable Name second) {
    return first == null || (second != null && second.run() > first.run()) ? second : first;
  }

  public Shape shape() {
    if (open != null) {
      return open.shape();
    }
    return anchor == null ? Shape.plain(id.arity) : anchor.type().shape(id.arity);
  }

  /** The published name that this is a port of, if any. */
  public @Nullable Name published() {
    return open == null && anchor != null && anchor.published() ? anchor : null;
  }

  public boolean isConsole() {
    return isOf(SystemName.STDOUT) || isOf(SystemName.STDERR);
  }

  public boolean isOf(SystemName console) {
    return anchor == null && id.name().equals(console.id());
  }

  /** The serial of the deployment whose retirement clears this port. */
  public long owner() {
    return anchor == null ? NO_OWNER : anchor.owner().serial();
  }
}
