// The pieces that show receipts and programs, wherever they appear.
import { card, count, cutLink, el, facts, hashLink, link, table, utc } from "./dom.js";

/** @import { Fault, Program, Receipt, Refusal } from "./api.js" */

const PARTIES_MAX = 2;

/** @type {Record<string, string>} */
const ADVICE = {
  "short-of-funds":
    "The purse could not cover what the proof reserves. Fund it, and sign a new deployment.",
  "queue-full":
    "Too many deployments were waiting on the purse. Sign a new one when it is quieter.",
  expired: "It was not accepted within its validity window. Sign a new one.",
  "import-retired":
    "The name that it calls is gone, as when an auction has closed, or was never that deployment's.",
  "import-missing":
    "The deployment that should publish the name did not come in time, or retired long ago.",
  "type-conflict":
    "The ledger has another type for that name. Prove the program again against the network.",
  "no-room": "The ledger is nearly full. Sign a new one when programs have ended.",
};

/** @param {Receipt} receipt */
export function badge({ status }) {
  return el(`span.badge.${status}`, status);
}

/**
 * @param {Receipt[]} receipts
 * @param {string} [purse] adds columns for what each did to this purse, and with whom
 */
export function receiptTable(receipts, purse) {
  const rows = receipts.map((receipt) => [
    hashLink("deployment", receipt.id),
    badge(receipt),
    cutLink(receipt.height),
    el("time", utc(receipt.timeMs).replace(/\.\d+ UTC/, "")),
    ...(purse === undefined ? [fuel(receipt)] : [change(receipt, purse), parties(receipt, purse)]),
    el("span.gist", gist(receipt, purse)),
  ]);
  const figures = purse === undefined ? ["#Spent / bound"] : ["#Change", "With"];
  return el(
    "div.receipts",
    table(["Deployment", "Status", "#Cut", "Time (UTC)", ...figures, "Says"], rows),
  );
}

/** @param {Receipt} receipt a follow-up has no bound of its own */
function fuel({ status, charge, bound }) {
  return status !== "follow-up" && `${count(charge.spent)} / ${count(bound)}`;
}

/**
 * @param {Receipt} receipt
 * @param {string} [purse]
 */
function gist({ refusal, faults, events, output }, purse) {
  const event = events.find(({ topic }) => topic === purse);
  return refusal?.code ?? event?.value ?? faults[0]?.message ?? output[0] ?? events[0]?.value;
}

/**
 * What a receipt added to each purse, or took from it.
 * @param {Receipt} receipt
 */
function changes({ debits, credits }) {
  /** @type {Map<string, bigint>} */
  const net = new Map();
  for (const { purse, tokens } of debits) net.set(purse, (net.get(purse) ?? 0n) - BigInt(tokens));
  for (const { purse, tokens } of credits) net.set(purse, (net.get(purse) ?? 0n) + BigInt(tokens));
  return net;
}

/**
 * @param {Receipt} receipt
 * @param {string} purse
 */
function change(receipt, purse) {
  const net = changes(receipt).get(purse) ?? 0n;
  return net > 0 ? `+${count(net)}` : count(net);
}

/**
 * Who paid this purse, or was paid by it, the largest first. A receipt also moves tokens that
 * earlier deployments left in a contract, and does not say whose, so then it names no one.
 * @param {Receipt} receipt
 * @param {string} purse
 */
function counterparties(receipt, purse) {
  const all = [...changes(receipt)];
  const payees = all.filter(([, net]) => net > 0).sort(([, a], [, b]) => Number(b - a));
  const paid = BigInt(receipt.charge.paid);
  if (receipt.earlierReceipts || payees.reduce((sum, [, net]) => sum + net, 0n) !== paid) return [];
  // One that lost no more than was burnt or held may have paid only for that.
  const unpaid = -all.reduce((sum, [, net]) => sum + net, 0n);
  const payers = all.filter(([, net]) => -net > unpaid).sort(([, a], [, b]) => Number(a - b));
  const isClear =
    payees.length === 1 ||
    all.filter(([, net]) => net < 0).length === 1 ||
    payers.some(([, net]) => -net >= paid);
  const [from, to] = [payers.map(([each]) => each), payees.map(([each]) => each)];
  if (!isClear || unpaid < 0) return [];
  return to.includes(purse) ? from : from.includes(purse) ? to : [];
}

/**
 * @param {Receipt} receipt
 * @param {string} purse
 */
function parties(receipt, purse) {
  const own = changes(receipt).get(purse) ?? 0n;
  const others = counterparties(receipt, purse);
  return el(
    "span.parties",
    others.length > 0 && (own > 0 ? "from" : "to"),
    ...others.slice(0, PARTIES_MAX).flatMap((other) => [" ", hashLink("purse", other)]),
    others.length > PARTIES_MAX && ` and ${count(others.length - PARTIES_MAX)} more`,
  );
}

