package tollgate.kernel.service;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.kernel.service.Drafts.AMOUNTS;
import static tollgate.kernel.service.Drafts.AT;
import static tollgate.kernel.service.Drafts.COUNTER;
import static tollgate.kernel.service.Drafts.KEY;
import static tollgate.kernel.service.Drafts.LOOK;
import static tollgate.kernel.service.Drafts.ONE;
import static tollgate.kernel.service.Drafts.PAY;
import static tollgate.kernel.service.Drafts.POT;
import static tollgate.kernel.service.Drafts.TABLE;
import static tollgate.kernel.service.Drafts.TRUE;
import static tollgate.kernel.service.Drafts.WALLET;
import static tollgate.kernel.service.Drafts.all;
import static tollgate.kernel.service.Drafts.apply;
import static tollgate.kernel.service.Drafts.call;
import static tollgate.kernel.service.Drafts.each;
import static tollgate.kernel.service.Drafts.inBlock;
import static tollgate.kernel.service.Drafts.inMethod;
import static tollgate.kernel.service.Drafts.inView;
import static tollgate.kernel.service.Drafts.let;
import static tollgate.kernel.service.Drafts.method;
import static tollgate.kernel.service.Drafts.program;
import static tollgate.kernel.service.Drafts.put;
import static tollgate.kernel.service.Drafts.routine;
import static tollgate.kernel.service.Drafts.service;
import static tollgate.kernel.service.Drafts.signature;
import static tollgate.kernel.service.Drafts.text;
import static tollgate.kernel.service.Primitive.ADD;
import static tollgate.kernel.service.Primitive.ANNOUNCE;
import static tollgate.kernel.service.Primitive.CALLER;
import static tollgate.kernel.service.Primitive.CONCAT;
import static tollgate.kernel.service.Primitive.COUNT;
import static tollgate.kernel.service.Primitive.DEPOSIT;
import static tollgate.kernel.service.Primitive.DIVIDE;
import static tollgate.kernel.service.Primitive.EMIT;
import static tollgate.kernel.service.Primitive.END_AT;
import static tollgate.kernel.service.Primitive.EQUAL;
import static tollgate.kernel.service.Primitive.JOIN;
import static tollgate.kernel.service.Primitive.LIST;
import static tollgate.kernel.service.Primitive.MOVE;
import static tollgate.kernel.service.Primitive.NOT;
import static tollgate.kernel.service.Primitive.REHOME;
import static tollgate.kernel.service.Primitive.SELF;
import static tollgate.kernel.service.Primitive.SPLIT;
import static tollgate.kernel.service.Primitive.TO_UTF8_BYTES;
import static tollgate.kernel.service.Primitive.TUPLE;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Position;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.Instantiation;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.Refusal.Cause;
import tollgate.kernel.check.Refused;
import tollgate.kernel.check.Verdict;

class ServiceRulesTest {
  private static final Term SUM = apply(ADD, ONE, ONE);
  private static final Term.Place FIRST = new Term.Local(0);
  private static final Term PAYING = new Term.Invoke(AT, 0, 0, 1, List.of());

  @Test
  void aSequenceAddsABranchTakesTheDearestOfEachConstantAndALoopMultiplies() {
    assertThat(cost(SUM, SUM).steps()).isEqualTo(3);
    assertThat(cost(put())).extracting(Cost::steps, Cost::room).containsExactly(4L, 3L);
    Cost branch = cost(new Term.If(AT, TRUE, put(), all(SUM, SUM, SUM, SUM, Term.UNIT)));
    assertThat(branch).extracting(Cost::steps, Cost::room).containsExactly(6L, 3L);
    assertThat(branch.work()).isGreaterThan(cost(put()).work());
    assertThat(cost(each(AMOUNTS, 5, each(AMOUNTS, 2, put()))))
        .extracting(Cost::steps, Cost::room)
        .containsExactly(1 + 5 * (1 + 2 * 4L), 30L);
    assertThat(cost(new Term.Apply(AT, DIVIDE, List.of(ONE, ONE), SUM)).steps()).isEqualTo(3);
  }

