// A page for each thing that can be looked up.
import { formatAddress, hexOf } from "./address.js";
import { api, ifCurrent, ifKnown } from "./api.js";
import { assetsCard, issueCard } from "./assets.js";
import { card, count, cutLink, el, facts, fill, hashLink, link, table, utc } from "./dom.js";
import { Ending, lastUpgrade } from "./ending.js";
import { assetId } from "./ids.js";
import { ownersCard } from "./owners.js";
import { place } from "./place.js";
import {
  badge,
  chargeCard,
  effectCards,
  figure,
  isProgram,
  receiptTable,
  refusalCard,
  sourceCard,
} from "./receipts.js";
import { serviceCard } from "./service.js";
import { signedCard } from "./signed.js";
import { termsCard } from "./terms.js";

/** @import { Child } from "./dom.js" */

/**
 * @param {string} kind
 * @param {string} name
 * @param {Child[]} more
 */
function heading(kind, name, ...more) {
  return el("div.heading", el("h1", kind, ...more), el("code", name));
}

/**
 * @param {Child[]} left
 * @param {Child[]} right
 */
function columns(left, right) {
  return el("div.columns", el("div.stack", ...left), el("div.stack", ...right));
}

/** @param {string} id */
export async function deploymentPage(id) {
  const terms = await ifCurrent(ifKnown(api.terms(id)));
  const receipt = terms ? await ifKnown(api.receipt(id)) : await api.receipt(id);
  if (!receipt) {
    const note = el("p.note", "It is a running contract, whose receipt is no longer kept here.");
    return [
      heading("Deployment", id),
      note,
      terms && termsCard(terms),
      ...codeCards(terms, terms?.program),
    ];
  }
  if (receipt.status === "follow-up")
    return [
      heading("Deployment", id, badge(receipt)),
      el(
        "p.card",
        "Only a follow-up of it is kept here, which does not tell whether it ran or was refused. ",
        el("code", `tollgate receipt ${id}`),
        " also asks the archives.",
      ),
      terms && termsCard(terms),
      ...followUp(receipt),
    ];
  const program = isProgram(receipt.program)
    ? await ifCurrent(ifKnown(api.program(receipt.program)))
    : undefined;
  const code =
    !terms && program?.service && receipt.status === "executed"
      ? await pastCodeCards(receipt, program)
      : codeCards(terms, program, receipt.faults);
  const signed = !terms && (await api.intent(id).catch(() => undefined));
  const isPart = !receipt.wholeRun && receipt.earlierReceipts !== undefined;
  const isRunning = receipt.status === "running";
  return [
    heading("Deployment", id, badge(receipt)),
    el(
      "p.note",
      isRunning ? "Not final: still running at cut " : "Certified in cut ",
      cutLink(receipt.height),
      `, ${utc(receipt.timeMs)}`,
    ),
    receipt.wholeRun &&
      el(
        "p.note",
        `It ran over ${receipt.wholeRun.earlier.length + 1} cuts, which are added up here.`,
      ),
    receipt.refusal && refusalCard(receipt.refusal),
    terms && termsCard(terms),
    signed && signedCard(id, signed, !signed.call || (await comparedNames(receipt))),
    columns(code, [chargeCard(receipt), ...effectCards(receipt)]),
    isPart &&
      el("p.note", "Those are only the last cut's movements and events. Its history has the rest."),
    receipt.moreFollowUps &&
      el("p.note", "It may have more follow-ups than those below. Its history has the rest."),
    (isPart || receipt.moreFollowUps) && (await historyOf(["deployments", id])).card,
    ...(receipt.followUps ?? []).flatMap(followUp),
  ];
}

/**
 * Only rules 8 and later compare a call's names with its method's, as they accept it.
 * @param {import("./api.js").Receipt} receipt
 */
async function comparedNames({ status, height }) {
  if (status !== "executed" && status !== "faulted") return false;
  return ((await api.checkpoint(height).catch(() => undefined))?.rules ?? 0) >= 8;
}

