package tollgate.node.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;
import tollgate.host.Network;
import tollgate.host.ScopedLoop;
import tollgate.node.config.Addresses;
import tollgate.node.host.SetupException;
import tollgate.node.host.ThreadLoop;
import tollgate.node.link.Allowances.Allowance;

/** One validator's links to all the others. They close with the loop. */
public final class Mesh implements Network {
  /** Strangers who fill these cannot cut a validator off, because its own dials count apart. */
  static final int ACCEPTED_HANDSHAKES_MAX = 256;

  /** Generous, since a starved validator that gave up would only have the same work to do again. */
  private static final long HANDSHAKE_MICROS_MAX = 60_000_000;

  /** When those are full, one of this age gives way to a new one. */
  private static final long STALE_HANDSHAKE_MICROS = 5_000_000;

  /** A link crossed with another if it opened no later than this after the other came up. */
  private static final long CROSSING_MICROS = 3_000_000;

  /** One peer is pinged at a time, and each at most once in a round. */
  private static final long PING_MICROS = 100_000;

  private static final long PING_ROUND_MICROS_MIN = 1_000_000;

  /** A leaver has this long to read our last frames. */
  private static final long PARTING_MICROS = 2_000_000;

  private static final long SILENT_MICROS = 4_000_000;
  private static final long BIND_AGAIN_MICROS = 500_000;

  private final ThreadLoop loop;
  private final ScopedLoop timers;
  private final KeptLinks kept;
  private final Roster roster;
  private final int self;
  private final Sockets sockets;
  private final Dialer dialer;
  private final Link.Shared shared;
  private final LinkReport report;
  private final Processes processes;
  private final Allowance strangers;
  private final Allowances allowances;
  private final @Nullable Link[] links;
  private final long[] linkedMicros;
  private final @Nullable Link[] retired;
  private final Set<Link> dialedHandshakes = new HashSet<>();
  private final SequencedSet<Link> acceptedHandshakes = new LinkedHashSet<>();
  private final ArrayDeque<Link> unflushed = new ArrayDeque<>();

  /** Kept links whose peers have yet to say hello in this epoch, and may be sent to meanwhile. */
  private final @Nullable Link[] awaited;

  private Receiver receiver = (_, _) -> {};
  private boolean isAccepting;
  private Features features = Features.OURS;
  private Tidings tidings = Tidings.NONE;
  private List<Long> delaysMicros = List.of();

  public Mesh(ThreadLoop loop, Roster roster, Signer signer, KeptLinks kept) {
    this(loop, roster, signer, kept, new DialPace(loop));
  }

  Mesh(ThreadLoop loop, Roster roster, Signer signer, KeptLinks kept, DialPace pace) {
    Committee committee = roster.committee();
    this.loop = loop;
    this.roster = roster;
    this.kept = kept;
    timers = new ScopedLoop(loop);
    awaited = new Link[committee.size()];
    self = committee.indexOf(signer.identity()).orElseThrow();
    links = new Link[committee.size()];
    linkedMicros = new long[committee.size()];
    retired = new Link[committee.size()];
    processes = new Processes(committee.size());
    strangers = Allowances.ofStrangers(committee.size(), loop::nowMicros);
    allowances = Allowances.ofMembers(committee.size(), loop::nowMicros);
    SplittableRandom random = new SplittableRandom();
    sockets = new Sockets(loop, Deadlines.among(committee.size()), random);
    report = new LinkReport(timers, this, self, committee.size());
    Events events = new Events();
    dialer = new Dialer(timers, random, pace, events, self, committee.size());
    Bytes hello = Bytes.wrap(Hello.sign(roster, signer, kept.tls.certificate()).toBytes());
    shared = new Link.Shared(events, kept.tls, hello, kept.inboxes, kept.outboxes);
  }

  /** For each peer a link, a spare one and a dial; and the handshakes of strangers. */
  public static int socketsMax(int members) {
    return 3 * members + ACCEPTED_HANDSHAKES_MAX;
  }