  @Test
  void aCallAddsItsCalleesConstantsAndADeploymentPrepaysTheEnd() {
    assertThat(Checker.price(inBlock(PAYING)).direct().entry().cost())
        .extracting(Cost::steps, Cost::room)
        .containsExactly(1 + 5L, 2 + 1L);
    Program ending = Checker.price(service(call(0), method("m", SUM, SUM)));
    assertThat(ending.fuel().constant()).isEqualTo(1 + 1 + 3);
  }

  @Test
  void statingOneLessOfAnyConstantIsRefused() {
    Program least = Checker.price(inBlock(PAYING, each(AMOUNTS, 10, PAYING)));
    for (Cost less : List.of(new Cost(-1, 0, 0), new Cost(0, -1, 0), new Cost(0, 0, -1))) {
      assertThat(cause(restated(least, less::plus, it -> it))).isEqualTo(Cause.UNDERFUNDED);
      assertThat(cause(restated(least, it -> it, less::plus))).isEqualTo(Cause.UNDERFUNDED);
    }
    assertThat(cause(restated(least, it -> it.times(2), it -> it.times(2)))).isNull();
  }

  @Test
  void aBlocksLoopOverAParameterIsPricedByItsLength() {
    Program payout = inBlock(each(AMOUNTS, 4000, PAYING));
    Instance two = (Instance) instantiate(payout, nCopies(2, new Data.Int(1)), 0);
    assertThat(two.fuel() - two.unwrapSteps()).isEqualTo(1 + 2 * 6);
    assertThat(instantiate(payout, nCopies(4000, new Data.Int(1)), 0))
        .asString()
        .contains("ticks of work for these arguments");
    Program nested = inBlock(each(AMOUNTS, 4000, each(AMOUNTS, 7, SUM)));
    assertThat(Checker.price(nested).direct().loops().getFirst().cost().steps()).isEqualTo(15);
  }

  @Test
  void argumentsMustFitTheirTypes() {
    assertThat(instantiate(inBlock(), List.of(new Data.Int(-1)), 0))
        .hasToString("the argument for amounts must be of type List<Nat, 4000>");
    assertThat(instantiate(inBlock(), nCopies(4001, new Data.Int(1)), 0))
        .isInstanceOf(Refusal.class);
    assertThat(((Instance) instantiate(inBlock(), List.of(), 0)).assetDemand()).isEmpty();
    assertThat(((Instance) instantiate(inBlock(), List.of(), 1)).assetDemand()).hasSize(1);
  }

  @Test
  void noStackIsCopiedOrHidden() {
    Term moved = apply(MOVE, POT);
    Term pair = apply(TUPLE, ONE, moved);
    refused(
        Cause.LINEARITY,
        inMethod(POT),
        inBlock(FIRST),
        inMethod(let(0, pair)),
        inMethod(new Term.Select(pair, 0)),
        inMethod(apply(LIST, moved)),
        inMethod(apply(ANNOUNCE, pair)),
        inMethod(apply(COUNT, moved)),
        inMethod(new Term.Blank(Type.list(Type.TOKENS, 0))),
        inMethod(new Term.Fit(AT, Type.TOKENS, moved, moved)),
        inMethod(new Term.Each(AT, AMOUNTS, 2, Binder.SKIP, moved, true)),
        service(Term.UNIT, routine(signature("m", false, Type.UNIT, TABLE.value()))));
  }

  @Test
  void aViewHasNoEffectAndNoCaller() {
    List<Term> effects =
        List.of(
            put(),
            new Term.Assign(AT, COUNTER, ONE),
            new Term.Lookup(AT, Term.Lookup.Mode.TAKE, 0, KEY, null),
            new Term.Lookup(AT, Term.Lookup.Mode.REMOVE, 0, KEY, null),
            new Term.Scan(AT, Term.Scan.Mode.TAKE_FIRST, 0, 1, List.of(), null, null),
            apply(MOVE, POT),
            apply(SPLIT, POT, ONE),
            apply(JOIN, POT, POT, WALLET),
            apply(REHOME, POT, WALLET),
            apply(DEPOSIT, POT, WALLET),
            apply(EMIT, WALLET, ONE),
            apply(ANNOUNCE, ONE),
            apply(END_AT, ONE),
            apply(CALLER));
    for (Term effect : effects) {
      verdict(inMethod(effect)).orThrow();
      refused(Cause.EFFECT, inView(effect));
    }
    refused(
        Cause.EFFECT, inView(call(0)), service(ONE, routine(signature("v", true, Type.TOKENS))));
    verdict(inView(let(0, apply(COUNT, POT)), new Term.Assign(AT, FIRST, SUM))).orThrow();
  }