/**
 * The code that runs now, and then the first if that has been replaced.
 * @param {import("./api.js").Terms | undefined} terms
 * @param {import("./api.js").Program | undefined} first
 * @param {import("./api.js").Fault[]} [faults]
 */
function codeCards(terms, first, faults) {
  return terms?.upgradeProgram
    ? [
        sourceCard(terms.upgradeProgram, faults, "Source, since its upgrade"),
        sourceCard(first, faults, "Replaced source"),
      ]
    : [sourceCard(first, faults, terms?.upgrade ? "Replaced source" : "Source")];
}

/**
 * The same for a service whose terms are not to be had. Its first code need not be its last.
 * @param {import("./api.js").Receipt} opening
 * @param {import("./api.js").Program} first
 */
async function pastCodeCards(opening, first) {
  const last = await lastUpgrade(opening, first);
  return last
    ? [
        sourceCard(last.program, [], "Source, since the upgrade that it announced"),
        sourceCard(first, [], "Replaced source"),
      ]
    : [sourceCard(first, [], "Source that it began with")];
}

/** @param {import("./api.js").Receipt} receipt */
function followUp(receipt) {
  return [el("h3", "Follow-up in cut ", cutLink(receipt.height)), ...effectCards(receipt)];
}

/** @param {string} hash */
export async function programPage(hash) {
  return [heading("Program", hash), sourceCard(await api.program(hash))];
}

/** @param {string} id */
export async function assetPage(id) {
  const asset = await api.asset(id);
  return [heading("Asset", id), issueCard(asset), (await historyOf(["assets", id])).card];
}

/** @param {string} address */
export async function pursePage(address) {
  return (await describePurse(address)).parts;
}

/** @param {string} address */
async function describePurse(address) {
  const purse = await ifCurrent(api.purse(address));
  const history = await historyOf(["purses", address], purse?.address ?? hexOf(address));
  if (!purse) {
    const note = el("p.card", "Its balance is not shown, since this validator is not up to date.");
    return {
      parts: [heading("Purse", address), note, history.card],
      isUsed: history.newest.length > 0,
      isCurrent: false,
    };
  }
  const unlisted = purse.holdings.reduce(
    (rest, { amount }) => rest - BigInt(amount),
    BigInt(purse.held),
  );
  const holdings = purse.holdings.map(({ amount, kind, deployment, program, line }) => [
    /[^0]/.test(deployment) ? hashLink("deployment", deployment) : "credited by a contract",
    kind,
    isProgram(program) && el("span", `line ${line} of `, hashLink("program", program)),
    count(amount),
  ]);
  const [assets, owners] = await Promise.all([assetsCard(address), ownersCard(address)]);
  const isUsed =
    purse.balance > 0 || assets !== undefined || purse.held > 0 || history.newest.length > 0;
  const parts = [
    // A checksum on unused hexadecimal would hide a slip in it.
    heading("Purse", isUsed ? formatAddress(purse.address) : address),
    el(
      "div.figures.card",
      figure("Balance", count(purse.balance)),
      figure("Held in terms", count(purse.held)),
      figure("As of cut", count(purse.height)),
    ),
    owners,
    assets,
    holdings.length > 0 &&
      card(
        "Where it is held",
        table(["All or most drawn by", "In a", "At", "#Tokens"], holdings),
        unlisted > 0 &&
          el(
            "p.note",
            `Only ${holdings.length} places are listed. ${count(unlisted)} more tokens are held in others.`,
          ),
      ),
    history.card,
  ];
  return { parts, isUsed, isCurrent: true };
}

/**
 * @param {string} publisher
 * @param {string} label
 */
