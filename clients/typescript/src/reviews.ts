// This package has no prover, so it pays only contracts that the command has reviewed. See
// journal/one-review.md.
import type { Client, Fate } from "./client.js";
import { type Hash, MalformedError } from "./codec.js";
import { checkConditions } from "./conditions.js";
import type { Deployment, Import, Name } from "./deployment.js";
import type { Json } from "./json.js";
import { ApiError } from "./problem.js";
import { isFinal } from "./receipt.js";
import { sleep } from "./sleep.js";
import { readTerms, type Terms } from "./terms.js";
import { TimeArguments } from "./time-arguments.js";

const NAMES_MAX = 1 << 16;
/** So long stands a refusal, or a verdict on code that can be replaced with no notice. */
const BRIEF_MS = 1000;
const POLL_MS = 250;
const NO_ONE = "0".repeat(64);
const UNCHECKED = "unchecked-code";

/** A name as it stands. */
export interface Standing {
  readonly terms: Terms;
  /** A service's upgrade replaces its code, where a plain one leaves the first version running. */
  readonly code: Hash;
  /** Of that code. */
  readonly importCount: number;
  /** For a service that can be upgraded. */
  readonly noticeMs: number | undefined;
  readonly postedDueMs: number | undefined;
}

export function readStanding(json: Json): Standing {
  const upgradable = json.find("upgradable");
  const terms = readTerms(json, json.get("deployment").hash());
  const upgraded = upgradable && json.find("upgradeProgram");
  return {
    terms,
    code: upgraded?.get("hash").hash() ?? terms.program,
    importCount: (upgraded ?? json.get("program")).get("imports").list().length,
    noticeMs: upgradable?.get("noticeMs").nat(),
    postedDueMs: upgradable?.find("posted")?.get("dueMs").nat(),
  };
}

/** Until when all that a name reaches is known to pass, or else why it is not. */
type Verdict = number | ApiError;

interface Kept {
  readonly verdict: Promise<Verdict>;
  untilMs: number;
  hasPassed: boolean;
  /** Absent if the name has gone. */
  found?: Standing;
}

/** One client's verdicts on the contracts that it calls. Each stands until their code can change. */
export class Reviews {
  readonly #seen = new WeakSet<Json>();
  /** By a program's hash, the terms on which it passes. */
  readonly #code = new Map<Hash, Map<string, Json>>();
  /** By a name and its pin, lists of it and all that it reaches, as they stood when it passed. */
  readonly #running = new Map<string, Map<string, Json>>();
  /** By a program's hash, the code that its imports must run. Its saved bytes do not tell. */
  readonly #against = new Map<Hash, Json>();
  readonly #kept = new Map<string, Kept>();

  constructor(
    private readonly client: Pick<Client, "receipt" | "balance">,
    private readonly lookUp: (name: Name, minHeight: number) => Promise<Standing>,
    private readonly patienceMs: number,
  ) {}