  @Test
  void nothingSpeaksForThePayerOrWithoutRight() {
    refused(
        Cause.EFFECT,
        program(null, 0),
        inBlock(new Term.Purse(0)),
        inBlock(new Term.Invoke(AT, 0, 0, 0, List.of())),
        inBlock(new Term.Invoke(AT, 0, 0, Term.Invoke.NO_PURSE, List.of())),
        inBlock(apply(CALLER)),
        service(call(1), method("who", apply(CALLER)), method("through", call(0))));
    verdict(inBlock(new Term.Invoke(AT, 0, 1, Term.Invoke.NO_PURSE, List.of()))).orThrow();
  }

  @Test
  void onlyItsHeirSpeaksForAnEstate() {
    Term wallet = new Term.Purse(1);
    Term anyone = new Term.Blank(Type.ADDRESS);
    refused(
        Cause.EFFECT,
        speakingFor(anyone),
        speakingFor(estate(anyone, null)),
        speakingFor(estate(new Term.Purse(0), null)),
        speakingFor(estate(wallet, anyone)),
        speakingFor(estate(estate(wallet, anyone), null)),
        speakingFor(apply(Primitive.CONCAT, anyone, wallet)));
    verdict(speakingFor(estate(estate(wallet, null), null))).orThrow();
  }

  private static Term estate(Term heir, Term otherwise) {
    return new Term.Apply(
        AT,
        Primitive.ESTATE,
        List.of(new Term.Blank(Type.ASSET), new Term.Purse(1), ONE, heir),
        otherwise);
  }

  private static Program speakingFor(Term estate) {
    return inBlock(new Term.Invoke(AT, 0, 0, 1, List.of(), estate));
  }

  @Test
  void nothingRecursesOrLeavesItsScope() {
    refused(
        Cause.SCOPE,
        inMethod(call(0)),
        service(Term.UNIT, method("a", call(1)), method("b")),
        service(Term.UNIT, method("a"), method("a")),
        inMethod(all(let(0, ONE)), FIRST),
        inMethod(let(1, ONE)),
        inMethod(new Term.If(AT, TRUE, let(0, ONE), Term.UNIT)),
        inBlock(COUNTER),
        inBlock(apply(SELF)),
        inBlock(apply(END_AT, ONE)));
  }

  @Test
  void shapesMustAgreeAndALocalCannotGrow() {
    refused(
        Cause.TYPE,
        inMethod(apply(ADD, ONE, TRUE)),
        inMethod(apply(ADD, ONE)),
        inMethod(apply(EQUAL, KEY, apply(TUPLE, ONE, ONE))),
        inMethod(new Term.If(AT, TRUE, ONE, TRUE)),
        inMethod(new Term.Assign(AT, POT, ONE)),
        inMethod(new Term.Return(AT, ONE)),
        inMethod(apply(NOT, new Term.Abort(AT, text("no")))),
        inMethod(let(0, text("a")), new Term.Assign(AT, FIRST, apply(CONCAT, FIRST, FIRST))));
  }

  @Test
  void aBranchHasTheGreaterSizeOfEachPart() {
    Term large = text("x".repeat(8000));
    Term either =
        new Term.If(AT, TRUE, apply(TUPLE, large, text("")), apply(TUPLE, text(""), large));
    for (int field = 0; field < 2; field++) {
      assertThat(cost(apply(TO_UTF8_BYTES, new Term.Select(either, field))).work())
          .isBetween(1000L, 1100L);
    }
  }

  @Test
  void limitsHoldThroughCallsAndLoops() {
    Routine[] chain = new Routine[40];
    Arrays.setAll(chain, i -> method("m" + i, i == 0 ? ONE : call(i - 1)));
    verdict(service(Term.UNIT, Arrays.copyOf(chain, 32))).orThrow();
    Term loops = SUM;
    for (int i = 0; i < 10; i++) {
      loops = each(AMOUNTS, 8192, loops);
    }
    refused(Cause.LIMIT, service(Term.UNIT, Arrays.copyOf(chain, 33)), inMethod(loops));
  }