export async function namePage(publisher, label) {
  const found = await ifCurrent(
    ifKnown(api.published({ publisher, label })).then((published) => ({ published })),
  );
  const published = found?.published;
  const name = { publisher: hexOf(publisher.toLowerCase()), label };
  const trail = found && !published ? await new Ending().of(name) : undefined;
  const opener = published?.deployment ?? trail?.opening?.id;
  const history = await historyOf(["names", publisher, label], undefined, opener);
  const lastWords = trail?.heard ?? [];
  const hasEnded = lastWords.length > 0;
  const absence = trail ? absenceIn(trail) : "Unknown, since this validator is not up to date.";
  const messages = published?.messages.map(({ fields, toll }) =>
    el("div", el("code", `(${fields.join(", ")})`), `, toll ${toll}`),
  );
  const about = facts({
    Publisher: hashLink("purse", publisher),
    "Published by": published ? hashLink("deployment", published.deployment) : absence,
    "Last published by": trail?.opening && hashLink("deployment", trail.opening.id),
    Takes: !published?.program.service && messages && el("div", ...messages),
  });
  return [
    heading("Name", label, hasEnded && el("span.badge.returned", "retired")),
    card("Interface", about),
    published && (await serviceCard({ publisher, label }, published)),
    published && termsCard(published),
    ...lastWords.flatMap((last) => [
      el(
        "h3",
        last.height === lastWords[0]?.height ? "Last heard of in cut " : "Before that, in cut ",
        cutLink(last.height),
        ", in the receipt of ",
        hashLink("deployment", last.id),
      ),
      ...effectCards(last),
    ]),
    history.card,
    ...(published ? codeCards(published, published.program) : []),
  ];
}

/** @param {import("./ending.js").Trail} trail */
function absenceIn({ opening, heard, unsearchedBelow = 0 }) {
  if (opening) return "No one now. Its program has ended, and retired it.";
  if (heard.length > 0)
    return "No one now. Who last published it could not be found here, so what follows may not be how it ended.";
  if (unsearchedBelow <= 1) return "No one, ever. Check its spelling.";
  return unsearchedBelow === Infinity
    ? "No one now. Its history could not be searched."
    : `No one now, and nothing has reached it since cut ${count(unsearchedBelow)}. What came before is not kept here, or was not searched.`;
}

/** @param {string} height */
export async function cutPage(height) {
  const { cuts } = await api.cut(height);
  return cuts.flatMap(({ checkpoint, receipts }) => [
    heading(`Cut ${count(checkpoint.height)}`, checkpoint.hash),
    el(
      "nav",
      checkpoint.height > 1 && link(["cut", checkpoint.height - 1], "← Earlier"),
      link(["cut", checkpoint.height + 1], "Later →"),
    ),
    card(
      "Checkpoint",
      facts({
        Time: utc(checkpoint.timeMs),
        "State hash": el("code", checkpoint.stateHash),
        "In purses": count(checkpoint.supply.purses),
        "Held in terms": count(checkpoint.supply.held),
        "Burnt as fuel": count(checkpoint.supply.spent),
        "At genesis": count(checkpoint.supply.genesis),
      }),
    ),
    card("Receipts", receipts.length > 0 ? receiptTable(receipts) : el("p.note", "None.")),
  ]);
}

/**
 * What `label` or `label/asset` names.
 * @param {string} publisher
 * @param {string} label
 * @param {string} [pin] the deployment that is meant, since a label can be used again
 */
async function namedPage(publisher, label, pin) {
  const holderOf = async (/** @type {string} */ label) =>
    (await ifCurrent(ifKnown(api.published({ publisher, label }))))?.deployment;
  const holder = await holderOf(label);
  if (holder && holder === (pin ?? holder)) return namePage(publisher, label);
  const [, service, name = ""] = /^(.+)\/(\w+)$/s.exec(label) ?? [];
  const issuer = service && (pin ?? (await holderOf(service)));
  if (issuer) {
    const id = assetId(issuer, name);
    const found = (await ifKnown(api.asset(id)))?.service;
    if (found?.label === service && found.publisher === hexOf(publisher)) return assetPage(id);
  }
  if (pin)
    throw new Error(`This validator does not show that deployment ${pin} has that name now.`);
  return namePage(publisher, label);
}

