package tollgate.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Follows each single coin through named places. It shares nothing with either engine. */
final class CoinModel {
  private static final class Coin {
    int wasOf;
    int home;

    Coin(int user) {
      wasOf = user;
      home = user;
    }
  }

  private final Map<String, List<Coin>> places = new HashMap<>();
  private final Map<String, Long> items = new TreeMap<>();

  void draw(String place, int user, int count) {
    for (int i = 0; i < count; i++) {
      at(place).add(new Coin(user));
    }
  }

  int count(String place) {
    return at(place).size();
  }

  /** Moves the first so many to the back of another place, if there are so many. */
  void split(String from, int count, String to) {
    if (count > at(from).size()) {
      return;
    }
    List<Coin> first = at(from).subList(0, count);
    at(to).addAll(first);
    first.clear();
  }

  void move(String from, String to) {
    split(from, at(from).size(), to);
  }

  /** What was there goes home. */
  void overwrite(String from, String to) {
    refund(to);
    move(from, to);
  }

  void rehome(String place, int user) {
    at(place).forEach(coin -> coin.home = user);
  }

  void deposit(String place, int user) {
    rehome(place, user);
    refund(place);
  }

  void refund(String place) {
    at(place).forEach(coin -> book("payment", coin));
    at(place).clear();
  }

  void burn(String place) {
    at(place).forEach(coin -> book("rehome", coin));
    at(place).clear();
  }

  /** The sums that a receipt must show, by {@code user kind counterparty}. */
  Map<String, Long> endReceipt() {
    places.values().forEach(coins -> coins.forEach(coin -> book("rehome", coin)));
    Map<String, Long> all = new TreeMap<>(items);
    items.clear();
    return all;
  }

  private void book(String kind, Coin coin) {
    if (coin.wasOf != coin.home) {
      items.merge(coin.home + " " + kind + " " + coin.wasOf, 1L, Long::sum);
    }
    coin.wasOf = coin.home;
  }

  private List<Coin> at(String place) {
    return places.computeIfAbsent(place, _ -> new ArrayList<>());
  }
}
