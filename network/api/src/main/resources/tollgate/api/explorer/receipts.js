// The pieces that show receipts and programs, wherever they appear.
import { formatAddress } from "./address.js";
import { assetLink, isToken } from "./assets.js";
import { card, count, cutLink, el, facts, hashLink, link, table, utc } from "./dom.js";
import { topicOf } from "./ids.js";

/** @import { Fault, Program, Receipt, Refusal } from "./api.js" */

const PARTIES_MAX = 2;
const GIST_LENGTH_MAX = 1_000;

/** @type {Record<string, string>} */
const ADVICE = {
  "short-of-funds":
    "The purse could not cover what the proof reserves. Fund it, and sign a new deployment.",
  "short-of-asset": "The purse has too little of the asset. Fund it, and sign a new deployment.",
  frozen: "The asset's issuer has frozen the purse.",
  "queue-full":
    "Too many deployments were waiting on the purse. Sign a new one when it is quieter.",
  expired: "It was not accepted within its validity window. Sign a new one.",
  "import-retired":
    "The name that it calls is gone, as when an auction has closed, or was never that deployment's.",
  "import-missing":
    "The deployment that should publish the name did not come in time, or retired long ago.",
  "type-conflict":
    "The ledger has another type for that name. Prove the program again against the network.",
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
function gist(receipt, purse) {
  const { refusal, faults, events, output, references = [] } = receipt;
  const given =
    references.find(({ payer, payee }) => payer && [payer, payee].includes(purse ?? payer)) ??
    // One who only signed sees what it was for.
    (references.length === 1 && events.length === 1 && references.find(({ payer }) => payer));
  if (given) return el("span", "Payer's reference: ", el("bdi", JSON.stringify(given.text)));
  const event = events.find(({ topic }) => topic === purse);
  const said = refusal?.code ?? event?.value ?? faults[0]?.message ?? output[0] ?? events[0]?.value;
  // A part of a value could pass for the whole.
  return said && said.length > GIST_LENGTH_MAX
    ? el("span.note", `${count(said.length)} characters. Open the deployment to read them.`)
    : said && withAddresses(said, [receipt]);
}

/**
 * A value has no types, so 32 bytes are shown as an address only if the receipts show that they are one.
 * @param {string} value
 * @param {Receipt[]} receipts
 */
function withAddresses(value, receipts) {
  const known = receipts.flatMap(({ items = [], events, names }) => [
    ...items.flatMap(({ purse, counterparty }) => [purse, counterparty]),
    ...events.map(({ topic }) => topic),
    ...names.map(({ publisher }) => publisher).filter((it) => /[^0]/.test(it)),
  ]);
  return value.replace(/\b[0-9a-f]{64}\b/g, (hex) =>
    known.includes(hex) ? formatAddress(hex) : hex,
  );
}

/**
 * What a receipt added to each of a purse's balances, or took from it.
 * @param {Receipt} receipt
 * @param {string} purse
 */
function change({ items = [] }, purse) {
  /** @type {Map<string, bigint>} */
  const net = new Map();
  for (const { asset, amount } of items.filter((it) => it.purse === purse))
    net.set(asset, (net.get(asset) ?? 0n) + BigInt(amount));
  const lines = [...net].map(([asset, sum]) =>
    el("div", signed(sum), ...(isToken(asset) ? [] : [" ", assetLink(asset)])),
  );
  return net.size === 0 ? "0" : el("div", ...lines);
}

/** @param {number | bigint} amount */
function signed(amount) {
  return amount > 0 ? `+${count(amount)}` : count(amount);
}

/**
 * Who paid this purse, and whom it paid, the largest first.
 * @param {Receipt} receipt
 * @param {string} purse
 */
function parties({ items = [] }, purse) {
  const sides = Object.entries({ from: 1, to: -1 }).flatMap(([word, sign]) => {
    const others = items
      .filter((it) => it.purse === purse && sign * Number(it.amount) > 0)
      .sort((a, b) => sign * (Number(b.amount) - Number(a.amount)))
      .flatMap((it) => it.counterparty ?? []);
    return [
      others.length > 0 && ` ${word}`,
      ...others.slice(0, PARTIES_MAX).flatMap((other) => [" ", hashLink("purse", other)]),
      others.length > PARTIES_MAX && ` and ${count(others.length - PARTIES_MAX)} more`,
    ];
  });
  return el("span.parties", ...sides);
}

/** @param {Refusal} refusal */
export function refusalCard({ code, message, purse, asset, demand, shortfall }) {
  const why = card(
    "Why it was refused",
    el("p", el("strong", code), ". ", ADVICE[code], " It never ran, and nothing was charged."),
    facts({
      Purse: purse && hashLink("purse", purse),
      Asset: asset && assetLink(asset),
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
  const { output, errorOutput, events } = receipt.wholeRun ?? receipt;
  const moves = parts
    .flatMap((part) => part.items ?? [])
    .map(({ purse, kind, amount, asset, counterparty }) => [
      hashLink("purse", purse),
      kind,
      el("span", signed(amount), " ", assetLink(asset)),
      counterparty && hashLink("purse", counterparty),
    ]);
  const references = parts
    .flatMap((part) => part.references ?? [])
    .map(({ payee, amount, asset, text, emitter, payer }) => [
      payer
        ? el("span", "its payer ", hashLink("purse", payer))
        : el("span", "deployment ", hashLink("deployment", emitter)),
      hashLink("purse", payee),
      el("span", count(amount), " ", assetLink(asset)),
      el("bdi", JSON.stringify(text)),
    ]);
  const byTopic = new Map(names.map((name) => [topicOf(name), name]));
  /** @param {string} topic */
  function topicLink(topic) {
    const name = byTopic.get(topic);
    return name ? nameLink(name) : hashLink("purse", topic);
  }
  const told = events.map(({ topic, value, emitter }) => [
    emitter ? hashLink("deployment", emitter.deployment) : "unknown",
    topicLink(topic),
    el("code", withAddresses(value, parts)),
  ]);
  // Those under the zero address are the receipt's notes on itself.
  const called = names
    .filter(({ publisher }) => /[^0]/.test(publisher))
    .map(({ publisher, label }) => [nameLink({ publisher, label }), hashLink("purse", publisher)]);
  return [
    faults.length > 0 && card("Faults", ...faults.map(describeFault)),
    output.length > 0 &&
      card("Output", ...output.map((line) => el("pre", withAddresses(line, parts)))),
    errorOutput.length > 0 && card("Error output", ...errorOutput.map((line) => el("pre", line))),
    references.length > 0 &&
      card("References", table(["Given by", "Payee", "#Amount", "Text"], references)),
    told.length > 0 && card("Events", table(["From", "To", "Value"], told)),
    called.length > 0 && card("Names", table(["Label", "Publisher"], called)),
    moves.length > 0 && card("Movements", table(["Purse", "For", "#Amount", "With"], moves)),
  ];
}

/** @param {import("./api.js").Name} name */
function nameLink({ publisher, label }) {
  return link(["name", publisher, label], el("bdi", label));
}

/** @param {string} hash all zeros for what is in no program, such as a deposit */
export function isProgram(hash) {
  return /[^0]/.test(hash);
}

/** @param {Fault} fault */
function describeFault({ kind, code, message, program, line, column }) {
  const place =
    isProgram(program) &&
    el(
      "span.note",
      line > 0 ? `${kind} at line ${line}, column ${column} of ` : `${kind} in `,
      hashLink("program", program),
    );
  return el("p", el("strong", code), ": ", el("bdi", message), el("br"), place);
}

/**
 * @param {Program | undefined} program
 * @param {Fault[]} faults their lines are marked
 */
export function sourceCard(program, faults = [], title = "Source") {
  if (!program)
    return card(title, el("p.note", "This validator does not have it, or is not up to date."));
  const marked = new Set(
    faults.filter((fault) => fault.program === program.hash).map(({ line }) => line),
  );
  const lines = el("ol.source");
  for (const [index, line] of program.source.trimEnd().split("\n").entries()) {
    lines.append(el(marked.has(index + 1) ? "li.marked" : "li", line));
  }
  return card(
    title,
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
