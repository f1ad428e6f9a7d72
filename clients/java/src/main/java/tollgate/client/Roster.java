package tollgate.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tollgate.client.http.Transport;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.schema.BaseUrl;
import tollgate.schema.NetworkFile;

/**
 * Every validator that a client has heard of: those of its network file, in order, then its
 * followers, and then those that handovers brought. Only the loop may change it.
 */
final class Roster {
  private final List<Peer> peers = new CopyOnWriteArrayList<>();
  private final Transport transport;
  private final Threads threads;
  private final List<Integer> followers = new ArrayList<>();
  private volatile int committeeSize;

  Roster(NetworkFile network, Transport transport, Threads threads) {
    this.transport = transport;
    this.threads = threads;
    follow(network);
  }

  /** Before the first job. Each is a region of its own, and its address stands for its key. */
  void addFollowers(List<URI> apis) {
    for (URI api : apis) {
      String name = BaseUrl.of(api).toString();
      PublicKey standIn = new SigningKey(Hash.ofText(name).toBytes()).publicKey();
      Member member = new Member(standIn, Bytes.EMPTY, Bytes.EMPTY, "follower-" + followers.size());
      Peer follower = new Peer(peers.size(), member, new Line(transport, api), threads);
      follower.markAsFollower();
      followers.add(follower.index());
      peers.add(follower);
    }
  }

  /** Their indexes. */
  List<Integer> followers() {
    return followers;
  }

  /** The list grows with each handover that brings an address. */
  List<Peer> peers() {
    return peers;
  }

  /** The fewest members of the newest committee among whom one is surely honest. */
  int witnessesMin() {
    return (committeeSize - 1) / 3 + 1;
  }

  int quorum() {
    return 2 * committeeSize / 3 + 1;
  }

  /** An old address may be a stranger's by now, so what is said there settles no fate. */
  boolean includesAnHonestOne(Collection<Peer> witnesses) {
    return witnesses.stream().filter(each -> each.standing() == Peer.Standing.MEMBER).count()
        >= witnessesMin();
  }

  void follow(NetworkFile network) {
    List<NetworkFile.Seat> seats = network.validators();
    for (NetworkFile.Seat seat : seats) {
      if (peers.stream().noneMatch(peer -> peer.holds(seat))) {
        peers.add(new Peer(peers.size(), seat.member(), new Line(transport, seat.api()), threads));
      }
    }
    peers.stream()
        .filter(peer -> !followers.contains(peer.index()))
        .forEach(peer -> peer.standIn(seats));
    committeeSize = seats.size();
  }
}