/**
 * A height, an address, a name, or a hash, which may be of four things.
 * @param {string} query
 */
export async function searchPage(query) {
  if (/^\d[\d,]{0,18}$/.test(query)) return cutPage(query.replaceAll(",", ""));
  const [, word, pin, label] =
    /^([0-9a-f]{64}|tg\w+)(?:(?:@([0-9a-f]{64}))?\/(.*))?$/is.exec(query) ?? [];
  if (!word)
    throw new Error(`“${query}” is not a height, an address (tg1…), a hash, or publisher/label`);
  const hash = word.toLowerCase();
  if (label !== undefined) return namedPage(hash, label, pin?.toLowerCase());
  // The validator checks it, and says whether it is mistyped or a public key.
  if (hash.startsWith("tg")) return pursePage(hash);
  const deployment = await ifCurrent(ifKnown(deploymentPage(hash)).then((parts) => ({ parts })));
  const known =
    deployment?.parts ??
    (await ifCurrent(ifKnown(programPage(hash)))) ??
    (await ifCurrent(ifKnown(assetPage(hash))));
  if (known) return known;
  // Every address has a balance, so only one that has been used is taken for a purse.
  const { parts, isUsed, isCurrent } = await describePurse(hash);
  if (!isUsed && !(deployment && isCurrent))
    throw new Error("This validator is not up to date, so it cannot tell what that hash is.");
  return isUsed
    ? parts
    : [
        heading("No receipt", hash),
        card(
          "This validator knows no deployment, program or purse by that hash",
          el(
            "p",
            "A deployment with that id may be on its way, may have expired, or may be older than what is kept here. This page cannot tell which.",
          ),
          el(
            "p",
            "Sending the same one again cannot pay twice. ",
            el("code", "tollgate submit ITS-FILE"),
            " ends with its receipt, or with ",
            el("code", "expired"),
            " once it is safe to make another.",
          ),
          el("p", el("code", `tollgate receipt ${hash}`), " also asks the archives."),
        ),
      ];
}

/**
 * @param {string[]} subject
 * @param {string} [purse]
 * @param {string} [opener] who last published the name. Before rules 8, others could have had it
 */
async function historyOf(subject, purse, opener) {
  const holder = el("div");
  /** @type {import("./api.js").Receipt[]} */
  const receipts = [];
  const here = place();
  /** @param {string} [cursor] */
  async function extend(cursor, depth = 1) {
    const page = await api.history(subject, cursor);
    receipts.push(...page.receipts);
    const older = el("button", "Older");
    older.addEventListener("click", () => {
      older.toggleAttribute("disabled", true);
      extend(page.cursor, depth + 1).catch(() =>
        fill(older, "That failed. Try again").removeAttribute("disabled"),
      );
    });
    const end = el(
      "p.note",
      `Nothing more since cut ${count(page.retainedFromHeight)}, the oldest kept here.`,
    );
    const own = receipts.findLastIndex(({ id, status }) => id === opener && status !== "follow-up");
    const before = own < 0 ? [] : receipts.slice(own + 1);
    fill(
      holder,
      receipts.length > 0 &&
        receiptTable(receipts.slice(0, receipts.length - before.length), purse),
      before.length > 0 && el("h3", "Before this contract had the name"),
      before.length > 0 && receiptTable(before),
      page.more ? older : end,
    );
    here.pages = Math.max(here.pages, depth);
    // If that fails, the button is still there.
    if (page.more && depth < here.pages) await extend(page.cursor, depth + 1).catch(console.warn);
  }
  if (await ifCurrent(extend().then(() => true)))
    return { card: card("History", holder), newest: [...receipts] };
  // One that is not up to date gives no newest page, but does give what it has below a height.
  const { height } = await api.status();
  await ifCurrent(extend(String(height)));
  const note = `This validator is not up to date, so there may be receipts after cut ${count(height)}.`;
  return { card: card("History", el("p.note", note), holder), newest: [...receipts] };
}
