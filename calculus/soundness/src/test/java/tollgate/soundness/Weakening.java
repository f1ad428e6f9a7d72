package tollgate.soundness;

/** One rule of the checker made weaker, as an edit to its source. Spaces match any white space. */
enum Weakening {
  SEND_IS_FREE("Processes", "step(send.at(), Steps.SEND)", "step(send.at(), 0)"),
  PARK_IS_FREE("Processes", "step(receive.at(), Steps.PARK)", "step(receive.at(), 0)"),
  WAKING_IS_FREE("Checker", "account.step(Steps.COMMUNICATE)", ""),
  NEW_IS_FREE("Processes", "account.step(Steps.NEW_NAME)", ""),
  BRANCH_IS_FREE("Processes", "Steps.BRANCH", "0"),
  EFFECT_IS_FREE("Processes", "Steps.EFFECT", "0"),
  PRIMITIVE_IS_FREE("Expressions", "account.step(Steps.primitiveMax(op))", ""),
  QUOTE_IS_FREE("Expressions", "account.step(Steps.QUOTE)", ""),
  EVAL_PAYS_NO_COST("Processes", "account.pay(p.cost())", ""),
  SEND_PAYS_NO_TOLL("Processes", "account.pay(shape.toll(), field -> values[field])", ""),
  RESERVE_IS_NOT_PAID(
      "Processes", "account.pay(receive.reserve(), i -> frame.known(slots.get(i)))", ""),
  TOLLS_PAY_FOR_A_FAULT("Checker", "account.ownSteps() <= body.funds().constant()", "true"),
  PEEK_YIELDS_THE_TOLL("Checker", "if (!bind.peek())", "if (true)"),
  PEEK_BINDS_A_STACK("Processes", "!bind.peek() || !shape.hasStack()", "true"),
  PERSISTENT_SEND_HAS_A_TOLL("Processes", "shape.toll().isZero() &&", ""),
  PERSISTENT_SEND_HAS_A_STACK("Processes", "&& !shape.hasStack())", ")"),
  CONTRACT_HAS_A_RESERVE("Processes", "receive.reserve().isZero() &&", ""),
  CONTRACT_CAPTURES_A_STACK(
      "Processes", "capture(receive.body(), runsOnce)", "capture(receive.body(), true)"),
  QUOTE_CAPTURES_A_STACK(
      "Expressions", "capture(quote.body(), false)", "capture(quote.body(), true)"),
  DEADLINE_COUNTS_ON_TOLLS("Processes", "List.of(), otherwise", "receive.binds(), otherwise"),
  FUNDING_SLOT_KEEPS_ITS_STACK(
      "Processes", "frame.use(slot.stack())", "frame.inspect(slot.stack())"),
  FAILED_ATTEMPT_IS_FREE("Processes", "account.step(stepsOfTheLast)", ""),
  STACK_MOVES_TWICE("Frame", "(moved & bit) == 0", "true"),
  BRANCH_FORGETS_A_MOVE("Frame", "moved = movedByAny", ""),
  STACK_HIDES_IN_A_VALUE("Known", "isStack() != stack", "stack && !isStack()"),
  PATTERN_COPIES_A_STACK("Patterns", "isWhole || !value.isStack()", "true"),
  LAST_BRANCH_IS_THE_DEAREST("TokenCount", "Math.max(dearest[i], need[i])", "need[i]"),
  SOME_BRANCH_ALWAYS_RUNS(
      "TokenCount",
      "dearest = new long[TERMS + count]",
      "dearest = java.util.stream.LongStream.generate(() -> -999).limit(TERMS + count).toArray()"),
  SUMS_WRAP_ROUND("TokenCount", "addExact(need[CONSTANT], tokens)", "need[CONSTANT] + tokens"),
  COEFFICIENTS_ARE_NOT_SETTLED(
      "TokenCount", "need[i] > hand[i]", "i == CONSTANT && need[i] > hand[i]"),
  UNKNOWN_SIZE_IS_FREE("TokenCount", "paid, Cause.UNKNOWN_SIZE", "true, Cause.UNKNOWN_SIZE"),
  MEASURE_GOES_BELOW_ZERO("TokenCount", "Math.max(rest, -least)", "rest"),
  FACT_OUTLIVES_ITS_BRANCH("TokenCount", "floors = floorsOfTheRest;", ""),
  NOT_ZERO_MEANS_POSITIVE("TokenCount", "floors[i] == value", "floors[i] <= value"),
  EVERY_SORT_IS_NATURAL("Known", "sort == Basic.NAT || isCollection()", "true"),
  LESS_LEARNS_TOO_MUCH("Primitives", "a.size()), -1)", "a.size()), -2)"),
  EITHER_MEANS_BOTH(
      "Primitives",
      "Known.test(null, either(a.ifFalse(), b.ifFalse()))",
      "Known.test(a.ifTrue(), null)"),
  UNEQUAL_VALUES_HAVE_UNEQUAL_SIZES("Primitives", "a.isInt() && b.isInt()", "true"),
  SLICE_IS_ALWAYS_SHORTER("Primitives", "&& account.isNotNegative(rest)", ""),
  CONCAT_FORGETS_ITS_RIGHT(
      "Primitives", "a : b), Size.sum(a.size(), b.size()))", "a : b), a.size())"),
  INSERT_ADDS_NOTHING("Primitives", "Basic.SET, Size.shift(a.size(), 1)", "Basic.SET, a.size()"),
  BOUND_IS_SUBTRACTED("Size", "|| !b.exact", ""),
  REST_IS_TOO_SHORT("Patterns", "whole.size(), -items", "whole.size(), -items - 1"),
  SIZE_SURVIVES_CAPTURE("Known", "&& size.isConstant()", ""),
  PRODUCT_IS_PAID_ONCE(
      "TokenCount", "term.measure(), factor, values)", "term.measure(), ABSENT, values)"),
  FACTOR_MAY_GROW("TokenCount", "&& offset <= measures[factor].offset()", ""),
  FACTOR_MAY_BE_A_SUM("TokenCount", "|| times.extra() != NONE", ""),
  FACTOR_MAY_BE_NEGATIVE("TokenCount", "Math.max(0, offset)", "offset"),
  ANY_FACTOR_WILL_DO("TokenCount", "&& factors[i] == factor", ""),
  REST_IS_NOT_MULTIPLIED("TokenCount", "factor == ABSENT ? CONSTANT : TERMS + factor", "CONSTANT"),
  OFFSETS_ARE_MERGED("TokenCount", "&& measures[known].offset() == m.offset()", ""),
  EVERY_SIZE_HAS_A_LIMIT("TokenCount", "&& values.apply(m.high()).isCollection()", "");

  final String className;
  final String sound;
  final String weak;

  Weakening(String className, String sound, String weak) {
    this.className = className;
    this.sound = sound;
    this.weak = weak;
  }
}
