package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Prices;
import tollgate.kernel.service.ServiceLimits;

/** An intent that fits its verified program, and so has a demand. It need not be signed. */
public final class Call {
  private final Hash id;
  private final Intent intent;
  private final Parties parties;
  private final Instance instance;

  // A cut asks for these in pass after pass, long after they have left the processor's cache.
  private final VerifiedProgram program;
  private final boolean isDirect;
  private final boolean publishes;
  private final boolean drawsAssets;
  private final boolean concernsOwners;
  private final boolean hasLongWindow;
  private final boolean hasCeiling;
  private final Hash caller;
  private final Hash payer;
  private final long untilMs;
  private final int argumentBytes;
  private final long work;
  private final List<Name> names;

  private Call(Hash id, Intent intent, Parties parties, Instance instance) {
    this.id = id;
    this.intent = intent;
    this.parties = parties;
    this.instance = instance;
    this.program = instance.program();
    Direct direct = program.program().direct();
    this.isDirect = direct != null;
    this.publishes = !instance.labels().isEmpty();
    this.drawsAssets = !instance.assetDemand().isEmpty();
    this.concernsOwners = intent.concernsOwners();
    this.hasLongWindow = intent.window().isLong();
    this.hasCeiling = intent.ceiling().isPresent();
    this.caller = parties.caller();
    this.payer = parties.payer();
    this.untilMs = intent.window().untilMs();
    this.argumentBytes = intent.arguments().length();
    this.work = direct == null ? 0 : workOf(direct, instance.directCost());
    this.names = namesOf(intent.imports(), caller, instance.labels());
  }

  public static Verdict<Call> of(Intent intent, VerifiedProgram program) {
    return of(intent.id(), intent, Parties.of(intent), program);
  }

  static Verdict<Call> of(Authorized entry, VerifiedProgram program) {
    return of(entry.id(), entry.deployment().intent(), entry.parties(), program);
  }

  private static Verdict<Call> of(
      Hash id, Intent intent, Parties parties, VerifiedProgram program) {
    if (!program.hash().equals(intent.program())) {
      return new Invalid.ProgramMismatch(intent.program(), program.hash()).verdict();
    }
    int imports = program.program().header().imports().size();
    if (imports != intent.imports().size()) {
      return unfit("the program takes " + imports + " imports, but got " + intent.imports().size());
    }
    List<Data> arguments;
    try {
      arguments = intent.readArguments();
    } catch (MalformedException e) {
      return unfit("its arguments do not decode: " + e.getMessage());
    }
    return switch (program.instantiate(arguments, parties.purses(), intent.window().fromMs())) {
      case Instance instance -> new Verdict.Valid<>(new Call(id, intent, parties, instance));
      case tollgate.kernel.check.Refusal refusal -> unfit(refusal.message());
    };
  }

  /**
   * The {@link #bound} of its call to within a few steps, for less work than making that. It may be
   * 0 if the arguments do not fit the program.
   */
  public static long boundOf(Intent intent, VerifiedProgram program) {
    int bytes = intent.arguments().length();
    if (bytes <= Steps.UNWRAP_CHUNK_BYTES && program.fixedFuel() >= 0) {
      return program.fixedFuel() + Steps.unwrap(program.bytes().length + bytes);
    }
    try {
      return program.boundOf(intent.readArguments(), intent.window().fromMs());
    } catch (MalformedException _) {
      return 0;
    }
  }

  /** The same for its {@link #work}. Most programs' does not depend on their arguments. */
  public static long workOf(Intent intent, VerifiedProgram program) {
    Direct direct = program.program().direct();
    if (direct == null) {
      return 0;
    }
    try {
      List<Data> arguments = direct.loops().isEmpty() ? List.of() : intent.readArguments();
      boolean fits = direct.loops().isEmpty() || arguments.size() == direct.parameters().size();
      Cost cost = fits ? program.costOf(direct, arguments) : null;
      // A number in place of a list counts as that many items, though it be negative.
      return cost == null || cost.work() < 0 || cost.work() > ServiceLimits.WORK_MAX
          ? 0
          : workOf(direct, cost);
    } catch (MalformedException | ArithmeticException _) {
      return 0;
    }
  }

  private static long workOf(Direct direct, Cost cost) {
    return cost.work() + Prices.outputTicks(direct.entry().signature().result());
  }

  public Hash id() {
    return id;
  }

  public Intent intent() {
    return intent;
  }

  public Parties parties() {
    return parties;
  }

  public Instance instance() {
    return instance;
  }

  public VerifiedProgram program() {
    return program;
  }

  /** Whether it is a service or an {@code atomic} block, which runs at once and leaves no run. */
  public boolean isDirect() {
    return isDirect;
  }

  /** Whether it means to publish any name. */
  public boolean publishes() {
    return publishes;
  }

  /** Whether it draws any other asset than the token. */
  public boolean drawsAssets() {
    return drawsAssets;
  }

  /** As {@link Intent#concernsOwners}. */
  public boolean concernsOwners() {
    return concernsOwners;
  }

  /** As {@link Window#isLong}. */
  public boolean hasLongWindow() {
    return hasLongWindow;
  }

  public boolean hasCeiling() {
    return hasCeiling;
  }

  public Hash caller() {
    return caller;
  }

  public Hash payer() {
    return payer;
  }

  /** The end of its window. */
  public long untilMs() {
    return untilMs;
  }

  public int argumentBytes() {
    return argumentBytes;
  }

  /** The ticks that a direct call declares, and those of showing its result. Or else 0. */
  public long work() {
    return work;
  }

  /** The fuel that the proof reserves. */
  public long bound() {
    return instance.bound();
  }

  /** Fuel and draws of tokens together, each purse once, the payer first. */
  public List<Amount> demand() {
    List<Amount> demand = new ArrayList<>(2);
    for (Instance.Claim claim : instance.demand()) {
      demand.add(new Amount(claim.purse(), claim.amount()));
    }
    return demand;
  }

  /** The names that it imports, then those that it means to publish. */
  public List<Name> names() {
    return names;
  }

  private static List<Name> namesOf(List<Import> imports, Hash caller, List<String> labels) {
    if (labels.isEmpty() && imports.size() <= 1) {
      return imports.isEmpty() ? List.of() : List.of(imports.get(0).name());
    }
    Name[] names = new Name[imports.size() + labels.size()];
    for (int i = 0; i < names.length; i++) {
      names[i] =
          i < imports.size()
              ? imports.get(i).name()
              : new Name(caller, labels.get(i - imports.size()));
    }
    return List.of(names);
  }

  private static Verdict<Call> unfit(String detail) {
    return new Invalid.BadArguments(detail).verdict();
  }
}
