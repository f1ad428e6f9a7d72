package tollgate.machine.value;

import java.util.Arrays;
import java.util.Iterator;

/** The total order of values. On ground data it is the kernel's. */
public final class Order {
  private Order() {}

  public static boolean equal(Value a, Value b) {
    return compare(a, b) == 0;
  }

  public static int compare(Value a, Value b) {
    if (a.kind() != b.kind()) {
      return a.kind().compareTo(b.kind());
    }
    return switch (a) {
      case Value.Int number -> Long.compare(number.value(), ((Value.Int) b).value());
      case Value.Text text -> text.value().compareTo(((Value.Text) b).value());
      case Value.Blob blob -> Arrays.compareUnsigned(blob.array(), ((Value.Blob) b).array());
      case Value.Nil _ -> 0;
      case Value.Bool bool -> Boolean.compare(bool.value(), ((Value.Bool) b).value());
      case Value.Uri uri -> compare(uri.text(), ((Value.Uri) b).text());
      case Value.Items list -> compare(list.items(), ((Value.Items) b).items());
      case Value.MapOf map -> compareMaps(map, (Value.MapOf) b);
      case Name name -> compareNames(name, (Name) b);
      case SystemName name -> name.id().compareTo(((SystemName) b).id());
      case Bundle bundle -> compareBundles(bundle, (Bundle) b);
      case Quoted process -> compare(process.parts(), ((Quoted) b).parts());
      case Quoted.Opaque code -> compareCode(code, (Quoted.Opaque) b);
      case Stack _, Stack.Tokens _ -> throw new IllegalArgumentException("stacks have no order");
    };
  }

  /** The index of a value in a sorted rope, or where it belongs, as {@link Rope#search} says. */
  public static int find(Rope sorted, Value sought) {
    return sorted.search(item -> compare(item, sought));
  }

  private static int compare(Rope a, Rope b) {
    Iterator<Value> left = a.iterator();
    Iterator<Value> right = b.iterator();
    while (left.hasNext() && right.hasNext()) {
      int sign = compare(left.next(), right.next());
      if (sign != 0) {
        return sign;
      }
    }
    return Integer.compare(a.size(), b.size());
  }

  private static int compareMaps(Value.MapOf a, Value.MapOf b) {
    for (int i = 0; i < a.size() && i < b.size(); i++) {
      int byKey = compare(a.keys().get(i), b.keys().get(i));
      int sign = byKey != 0 ? byKey : compare(a.values().get(i), b.values().get(i));
      if (sign != 0) {
        return sign;
      }
    }
    return Long.compare(a.size(), b.size());
  }

  private static int compareNames(Name a, Name b) {
    return a.run() != b.run() ? Long.compare(a.run(), b.run()) : Long.compare(a.index(), b.index());
  }

  private static int compareBundles(Bundle a, Bundle b) {
    return a.rights() != b.rights() ? a.rights() - b.rights() : compare(a.inside(), b.inside());
  }

  private static int compareCode(Quoted.Opaque a, Quoted.Opaque b) {
    int sign = a.program().compareTo(b.program());
    sign = sign != 0 ? sign : Integer.compare(a.quote(), b.quote());
    sign = sign != 0 ? sign : Integer.compare(a.ordinal(), b.ordinal());
    return sign != 0 ? sign : compare(a.captures(), b.captures());
  }
}