  /** Takes what the command has written as `reviewed`, with the program's hash if in a built file. */
  add(reviewed: Json | undefined, program?: Hash): void {
    if (reviewed === undefined || this.#seen.has(reviewed)) return;
    const against = reviewed.find("against");
    if (against && program !== undefined) this.#against.set(program, against);
    for (const code of reviewed.get("code").list())
      file(this.#code, code.get("program").hash(), code);
    for (const all of reviewed.get("running").list())
      for (const first of all.list().slice(0, 1)) file(this.#running, keyOf(importIn(first)), all);
    this.#seen.add(reviewed);
    for (const [key, kept] of this.#kept) if (!kept.hasPassed) this.#kept.delete(key);
  }

  /** Whether it may be sent with no further question. */
  passes(deployment: Deployment): boolean {
    const { intent } = deployment;
    const nowMs = Date.now();
    return intent.imports.every((wanted, i) => {
      const kept = this.#kept.get(keyOf(wanted));
      return kept?.hasPassed === true && nowMs <= kept.untilMs && this.#suits(deployment, i, kept);
    });
  }

  /** Absent if it may be sent. */
  async fateOf(deployment: Deployment): Promise<Fate | undefined> {
    if (await this.#isPast(deployment.intent.untilMs)) return undefined;
    const problem = await this.#problemOf(deployment).catch(asProblem);
    if (problem === undefined || (await this.#passesByItsText(deployment, problem)))
      return undefined;
    // The pause keeps a loop of retries slow.
    await sleep(POLL_MS);
    // A review that got no answer has used up the patience.
    if (problem.reason !== UNCHECKED) return { kind: "unknown", problem };
    // A copy may have been sent before, or by another. If that is queued, withholding saves nothing.
    const receipt = await this.client.receipt(deployment.id).catch(() => undefined);
    if (receipt === undefined) return { kind: "unknown", problem };
    return isFinal(receipt) ? { kind: "final", receipt } : undefined;
  }

  async #problemOf(deployment: Deployment): Promise<ApiError | undefined> {
    const verdicts = await Promise.all(
      deployment.intent.imports.map(async (wanted, i) => {
        const kept = this.#keptOn(wanted);
        const verdict = await kept.verdict;
        if (verdict instanceof ApiError)
          return kept.found && deployment.bringsNoMoney ? this.#beyond(kept, kept.found) : verdict;
        return this.#suits(deployment, i, kept) ? verdict : mismatch(wanted);
      }),
    );
    return verdicts.find((it) => it instanceof ApiError);
  }

  /** What stands against a call that brings no money: only what its service can pay in its turn. */
  async #beyond(kept: Kept, { terms, importCount }: Standing): Promise<Verdict> {
    const imports = terms.intent?.imports ?? [];
    // The pins that an upgrade has added are in its code, which this cannot read.
    if (imports.length !== importCount) return kept.verdict;
    const verdicts = await Promise.all(imports.map((it) => this.#keptOn(it, true).verdict));
    return verdicts.find((it) => it instanceof ApiError) ?? 0;
  }

  async #passesByItsText(deployment: Deployment, { reason }: ApiError): Promise<boolean> {
    const { claimed } = deployment.trust;
    if (claimed === undefined || reason !== UNCHECKED) return false;
    try {
      const apart = new Reviews(this.client, this.lookUp, this.patienceMs);
      apart.add(claimed);
      const against = this.#against.get(deployment.intent.program);
      if (against) apart.#against.set(deployment.intent.program, against);
      return (await apart.#problemOf(deployment)) === undefined;
    } catch {
      return false;
    }
  }

  /** Past its window a deployment is only being asked after, but this machine's clock may be ahead. */
  async #isPast(untilMs: number): Promise<boolean> {
    if (Date.now() <= untilMs) return false;
    const recent = await this.client.balance(NO_ONE).catch(() => undefined);
    return recent !== undefined && recent.timeMs > untilMs;
  }

  /** A program whose safety depends on an import's code may go only to what it was built against. */
  #suits({ intent, trust }: Deployment, index: number, { found }: Kept): boolean {
    const against =
      trust.reviewed?.find("against") ??
      this.#against.get(intent.program) ??
      trust.claimed?.find("against");
    return (
      against === undefined || found === undefined || against.list()[index]?.hash() === found.code
    );
  }

  /** @param hasRun whether its pin is known to have run, as those of a running contract have */
  #keptOn(wanted: Import, hasRun = false): Kept {
    const key = keyOf(wanted);
    const known = this.#kept.get(key);
    if (known && Date.now() <= known.untilMs) return known;
    const verdict = this.#review(wanted, hasRun, (found) => (kept.found = found))
      .catch(asProblem)
      .then((found) => {
        kept.hasPassed = typeof found === "number";
        kept.untilMs = Math.max(typeof found === "number" ? found : 0, Date.now() + BRIEF_MS);
        return found;
      });
    const kept: Kept = { verdict, untilMs: Infinity, hasPassed: false };
    if (this.#kept.size >= NAMES_MAX) this.#kept.clear();
    this.#kept.set(key, kept);
    return kept;
  }

  async #review(
    wanted: Import,
    hasRun: boolean,
    onFound: (found: Standing) => void,
  ): Promise<Verdict> {
    const askedMs = Date.now();
    let height = 0;
    let found = await this.#ifPublished(wanted, height);
    // It may be on its way, or queued. Once it has run, a name that it lacks has gone.
    while (found === undefined && height === 0 && !hasRun) {
      const receipt = await this.client.receipt(wanted.pin).catch(() => undefined);
      height = receipt && receipt.status !== "running" ? receipt.height : 0;
      if (height === 0 && Date.now() > askedMs + this.patienceMs / 2)
        return refusal(wanted, "the deployment that it pins is not published");
      if (height === 0) await sleep(POLL_MS);
      found = await this.#ifPublished(wanted, height);
    }
    if (found === undefined) return 0;
    onFound(found);
    return this.#judge(wanted, found, askedMs);
  }

  async #judge(wanted: Import, found: Standing, askedMs: number): Promise<Verdict> {
    for (const all of this.#running.get(keyOf(wanted))?.values() ?? []) {
      const untilMs = await this.#standsAsReviewed(all.list(), found, askedMs);
      if (untilMs !== undefined) return untilMs;
    }
    const { terms } = found;
    let verdict: Verdict = refusal(wanted, "no review of the code that it runs is at hand");
    const known = terms.upgrade === undefined ? this.#code.get(terms.program) : undefined;
    for (const code of known?.values() ?? []) {
      if (!fits(code, terms)) continue;
      verdict = await this.#judgeImports(code, wanted, found, askedMs);
      if (typeof verdict === "number") break;
    }
    return verdict;
  }

  async #standsAsReviewed(all: Json[], first: Standing, askedMs: number) {
    let untilMs = Infinity;
    for (const [i, then] of all.entries()) {
      const now = i === 0 ? first : await this.#ifPublished(importIn(then), 0);
      if (now === undefined) continue;
      if (now.terms.upgrade !== then.find("upgrade")?.hash()) return undefined;
      untilMs = Math.min(untilMs, standsUntilMs(now, then, askedMs));
    }
    return untilMs;
  }

  /** A pin is older than whoever pins it, so this ends. What is missing has gone. */
  async #judgeImports(code: Json, name: Import, found: Standing, askedMs: number) {
    let untilMs = standsUntilMs(found, code, askedMs);
    const assumed = code.get("imports").list();
    for (const [i, wanted] of found.terms.intent?.imports.entries() ?? []) {
      const callee = await this.#ifPublished(wanted, 0);
      if (callee === undefined) continue;
      if (callee.code !== assumed[i]?.get("program").hash())
        return refusal(name, "it was reviewed with other code for its imports");
      const verdict: Verdict = await this.#judge(wanted, callee, askedMs);
      if (verdict instanceof ApiError) return verdict;
      untilMs = Math.min(untilMs, verdict);
    }
    return untilMs;
  }

  async #ifPublished(wanted: Import, minHeight: number): Promise<Standing | undefined> {
    const found = await this.lookUp(wanted, minHeight).catch((thrown: unknown) => {
      if (thrown instanceof ApiError && thrown.code === "unknown") return undefined;
      throw thrown;
    });
    return found?.terms.deployment === wanted.pin.toLowerCase() ? found : undefined;
  }
}