  /**
   * Takes the port, unless the last epoch has left it to us, and accepts nothing until {@link
   * #start}. On the loop it keeps trying, since a leaver on this machine may still hold it.
   */
  public void bind(InetSocketAddress address) {
    bind(address, () -> false);
  }

  /** The same, but a start keeps trying too if the port was a leaver's. */
  public void bind(InetSocketAddress address, BooleanSupplier isInherited) {
    kept.mesh = this;
    if (kept.port != null && kept.port.address().equals(address)) {
      return;
    }
    kept.closePort();
    if (loop.eventLoop().inEventLoop()) {
      listenOnceFree(address);
      return;
    }
    ChannelFuture bound = listen(address).awaitUninterruptibly();
    if (bound.isSuccess()) {
      return;
    }
    if (!isInherited.getAsBoolean()) {
      throw new SetupException("cannot-listen", complaintOf(bound, address));
    }
    loop.after(0, () -> onTried(bound, address));
  }

  private ChannelFuture listen(InetSocketAddress address) {
    KeptLinks process = kept;
    ChannelFuture bound =
        sockets.listen(
            Addresses.resolve(address),
            new Throttle(() -> process.mesh().strangers),
            it -> process.mesh().accept(it));
    kept.port = new KeptLinks.Port(address, bound.channel());
    return bound;
  }

  private void listenOnceFree(InetSocketAddress address) {
    ChannelFuture bound = listen(address);
    bound.addListener(_ -> loop.guard(() -> onTried(bound, address)));
  }

  private void onTried(ChannelFuture bound, InetSocketAddress address) {
    if (bound.isSuccess()) {
      bound.channel().config().setAutoRead(isAccepting);
    } else {
      kept.port = null;
      report.onTrouble(complaintOf(bound, address));
      timers.after(BIND_AGAIN_MICROS, () -> listenOnceFree(address));
    }
  }

  private static String complaintOf(ChannelFuture bound, InetSocketAddress address) {
    return "cannot listen for peers on " + address + ": " + bound.cause();
  }

  /** For development, before the start: delays frames to each peer by its entry in the list. */
  public void delayBy(List<Long> micros) {
    delaysMicros = micros;
  }

  /** Call it on the loop, before the start. */
  public void exchange(Tidings those) {
    tidings = those;
  }

  /** Before the start: has this end pass for one of another release. */
  void state(Features others) {
    features = others;
  }

  /** Starts to dial and to accept. Call it on the loop. */
  public void start(Receiver frames) {
    startAccepting(frames);
    Map<Integer, Link> staying = new HashMap<>();
    kept.links.forEach(
        (identity, link) -> staying.put(roster.committee().indexOf(identity).orElseThrow(), link));
    kept.links.clear();
    startDialing(
        IntStream.range(0, links.length)
            .filter(peer -> peer != self && !staying.containsKey(peer)));
    staying.forEach(
        (peer, link) -> {
          dialedHandshakes.add(link);
          awaited[peer] = link.features().keepsEarlyFrames() ? link : null;
          link.moveOn(shared, peer, loop.nowMicros());
        });
    // Only now, since an early frame may call for frames to everyone.
    staying.values().forEach(Link::readEarlyFrames);
    pingInTurn(self);
  }

  /** Ends this epoch's use of the links. The next mesh, if any, must start in the same task. */
  public void leave(Predicate<PublicKey> stays) {
    timers.close();
    receiver = (_, _) -> {};
    flush();
    List<Member> members = roster.committee().members();
    boolean isStaying = stays.test(members.get(self).identity());
    if (!isStaying) {
      kept.closePort();
    }
    for (int peer = 0; peer < links.length; peer++) {
      Link link = links[peer];
      links[peer] = null;
      if (link != null && isStaying && stays.test(members.get(peer).identity())) {
        kept.links.put(members.get(peer).identity(), link);
      } else if (link != null) {
        link.closeAfter(PARTING_MICROS, "its epoch ended");
      }
    }
    Stream.concat(dialedHandshakes.stream(), acceptedHandshakes.stream())
        .toList()
        .forEach(link -> link.close("its epoch ended"));
  }