  @Test
  void aListOfNoItemsHidesNoOversizedType() {
    Type huge = Type.list(Type.bytes(65_536), 65_536);
    Term item = apply(Primitive.NTH, new Term.Blank(Type.list(huge, 0)), ONE);
    Term negativeWork = apply(ANNOUNCE, apply(Primitive.TO_BYTE_ARRAY, item));
    Term wide = new Term.Blank(Type.list(Type.list(Type.bytes(60_000), 1), 0));
    Term lengthy = new Term.Blank(Type.list(Type.list(Type.bytes(0), 8000), 0));
    refused(Cause.LIMIT, inMethod(new Term.If(AT, TRUE, wide, lengthy)));
    refused(Cause.LIMIT, inMethod(new Term.If(AT, TRUE, Term.UNIT, negativeWork)));
  }

  @Test
  void aRefusalIsAtTheTermThatBreaksTheRule() {
    Term wrong = new Term.Apply(Position.of(9, 2), NOT, List.of(SUM), null);
    assertThat(verdict(inMethod(wrong))).hasToString("9:2: expected bool, but found Wide");
  }

  @Test
  void aCallerMayAssumeMoreCostAndALargerResultButNothingElse() {
    Service service = service(ONE, routine(LOOK), routine(PAY)).service();
    Signature dearer = signature("look", false, Type.text(20)).withCost(new Cost(2, 1, 10));
    assertThat(service.allows(List.of(PAY, LOOK, dearer))).isTrue();
    assertThat(
            List.of(
                PAY.withCost(new Cost(4, 2, 900)),
                PAY.withCost(new Cost(5, 1, 900)),
                PAY.withCost(new Cost(5, 2, 899)),
                signature("pay", true, Type.TOKENS).withCost(PAY.cost()),
                signature("pay", false, Type.NAT).withCost(PAY.cost()),
                signature("pay", false, Type.TOKENS, Type.NAT).withCost(PAY.cost()),
                signature("look", true, Type.text(8)).withCost(PAY.cost()),
                signature("other", true, Type.UNIT)))
        .noneMatch(assumed -> service.allows(List.of(assumed)));
    Signature hidden = new Signature("pay", false, false, List.of(), Type.TOKENS, PAY.cost());
    assertThat(service(ONE, routine(hidden)).service().allows(List.of(hidden))).isFalse();
  }

  private static Cost cost(Term... body) {
    return verdict(inMethod(body)).orThrow().program().service().methods().getFirst().cost();
  }

  private static Verdict verdict(Program draft) {
    try {
      return Checker.check(ProgramCodec.encode(Checker.price(draft)));
    } catch (Refused e) {
      return e.refusal();
    }
  }

  private static Cause cause(Verdict verdict) {
    return verdict instanceof Refusal refusal ? refusal.cause() : null;
  }

  private static void refused(Cause cause, Program... drafts) {
    assertThat(drafts).extracting(it -> cause(verdict(it))).containsOnly(cause);
  }

  private static Verdict restated(
      Program program, UnaryOperator<Cost> fixed, UnaryOperator<Cost> perItem) {
    Direct it = program.direct();
    Routine old = it.entry();
    Routine entry =
        new Routine(AT, old.signature().withCost(fixed.apply(old.cost())), old.slots(), old.body());
    var loops = List.of(new Direct.PerItem(0, perItem.apply(it.loops().getFirst().cost())));
    Direct direct = new Direct(it.parameters(), it.draws(), it.imports(), null, entry, loops);
    return Checker.check(ProgramCodec.encode(new Program(program.header(), direct, "")));
  }

  private static Instantiation instantiate(Program draft, List<Data> amounts, int assetByte) {
    byte[] asset = new byte[Hash.BYTES];
    asset[0] = (byte) assetByte;
    return verdict(draft)
        .orThrow()
        .instantiate(
            List.of(new Data.ListOf(amounts), new Data.Blob(Bytes.wrap(asset))),
            nCopies(2, Hash.of(asset)));
  }
}