/** @param {Refusal} refusal */
export function refusalCard({ code, message, purse, demand, shortfall }) {
  const why = card(
    "Why it was refused",
    el("p", el("strong", code), ". ", ADVICE[code], " It never ran, and nothing was charged."),
    facts({
      Purse: purse && hashLink("purse", purse),
      Needed: demand !== undefined && count(demand),
      "Short by": shortfall !== undefined && count(shortfall),
      Detail: shortfall === undefined && message,
    }),
  );
  why.classList.add("refused");
  return why;
}

/** @param {Receipt} receipt */
export function chargeCard({ bound, reductions, charge }) {
  const parts = /** @type {const} */ ([
    ["spent", "burnt as fuel"],
    ["held", "waiting in terms"],
    ["paid", "to other purses"],
    ["returned", "back in their purse"],
  ]);
  const bar = el("div.bar");
  for (const [part] of parts.filter(([each]) => charge[each] > 0)) {
    bar.appendChild(el(`i.${part}`)).style.flexGrow = String(charge[part]);
  }
  return card(
    "Bound and charge",
    el(
      "div.figures",
      figure("Proved bound on fuel", count(bound)),
      figure("Steps set off", count(reductions)),
    ),
    bar,
    table(
      ["Reserved tokens", "#Amount"],
      parts.map(([part, meaning]) => [
        el("span", el(`i.key.${part}`), part, el("span.note", ` ${meaning}`)),
        count(charge[part]),
      ]),
    ),
    reductions > bound &&
      el("p.note", "The steps include those that a called contract had prepaid."),
  );
}

/**
 * @param {string} name
 * @param {string} value
 * @param {string} [note]
 */
export function figure(name, value, note) {
  return el(
    "div.figure",
    el("span.note", name),
    el("strong", value),
    note && el("span.note", note),
  );
}

/**
 * What a receipt's work said and moved. Cards with nothing to show are left out.
 * @param {Receipt} receipt
 */
export function effectCards(receipt) {
  const parts = [...(receipt.wholeRun?.earlier ?? []), receipt];
  const faults = parts.flatMap((part) => part.faults);
  const named = parts.flatMap((part) => part.names);
  const names = [...new Map(named.map((it) => [it.publisher + it.label, it])).values()];
  const { output, errorOutput, events, debits, credits } = receipt.wholeRun ?? receipt;
  const moves = [
    ...debits.map(({ purse, tokens }) => [hashLink("purse", purse), `−${count(tokens)}`]),
    ...credits.map(({ purse, tokens }) => [hashLink("purse", purse), `+${count(tokens)}`]),
  ];
  const told = events.map(({ topic, value, emitter }) => [
    emitter ? hashLink("deployment", emitter.deployment) : "unknown",
    hashLink("purse", topic),
    el("code", value),
  ]);
  // Those under the zero address are the receipt's notes on itself.
  const called = names
    .filter(({ publisher }) => /[^0]/.test(publisher))
    .map(({ publisher, label }) => [
      link(["name", publisher, label], el("bdi", label)),
      hashLink("purse", publisher),
    ]);
  return [
    faults.length > 0 && card("Faults", ...faults.map(describeFault)),
    output.length > 0 && card("Output", ...output.map((line) => el("pre", line))),
    errorOutput.length > 0 && card("Error output", ...errorOutput.map((line) => el("pre", line))),
    told.length > 0 && card("Events", table(["From", "To", "Value"], told)),
    called.length > 0 && card("Names", table(["Label", "Publisher"], called)),
    moves.length > 0 && card("Movements", table(["Purse", "#Tokens"], moves)),
  ];
}

/** @param {string} hash all zeros for what is in no program, such as a deposit */
export function isProgram(hash) {
  return /[^0]/.test(hash);
}

/** @param {Fault} fault */
function describeFault({ kind, code, message, program, line, column }) {
  const place =
    isProgram(program) &&
    el("span.note", `${kind} at line ${line}, column ${column} of `, hashLink("program", program));
  return el("p", el("strong", code), ": ", el("bdi", message), el("br"), place);
}

/**
 * @param {Program | undefined} program
 * @param {Fault[]} faults their lines are marked
 */
export function sourceCard(program, faults = []) {
  if (!program)
    return card("Source", el("p.note", "This validator does not have it, or is not up to date."));
  const marked = new Set(
    faults.filter((fault) => fault.program === program.hash).map(({ line }) => line),
  );
  const lines = el("ol.source");
  for (const [index, line] of program.source.trimEnd().split("\n").entries()) {
    lines.append(el(marked.has(index + 1) ? "li.marked" : "li", line));
  }
  return card(
    "Source",
    facts({
      Program: hashLink("program", program.hash),
      Takes: program.parameters.map(({ name, sort }) => `${name}: ${sort}`).join(", "),
      Purses: program.purses.join(", "),
      Fuel: el("span", el("code", program.fuel), ", and the unwrapping"),
    }),
    program.source !== "" && lines,
    el(
      "p.note",
      program.source
        ? "The source is its author's word: validators check and run the compiled program."
        : "Its author attached no source.",
    ),
  );
}