  void startAccepting(Receiver frames) {
    receiver = frames;
    isAccepting = true;
    if (kept.port != null) {
      kept.port.listener().config().setAutoRead(true);
    }
  }

  void startDialing(IntStream peers) {
    List<Member> members = roster.committee().members();
    dialer.start(peers, peer -> members.get(peer).region().equals(members.get(self).region()));
  }

  @Override
  public void send(int peer, byte[] frame) {
    Invariant.check(frame.length <= FRAME_BYTES_MAX, "a frame fits the limit");
    Link link = linkTo(peer);
    if (link != null) {
      link.pace().onSending(frame);
      link.afterDelay(() -> queue(peer, link, frame));
    }
  }

  private @Nullable Link linkTo(int peer) {
    return links[peer] != null ? links[peer] : awaited[peer];
  }

  private void queue(int peer, Link link, byte[] frame) {
    boolean wasEmpty = link.outbox().bytes() == 0;
    if (!link.outbox().offer(frame)) {
      report.onFrameDropped(peer);
    } else if (wasEmpty) {
      if (unflushed.isEmpty()) {
        loop.after(0, this::flush);
      }
      unflushed.add(link);
    }
  }

  @Override
  public boolean isLinked(int peer) {
    return linkTo(peer) != null;
  }

  @Override
  public boolean understands(int peer, int kind) {
    Link link = linkTo(peer);
    return (link == null ? Features.UNSTATED : link.features()).has(kind);
  }

  @Override
  public boolean isSilent(int peer) {
    Link link = links[peer];
    return link != null && link.isSilentSince(loop.nowMicros() - SILENT_MICROS);
  }

  /** This also keeps every link too busy for the kernel's probes, of which none may be lost. */
  private void pingInTurn(int peer) {
    Link link = links[peer];
    if (link != null) {
      link.ping(loop.nowMicros());
    }
    timers.after(
        Math.max(PING_MICROS, PING_ROUND_MICROS_MIN / links.length),
        () -> pingInTurn((peer + 1) % links.length));
  }

  private void flush() {
    for (Link link = unflushed.poll(); link != null; link = unflushed.poll()) {
      link.flush();
    }
  }

  private void accept(Channel channel) {
    if (acceptedHandshakes.size() == ACCEPTED_HANDSHAKES_MAX) {
      Link oldest = acceptedHandshakes.getFirst();
      if (loop.nowMicros() - oldest.openedMicros() > STALE_HANDSHAKE_MICROS) {
        oldest.close("no hello came, and others were waiting");
      }
    }
    if (acceptedHandshakes.size() < ACCEPTED_HANDSHAKES_MAX) {
      shakeHands(channel, Link.NOBODY, acceptedHandshakes);
    } else {
      channel.close();
    }
  }

  private void shakeHands(Channel channel, int dialedPeer, Set<Link> handshakes) {
    if (timers.isClosed()) {
      channel.close();
      return;
    }
    Link link = new Link(shared, channel, dialedPeer, loop.nowMicros());
    handshakes.add(link);
    link.closeAfter(HANDSHAKE_MICROS_MAX, "no hello came");
    link.start();
  }

  private void endHandshake(Link link) {
    acceptedHandshakes.remove(link);
    if (dialedHandshakes.remove(link)) {
      awaited[link.dialedPeer()] = null;
      dialer.onDialEnded(link.dialedPeer());
    }
  }

  private boolean replaces(Link fresh, Link old) {
    boolean crossed =
        fresh.isDialed() != old.isDialed()
            && fresh.openedMicros() - linkedMicros[old.peer()] < CROSSING_MICROS;
    return !crossed || fresh.isDialed() == Dialer.isCaller(self, fresh.peer());
  }

