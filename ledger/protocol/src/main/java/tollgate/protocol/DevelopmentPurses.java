package tollgate.protocol;

import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import tollgate.codec.Hash;
import tollgate.crypto.SigningKey;

/**
 * Funded purses whose keys anyone can derive, for development networks only.
 *
 * <p>Ordinary purse {@code i} belongs to user {@code i % users()}, who has at least two. Beside
 * those there are company purses, which any of four staff may spend and which are soon overdrawn,
 * and joint purses, which need both of two users.
 *
 * @param count the number of ordinary purses
 */
public record DevelopmentPurses(int count) {
  public static final int COUNT_MIN = 8;
  public static final int COUNT_MAX = 100_000_000;
  public static final int USERS_MAX = 40_000;
  public static final int COMPANIES = 64;
  public static final int STAFF = 4;
  public static final int JOINTS = 256;
  public static final long BALANCE = 1_000_000_000;
  public static final long COMPANY_BALANCE = 100_000;

  // Deriving a key takes tens of microseconds.
  private static final AtomicReferenceArray<SigningKey> KEYS =
      new AtomicReferenceArray<>(USERS_MAX);

  public DevelopmentPurses {
    Require.that(
        count >= COUNT_MIN && count <= COUNT_MAX,
        "a development network has from 8 to 100,000,000 purses");
  }

  public static SigningKey key(int user) {
    SigningKey key = KEYS.get(user);
    if (key == null) {
      key = deriveKey(user);
      KEYS.set(user, key);
    }
    return key;
  }

  /** A user's purse. Number 0 is the key's main purse. */
  public static Purse purse(int user, int number) {
    return new Purse(Policy.ownedBy(key(user).publicKey()), label(number));
  }

  public int users() {
    return Math.min(USERS_MAX, count / 2);
  }

  /** How many funded purses each user has at least. */
  public int pursesPerUser() {
    return count / users();
  }

  public List<Integer> staff(int company) {
    return neighbours(STAFF * company, STAFF);
  }

  public Purse company(int company) {
    return shared(1, staff(company), "company " + company);
  }

  public List<Integer> partners(int joint) {
    return neighbours(2 * joint, 2);
  }

  public Purse joint(int joint) {
    return shared(2, partners(joint), "joint " + joint);
  }

  /** How many purses there are of all three kinds. */
  public int size() {
    return count + COMPANIES + JOINTS;
  }

  public long supply() {
    return (count + JOINTS) * BALANCE + COMPANIES * COMPANY_BALANCE;
  }

  /** All the purses with their balances, computed when read so that millions take no room. */
  public List<Amount> balances() {
    List<Hash> policies =
        IntStream.range(0, users())
            .parallel()
            .mapToObj(user -> Policy.ownedBy(deriveKey(user).publicKey()).hash())
            .toList();
    return new AbstractList<>() {
      @Override
      public Amount get(int index) {
        if (index < count) {
          String label = label(index / policies.size());
          return new Amount(Purse.address(policies.get(index % policies.size()), label), BALANCE);
        }
        return index < count + COMPANIES
            ? new Amount(company(index - count).address(), COMPANY_BALANCE)
            : new Amount(joint(index - count - COMPANIES).address(), BALANCE);
      }

      @Override
      public int size() {
        return DevelopmentPurses.this.size();
      }
    };
  }

  private List<Integer> neighbours(int first, int size) {
    return IntStream.range(first, first + size).mapToObj(user -> user % users()).toList();
  }

  private static Purse shared(int threshold, List<Integer> users, String label) {
    return new Purse(
        Policy.of(threshold, users.stream().map(user -> key(user).publicKey()).toList()), label);
  }

  private static String label(int number) {
    return number == 0 ? "" : Integer.toString(number);
  }

  private static SigningKey deriveKey(int user) {
    return new SigningKey(Hash.ofText("tollgate/development-key/" + user).toBytes());
  }
}
