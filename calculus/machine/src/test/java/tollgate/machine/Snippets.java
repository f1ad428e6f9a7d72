package tollgate.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Random code over some variables, with every primitive. It is mostly well typed, and sometimes
 * under a test that has to do with it. In a template, {@code #Int} stands for an Int, and so on.
 */
final class Snippets {
  /** A variable or an expression, and the type that its author has in mind. */
  record Typed(String code, String type) {}

  static final List<String> TYPES =
      List.of("Int", "String", "ByteArray", "List", "Set", "Map", "Bool", "Address", "Any");

  private static final Pattern HOLE = Pattern.compile("#([A-Za-z]+)");

  private static final Map<String, List<String>> LITERALS =
      table(
          """
          Int: 1 ; 2 ; now()
          String: "a" ; "to ${a}"
          ByteArray: "0011223344556677".hexToBytes()
          List: [] ; [1, 2]
          Set: Set() ; Set(1)
          Map: {} ; {"a": 1}
          Bool: true
          Address: carrier
          Any: Nil ; 1 ; "a\"""");

  private static final Map<String, List<String>> EXPRESSIONS =
      table(
          """
          Int: (#Int + #Int) ; (#Int - #Int) ; (#Int * #Int) ; (#Int / #Int) ; (#Int % #Int) ; (-#Int)
          Int: #String.length() ; #List.length() ; #Map.size() ; #Set.size() ; #ByteArray.nth(#Int)
          Int: #Map.getOrElse(#Any, 0) ; #Map.get(#String) ; #List.nth(#Int) ; (#Int - 1) ; (#Int + 1)
          String: (#String ++ #String) ; #String.slice(#Int, #Int) ; (#String %% {"a": #Any})
          String: ("${a}" %% #Map) ; #Any.toString() ; #ByteArray.bytesToHex() ; #Address.bytesToHex()
          ByteArray: #Any.toByteArray() ; #String.toUtf8Bytes() ; #String.hexToBytes()
          ByteArray: (#ByteArray ++ #ByteArray) ; #ByteArray.slice(#Int, #Int)
          List: [#Any] ; (#List ++ [#Any]) ; (#List ++ #List) ; #List.take(#Int) ; #List.slice(#Int, #Int)
          List: #Set.toList() ; #Map.toList() ; #String.take(1) ; #ByteArray.toList()
          Set: Set(#Any) ; #Set.add(#Any) ; #Set.delete(#Any) ; #Set.union(#Set) ; #Set.diff(#Set)
          Set: #Map.keys() ; #List.toSet() ; #Map.toSet() ; (#Set ++ #Set)
          Map: {#Any: #Any} ; #Map.set(#Any, #Any) ; #Map.set(#String, #Int) ; #Map.delete(#Any)
          Map: #Map.union(#Map) ; #Map.diff(#Map) ; #List.toMap() ; #Set.toMap()
          Bool: (#Int < #Int) ; (#String <= #String) ; (#Any > #Any) ; (#Any == #Any) ; (not #Bool)
          Bool: (#Bool and #Bool) ; (#Bool or #Bool) ; #Map.contains(#Any) ; #Set.contains(#Any)
          Bool: (#Any matches [Int ..._]) ; (#Set matches Set(Int, String ..._))
          Address: #Map.getOrElse(#Any, carrier) ; #ByteArray
          Any: (#Any, #Any) ; #Map.get(#Any) ; #List.nth(0) ; #Int ; #String ; #List ; #Map ; #Set
          Any: #ByteArray ; #Bool""");

  private static final List<String> STATEMENTS =
      split(
          """
          emit(#Any) ; emit(#Int) ; emit(#Address, #Bool) ; log!(#Any) ; log!(#Int) ; log!(#String)
          let @v <- #List in Nil ; let @v <- #Map in Nil ; let @v <- #Set in Nil ; let @v <- #ByteArray in Nil
          if (#Bool) { Nil } ; deposit((), #Address) ; let @v <- rehome((), #Address) in Nil
          split () at #Int into p, q { Nil } else { Nil } ; sink!(#Any) at #Int ; sink!({ @"q"!(#Any) })
          @"news"!(#Any) ; @(#Any)!(1) ; @("to", #Int)!(1) ; for (_ <- @"news") { Nil } until #Int else { Nil }
          for (_ <- @(#Any)) { Nil } ; for (@v <- @"news") { emit(v) } ; let @v <- #Any in *v
          natural!(#Int) ; countdown!(#Int) ; walk!(#List) ; hash!(#ByteArray, *sink)
          verify!(#ByteArray, #ByteArray, #ByteArray, *sink) ; register!(#Any, *sink) ; lookup!(#Any, *sink)
          match #Any { (h, t) => log!(h + 1)  _ => Nil } ; match #List { [h ...t] => emit(h)  _ => Nil }
          match #Map { {k: v ...more} => log!((k, more))  _ => Nil } ; sink!(bundle+{ #Any })""");

  /** What the statements call. */
  private static final Map<String, String> HELPERS =
      Map.of(
          "natural", "contract natural(@k: Nat) = { Nil }",
          "countdown", "contract countdown(@k) = { if (k > 0) { countdown!(k - 1) } }",
          "walk", "contract walk(@l) = { match l { [_ ...more] => walk!(more)  _ => Nil } }");

  /** Ways to protect {@code ?}, given an expression {@code $} of a type. */
  private static final Map<String, List<String>> GUARDS =
      table(
          """
          Int: if ($ > 0) { ? } ; if ($ != 0) { ? } ; if ($ >= 0 and $ < 2) { ? } ; if ($ < #Int) { ? }
          Int: if ($ > 0) { Nil } else { ? } ; match $ { Int => { ? }  _ => Nil }
          String: if ($.length() <= 1000) { ? } ; if ($.length() > 0) { ? }
          ByteArray: if ($.length() == 32) { ? } ; if ($.length() > 2) { ? }
          List: if ($.length() > 2) { ? } ; if ($.length() < 9) { ? } ; if ($ != []) { ? }
          Set: if ($.size() < 9) { ? } ; if ($.contains(#Any)) { ? }
          Map: if ($.contains("a")) { ? } ; if ($.contains(#Any)) { ? } ; if ($.size() < 9) { ? }
          Bool: if ($) { ? }
          Address: if ($ != Nil) { ? }
          Any: if ($ != Nil) { ? } ; try { ? } else { Nil } ; match $ { String => { ? }  _ => Nil }""");

  private final Random random;
  private final List<Typed> variables;
  private final List<Typed> used = new ArrayList<>();

  Snippets(Random random, List<Typed> variables) {
    this.random = random;
    this.variables = variables;
  }

  static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  static String literal(String type, Random random) {
    return pick(LITERALS.get(type), random);
  }

  /** Binds the names that some code's statements use. */
  static String withHelpers(String code) {
    StringBuilder body = new StringBuilder(code);
    HELPERS.keySet().stream()
        .sorted()
        .filter(it -> code.contains(it + "!"))
        .forEach(it -> body.append(" |\n").append(HELPERS.get(it)));
    return """
        new log(`rho:io:stderr`), hash(`rho:crypto:sha256Hash`), verify(`rho:crypto:ed25519Verify`),
          register(`rho:registry:insertArbitrary`), lookup(`rho:registry:lookup`), sink, natural, countdown, walk in {
        %s
        }"""
        .formatted(body);
  }

  /** One statement, with a variable in it: the author answers for what literals alone give. */
  String statement() {
    used.clear();
    String code;
    do {
      code = fill(pick(STATEMENTS, random), 1 + random.nextInt(2));
    } while (used.isEmpty());
    for (int guards = random.nextInt(3); guards > 0; guards--) {
      Typed tested = pick(used, random);
      String guard = fill(pick(GUARDS.get(tested.type()), random), 0);
      code = guard.replace("?", "\0").replace("$", tested.code()).replace("\0", code);
    }
    return code;
  }

  String expression(String type) {
    return expression(type, random.nextInt(3));
  }

  private String fill(String template, int depth) {
    return HOLE.matcher(template)
        .replaceAll(it -> Matcher.quoteReplacement(expression(it.group(1), depth)));
  }

  /** An operation on literals alone is replaced by a literal. */
  private String expression(String type, int depth) {
    int before = used.size();
    List<Typed> fitting =
        variables.stream()
            .filter(it -> type.equals("Any") || it.type().equals(type) || random.nextInt(30) == 0)
            .toList();
    String code = "";
    if (depth > 0 && (fitting.isEmpty() || random.nextBoolean())) {
      code = fill(pick(EXPRESSIONS.get(type), random), depth - 1);
    } else if (!fitting.isEmpty() && random.nextInt(5) > 0) {
      used.add(pick(fitting, random));
      code = used.getLast().code();
    }
    if (used.size() == before) {
      return literal(type, random);
    }
    used.add(new Typed(code, type));
    return code;
  }

  private static List<String> split(String choices) {
    return List.of(choices.split(" ; |\n", -1));
  }

  private static Map<String, List<String>> table(String text) {
    return text.lines()
        .map(it -> it.split(": ", 2))
        .collect(
            Collectors.groupingBy(
                it -> it[0],
                Collectors.flatMapping(it -> split(it[1]).stream(), Collectors.toList())));
  }
}