  /** The peer may still be sending on a spare link, until it too sees the one that is kept. */
  private void retire(Link spare) {
    Link earlier = retired[spare.peer()];
    retired[spare.peer()] = spare;
    if (earlier != null) {
      earlier.close("it was replaced");
    }
    spare.closeAfter(HANDSHAKE_MICROS_MAX, "it was replaced");
  }

  private final class Events implements Link.Owner, Dialer.Links {
    @Override
    public boolean isLinked(int peer) {
      return Mesh.this.isLinked(peer);
    }

    @Override
    public void dial(int peer) {
      sockets.dial(
          roster.addresses().get(peer),
          channel -> loop.guard(() -> shakeHands(channel, peer, dialedHandshakes)),
          () -> loop.guard(() -> dialer.onDialEnded(peer)));
    }

    @Override
    public int authenticate(Link link, byte[] hello, byte[] certificate) {
      int peer = Decoder.whole(hello, Hello::decode).authenticate(roster, certificate);
      if (peer == self) {
        throw new MalformedException("it uses this validator's own key");
      }
      if (link.isDialed() && peer != link.dialedPeer()) {
        throw new MalformedException("it is validator " + peer + ", not " + link.dialedPeer());
      }
      return peer;
    }

    @Override
    public Optional<byte[]> tidingsFor(byte[] hello, byte[] certificate) {
      return tidings.answerTo(Decoder.whole(hello, Hello::decode), certificate, roster.committee());
    }

    @Override
    public void onTidings(byte[] frame) {
      loop.guard(() -> tidings.onHeard().accept(frame));
    }

    @Override
    public void onFarewell(int peer) {
      loop.guard(() -> tidings.onFarewell().accept(peer));
    }

    @Override
    public void onLinked(Link link, byte[] certificate) {
      Link old = links[link.peer()];
      boolean isAnother = processes.onLinked(link.peer(), Hash.of(certificate));
      Link spare = old == null || isAnother || replaces(link, old) ? old : link;
      if (spare != link) {
        links[link.peer()] = link;
        linkedMicros[link.peer()] = loop.nowMicros();
        report.onLinked();
      }
      endHandshake(link);
      link.afterDelay(
          () -> {
            link.outbox().offer(features.toFrame());
            link.ping(loop.nowMicros());
            link.flush();
          });
      if (!delaysMicros.isEmpty()) {
        link.delayBy(
            kept.lines.computeIfAbsent(
                delaysMicros.get(link.peer()), it -> new DelayLine(loop, it)));
      }
      if (spare != null && isAnother) {
        // If that process lives, it will dial again, and so show itself.
        spare.close("another process has linked with its key");
      } else if (spare != null) {
        retire(spare);
      }
      if (isAnother && processes.areTwins(link.peer())) {
        loop.guard(() -> receiver.onTwin(link.peer()));
      }
    }

    @Override
    public void onFrame(int peer, byte[] frame) {
      loop.guard(() -> receiver.onFrame(peer, frame));
    }

    @Override
    public Allowance allowanceOf(int peer) {
      return peer == Link.NOBODY ? strangers : allowances.of(peer);
    }

    @Override
    public void onClosed(Link link, String reason) {
      loop.guard(() -> forget(link, reason));
    }

    private void forget(Link link, String reason) {
      int peer = link.peer();
      if (peer == Link.NOBODY) {
        report.onTrouble("no link with " + link + ": " + reason);
        endHandshake(link);
      } else if (retired[peer] == link) {
        retired[peer] = null;
      } else if (links[peer] == link) {
        links[peer] = null;
        report.onTrouble("lost validator " + peer + ": " + reason);
        dialer.onUnlinked(peer, loop.nowMicros() - linkedMicros[peer]);
      }
    }
  }
}
