// The pieces that show receipts and programs, wherever they appear.
import { card, count, cutLink, el, facts, hashLink, link, table } from "./dom.js";

/** @import { Fault, Program, Receipt, Refusal } from "./api.js" */

/** @type {Record<string, string>} */
const ADVICE = {
  "short-of-funds":
    "The purse could not cover what the proof reserves. Fund it, and sign a new deployment.",
  "queue-full":
    "Too many deployments were waiting on the purse. Sign a new one when it is quieter.",
  expired: "It was not accepted within its validity window. Sign a new one.",
  "import-retired": "The name that it calls is gone, as when an auction has closed.",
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
 * @param {string} [purse] adds a column for what each did to this purse
 */
export function receiptTable(receipts, purse) {
  const rows = receipts.map((receipt) => [
    hashLink("deployment", receipt.id),
    badge(receipt),
    cutLink(receipt.height),
    purse === undefined ? fuel(receipt) : change(receipt, purse),
    el("span.gist", gist(receipt, purse)),
  ]);
  const figure = purse === undefined ? "#Spent / bound" : "#Change";
  return table(["Deployment", "Status", "#Cut", figure, "Says"], rows);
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
  return refusal?.code ?? event?.value ?? faults[0]?.message ?? output[0];
}

/**
 * @param {Receipt} receipt
 * @param {string} purse
 */
function change({ debits, credits }, purse) {
  /** @param {Receipt["debits"]} amounts */
  const sum = (amounts) =>
    amounts.reduce((total, each) => total + BigInt(each.purse === purse ? each.tokens : 0), 0n);
  const net = sum(credits) - sum(debits);
  return net > 0 ? `+${count(net)}` : count(net);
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
export function effectCards({ faults, output, errorOutput, events, names, debits, credits }) {
  const moves = [
    ...debits.map(({ purse, tokens }) => [hashLink("purse", purse), `−${count(tokens)}`]),
    ...credits.map(({ purse, tokens }) => [hashLink("purse", purse), `+${count(tokens)}`]),
  ];
  const told = events.map(({ topic, value, emitter }) => [
    emitter ? hashLink("deployment", emitter.deployment) : "unknown",
    hashLink("purse", topic),
    el("code", value),
  ]);
  const called = names.map(({ publisher, label }) => [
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

/** @param {Fault} fault */
function describeFault({ kind, code, message, program, line, column }) {
  const place = el(
    "span.note",
    `${kind} at line ${line}, column ${column} of `,
    hashLink("program", program),
  );
  return el("p", el("strong", code), ": ", el("bdi", message), el("br"), place);
}

/**
 * @param {Program | undefined} program
 * @param {Fault[]} faults their lines are marked
 */
export function sourceCard(program, faults = []) {
  if (!program)
    return card("Source", el("p.note", "Validators keep only programs that have run lately."));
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