function asProblem(thrown: unknown): ApiError {
  return ApiError.of(thrown, "a validator");
}

function mismatch({ label }: Name): ApiError {
  return new ApiError(
    "not-admitted",
    `it is withheld, since its safety depends on ${JSON.stringify(label)}, which runs other code than it was built against. Run \`tollgate build\` again with --import and --dir. To send it unchecked, set allowFaults`,
    UNCHECKED,
  );
}

/** Whether it was deployed with arguments and imports for which its program has been checked. */
function fits(code: Json, { intent, arguments: values }: Terms): boolean {
  if (intent === undefined || values === undefined) return false;
  const imports = new Map<string, Import>();
  for (const [i, written] of code.get("imports").list().entries()) {
    const suffix = values[written.find("suffix")?.text() ?? ""];
    const label = written.get("label").text() + (typeof suffix === "string" ? suffix : "");
    const pinned = intent.imports[i];
    if (pinned?.label !== label) return false;
    imports.set(written.get("name").text(), pinned);
  }
  try {
    new TimeArguments(code.get("times")).check(values, intent.fromMs);
    checkConditions(code.get("conditions"), intent, new Map(Object.entries(values)), imports);
    return true;
  } catch (thrown) {
    if (thrown instanceof MalformedError) return false;
    throw thrown;
  }
}

function standsUntilMs(now: Standing, reviewed: Json, askedMs: number): number {
  const noticeMs = reviewed.get("needsNoNotice").bool() ? 0 : (now.noticeMs ?? Infinity);
  return Math.min(askedMs + noticeMs, now.postedDueMs ?? Infinity);
}

function refusal({ label }: Name, why: string): ApiError {
  return new ApiError(
    "not-admitted",
    `it is withheld, since it can reach ${JSON.stringify(label)}, and ${why}. Give client.relyOn what \`tollgate name PUBLISHER LABEL --json\` prints, or the contract's built file. To send it unchecked, set allowFaults`,
    UNCHECKED,
  );
}

function file(shelf: Map<string, Map<string, Json>>, key: string, entry: Json): void {
  shelf.set(key, (shelf.get(key) ?? new Map<string, Json>()).set(JSON.stringify(entry), entry));
}

function importIn(json: Json): Import {
  const [publisher, pin] = [json.get("publisher").hash(), json.get("pin").hash()];
  return { publisher, label: json.get("label").text(), pin };
}

function keyOf({ publisher, label, pin }: Import): string {
  return (pin + publisher).toLowerCase() + label;
}
