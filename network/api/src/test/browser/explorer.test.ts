// The explorer in a real browser, served by a real validator. With SCREENSHOTS set to a folder,
// each test leaves its last page there.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after, test } from "node:test";
import type { Page, Route } from "playwright-core";
import {
  Account,
  address,
  assetId,
  Client,
  type News,
  formatAddress,
  formatPublicKey,
  payment,
  Purse,
  replaceOwners,
  SigningKey,
  TOKEN,
} from "../../../../../clients/typescript/src/index.js";
import { Devnet } from "../../../../../clients/typescript/test/devnet.js";
import { fetchOnceReady, until } from "../../../../../clients/typescript/test/waiting.js";
import { launchChromium } from "./chromium.js";

const MARKUP = "<img src=x onerror=alert(1)></pre><script>alert(2)</script>&amp;";
const LOOK_UPS = /\/v1\/(deployments|programs|purses|names|cuts)/;

const browser = await launchChromium();
after(() => browser.close());
const net = await Devnet.start();
after(() => net.stop());
const origin = net.network.validators[0]?.api ?? "";
const transfer = await net.build("transfer");
const [auction, bidding, closing] = await Promise.all([
  net.build("auction"),
  net.build("bid"),
  net.build("close"),
]);
const alice = SigningKey.development(0);
const publisher = Purse.of(alice).address;

/** A page looks things up only once, so it must not meet a stall. */
async function lookUpOnceReady(route: Route): Promise<void> {
  const request = route.request();
  const answer = await fetchOnceReady(request.url(), {
    headers: request.headers(),
    method: request.method(),
    body: request.postData(),
  });
  const [status, headers] = [answer.status, Object.fromEntries(answer.headers)];
  await route.fulfill({ status, headers, body: Buffer.from(await answer.arrayBuffer()) });
}

/** Runs a visit, which fails on any script error, dialog, breach of the policy or other host. */
function visit(name: string, steps: (page: Page) => Promise<void>, todo?: string): void {
  test(name, { timeout: 600_000, todo }, async (t) => {
    const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
    const mishaps: string[] = [];
    t.after(() => page.close());
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => mishaps.push(error.message));
    page.on("dialog", (dialog) => mishaps.push(dialog.message()));
    page.on(
      "request",
      (request) => request.url().startsWith(`${origin}/`) || mishaps.push(request.url()),
    );
    page.on(
      "console",
      (line) => /Content Security|Trusted/.test(line.text()) && mishaps.push(line.text()),
    );
    // One that fails leaves the page waiting, and so fails the visit, unless that has ended.
    await page.context().route(LOOK_UPS, (route) => lookUpOnceReady(route).catch(String));
    await page.addInitScript(() => (AbortSignal.timeout = () => new AbortController().signal));
    await steps(page);
    const folder = process.env.SCREENSHOTS;
    if (folder)
      await page.screenshot({ path: `${folder}/${name.replace(/\W+/g, "-")}.png`, fullPage: true });
    assert.deepEqual(mishaps, []);
  });
}

async function search(page: Page, query: string): Promise<void> {
  if (!page.url().startsWith(origin)) await page.goto(origin);
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}

const cardOf = (page: Page, title: string) =>
  page.locator(".card", { has: page.getByRole("heading", { name: title, exact: true }) });

/** How many of the timeline's pixels have a region's colour, rather than a grey. */
const markedPixels = () => {
  const canvas = document.querySelector("canvas");
  const data = canvas?.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data ?? [];
  let marked = 0;
  for (let i = 0; i < data.length; i += 4) {
    if (data[i + 3] === 255 && Math.abs((data[i] ?? 0) - (data[i + 2] ?? 0)) > 60) marked++;
  }
  return marked;
};

visit("the overview follows live traffic", async (page) => {
  await page.goto(origin);
  await page.getByText("Validator 0 · us-east · ready").waitFor();
  await page.getByText("Certified height").waitFor();
  assert.equal(await page.evaluate(markedPixels), 0);
  const load = "load --dir net --history load.jsonl --rate 40 --seconds 8 --seed 1";
  const samples = cardOf(page, "Recent deployments, sampled").getByRole("link");
  const signs = [
    page.locator(".figure", { hasText: /Median wait here[\d,]+ ms/ }),
    page.locator(".figure", { hasText: /Deployments a second[1-9]/ }),
    page.locator(".cell.active").nth(3),
    page.locator('path.executed[d*="L"]'),
    samples.first(),
  ];
  await net.run(...load.split(" "));
  // Most signs pass in seconds, and the load avoids a validator that is slow. So all get more.
  const clients = [0, 1, 2, 3].map((index) => new Client(net.network, { prefer: [index] }));
  const call = {
    signers: [SigningKey.development(20)] as const,
    arguments: { to: address(new Purse(1, [alice], "traffic")), amount: 1n },
  };
  await until("the overview shows the traffic", async () => {
    const counts = await Promise.all([
      page.evaluate(markedPixels),
      ...signs.map((it) => it.count()),
    ]);
    if (!counts.includes(0)) return true;
    await Promise.all(clients.map((client) => client.submit(transfer.call(net.network, call))));
    return false;
  });
  assert.deepEqual(await page.locator(".region strong").allTextContents(), [
    "us-east",
    "us-west",
    "europe",
    "asia",
  ]);
  await samples.first().click();
  await cardOf(page, "Bound and charge").waitFor();
  await page.goBack();
  await cardOf(page, "Lanes and cuts").waitFor();
});

visit("a payment is found by its id, purse and height", async (page) => {
  const payee = new Purse(1, [alice], "payee").address;
  const paid = await net.deploy(transfer, {
    signers: [alice],
    arguments: { to: formatAddress(payee), amount: 12_345n },
  });
  await search(page, payee.toUpperCase());
  await page.locator(".figure", { hasText: "Balance12,345" }).waitFor();
  await cardOf(page, "History").getByRole("cell", { name: "+12,345" }).waitFor();
  await search(page, String(paid.height));
  await cardOf(page, "Receipts").getByTitle(paid.id).waitFor();
  await search(page, ` ${paid.id} `);
  await cardOf(page, "Source").getByText("deposit(draw(wallet, amount), to)").waitFor();
  const charge = (await cardOf(page, "Bound and charge").textContent()) ?? "";
  assert.ok(charge.includes(`bound on fuel${paid.bound}Steps`), charge);
  assert.ok(charge.includes(`burnt as fuel${paid.charge.spent}held`), charge);
  assert.ok(charge.includes("to other purses12,345"), charge);
});

visit(
  "an address is found and shown in its checked form, and a key is told apart",
  async (page) => {
    const payee = formatAddress(new Purse(1, [alice], "checked").address);
    const paid = await net.deploy(transfer, {
      signers: [alice],
      arguments: { to: payee, amount: 77n },
    });
    await search(page, payee);
    const row = cardOf(page, "History").getByRole("row", { name: "+77" });
    await row.getByTitle(formatAddress(publisher)).waitFor();
    await row.getByText(new Date(paid.timeMs).toISOString().slice(11, 19)).waitFor();
    await page.locator(".heading", { hasText: payee }).waitFor();
    await search(page, paid.id);
    await cardOf(page, "Movements")
      .getByRole("row", { name: "payment +77" })
      .getByTitle(payee)
      .waitFor();
    await search(page, formatPublicKey(alice.publicKey));
    await page.getByText("is a public key, not an address").waitFor();
    await search(page, payee.slice(0, -1));
    await page.getByText("is mistyped").waitFor();
  },
);

visit("a contract's terms are shown, even once its receipt is pruned", async (page) => {
  const carrier = formatAddress(Purse.of(SigningKey.development(7)).address);
  const { id } = await net.deploy(await net.build("escrow"), {
    signers: [alice],
    arguments: {
      shipment: "<b>crates",
      consignee: formatAddress(publisher),
      carrier,
      amount: 9n,
      deadline: 4_000_000_000_000n,
    },
  });
  const error = { code: "unknown", reason: "maybe-pruned", message: "old" };
  await page.route(`**/v1/deployments/${id}`, (route) =>
    route.fulfill({ status: 404, json: { error } }),
  );
  for (const [query, heading] of [
    [`${publisher}/confirm/<b>crates`, "Name"],
    [id, "Deployment"],
  ] as const) {
    await search(page, query);
    await page.getByRole("heading", { name: heading, exact: true }).waitFor();
    const text = await cardOf(page, "Terms").innerText();
    assert.match(text, new RegExp(`shipment\\s+"<b>crates"[^]*carrier\\s+${carrier}`));
    assert.match(text, /deadline\s+4000000000000\s+as a time, 2096-10-02 07:06:40.000 UTC/);
    assert.match(text, /amount\s+9\n/);
    assert.match(text, new RegExp(`Not verified.*tollgate terms ${id}`));
  }
});

visit("a long history comes in pages", async (page) => {
  const payee = new Purse(1, [alice], "busy").address;
  const call = { signers: [alice] as const, arguments: { to: formatAddress(payee), amount: 1n } };
  const receipts = await Promise.all(Array.from({ length: 30 }, () => net.deploy(transfer, call)));
  await search(page, payee);
  await page.getByRole("button", { name: "Older" }).click();
  await page.getByText("Nothing more since").waitFor();
  const ids = await page
    .locator("td:first-child a")
    .evaluateAll((links) => links.map((a) => a.getAttribute("title")));
  assert.deepEqual(ids.sort(), receipts.map(({ id }) => id).sort());

  const oldest = page.locator("td:first-child a").last();
  await oldest.scrollIntoViewIfNeeded();
  const top = await page.evaluate(() => scrollY);
  await oldest.dispatchEvent("click");
  await cardOf(page, "Bound and charge").waitFor();
  await page.goBack();
  const place = async () => {
    await cardOf(page, "History").waitFor();
    return [await page.locator("td:first-child a").count(), await page.evaluate(() => scrollY)];
  };
  assert.deepEqual(await place(), [30, top]);

  await page.goForward();
  await cardOf(page, "Bound and charge").waitFor();
  await page.reload();
  await cardOf(page, "Bound and charge").waitFor();
  await page.goBack();
  assert.deepEqual(await place(), [30, top]);
  await page.evaluate(() => scrollTo(0, 100));
  await page.reload();
  assert.deepEqual(await place(), [30, 100]);
});

visit("a purse shows who signs for it now", async (page) => {
  const [first, next] = [Account.first(SigningKey.development(28)), SigningKey.development(29)];
  const { height } = await net.submit(replaceOwners(net.network, first, first.withOwners([next])));
  await net.run("balance", "dev:28", "--validator", "0", "--min-height", String(height));
  await search(page, formatAddress(first.address));
  await cardOf(page, "Owners").getByText(formatPublicKey(next.publicKey)).waitFor();
});

visit("and that its guardians are recovering it", async (page) => {
  const [first, friend] = [Account.first(SigningKey.development(26)), SigningKey.development(25)];
  const firm = first.withGuardians([friend], 1, 5_400_000);
  await net.reach((await net.submit(replaceOwners(net.network, first, firm))).height);
  const [guardians, payer] = [Account.guarded(firm.owners, [friend]), Purse.of(alice)];
  const proposal = replaceOwners(net.network, guardians, guardians.recoveredBy([friend]), {
    purses: { payer },
  });
  await net.reach((await net.submit(proposal.sponsoredBy(alice))).height);
  await search(page, proposal.id);
  const [signed, key] = [cardOf(page, "Signed"), formatPublicKey(friend.publicKey)];
  await signed.getByRole("row", { name: "RECOVERY its owners have not signed" }).waitFor();
  await signed.getByRole("row", { name: `Signed by its guardian ${key}` }).waitFor();
  assert.match(await signed.innerText(), new RegExp(`proposes new owners[^]*${key}`));
  await search(page, formatAddress(first.address));
  for (const text of ["A recovery is under way", "a notice of 90 minutes"])
    await cardOf(page, "Owners").getByText(text).waitFor();
});

visit("and what its limited keys may still do", async (page) => {
  const first = Account.first(SigningKey.development(27));
  const allowances = [{ asset: TOKEN, amount: 1_500n }];
  const methods = [{ service: first.address, name: MARKUP }];
  const limits = {
    untilMs: Date.now() + 3_600_000,
    periodMs: 60_000,
    allowances,
    payees: [publisher],
    methods,
  };
  const { height } = await net.submit(
    replaceOwners(net.network, first, first.allowing(alice, limits)),
  );
  await net.run("balance", "dev:27", "--validator", "0", "--min-height", String(height));
  await search(page, formatAddress(first.address));
  for (const text of [
    formatPublicKey(alice.publicKey),
    "1,500 of 1,500 tokens left, for each 1 minute",
    formatAddress(publisher),
    MARKUP,
  ])
    await cardOf(page, "Owners").getByText(text).waitFor();
});

visit("a limited key's payment names that key, and its refusal the allowance", async (page) => {
  const [first, bot] = [Account.first(SigningKey.development(131)), SigningKey.development(132)];
  const allowances = [{ asset: TOKEN, amount: 1_000n }];
  const limits = { untilMs: Date.now() + 3_600_000, periodMs: 3_600_000, allowances };
  const firm = first.allowing(bot, { ...limits, payees: [publisher], methods: [] });
  await net.submit(replaceOwners(net.network, first, firm));
  const signers = [Account.limited(firm.owners, bot)] as const;
  const to = formatAddress(publisher);
  const { id } = await net.submit(
    payment(net.network, { signers, to, amount: 1_200n, reference: "A" }),
  );
  await search(page, id);
  const name = `Signed by its limited key ${formatPublicKey(bot.publicKey)}`;
  await cardOf(page, "Signed").getByRole("row", { name }).waitFor();
  const why = await cardOf(page, "Why it was refused").innerText();
  assert.match(why, /allowance/);
  assert.doesNotMatch(why, /nearly full/);
});

visit(
  "the owners who signed are named, and one that has replaced its own key is marked",
  async (page) => {
    const [first, ann, bob, next] = [133, 134, 135, 136].map((it) => SigningKey.development(it));
    assert.ok(first && ann && bob && next);
    const [firm, anns] = [Account.first(first), Account.first(ann)];
    await net.submit(replaceOwners(net.network, firm, firm.withOwners([ann, bob], 2)));
    const two = firm.withOwners([ann, bob], 2);
    const order = { to: formatAddress(publisher), amount: 1n, reference: "A" };
    const signers = [new Account(two.owners, [ann, bob])] as const;
    await search(page, (await net.submit(payment(net.network, { ...order, signers }))).id);
    for (const { publicKey } of [ann, bob])
      await cardOf(page, "Signed").getByText(formatPublicKey(publicKey)).waitFor();

    await net.submit(replaceOwners(net.network, anns, anns.withOwners([next])));
    await search(page, formatAddress(firm.address));
    const marked = cardOf(page, "Owners").getByRole("row", { name: "Replaced" });
    await marked.getByText(formatPublicKey(ann.publicKey)).waitFor();
    assert.equal(await marked.count(), 1);
  },
);

visit("values are shown by their types, also while programs are not served", async (page) => {
  const source = `param sum: Nat, big: Wide, money: Asset, pair: (Address, Bytes<32>, List<Wide, 2>)
    purse wallet
    atomic { emit(wallet, 1) }`;
  net.write("typed.rho", source);
  const [to, zeros] = [formatAddress(publisher), "00".repeat(32)];
  const printed = await net.run(
    ...["deploy", "typed.rho", "--json", "--arg=big=10000000000000000000", "--arg=money=token"],
    "--arg=sum=2500000000000",
    `--arg=pair=(${to}, "${zeros}".hexToBytes(), [-10000000000000000000])`,
  );
  const { id, height } = JSON.parse(printed) as { id: string; height: number };
  await net.reach(height);
  const json = { error: { code: "not-ready", message: "stalled" } };
  await page.route("**/v1/programs/*", (route) => route.fulfill({ status: 503, json }));
  await search(page, id);
  for (const name of [
    "Argument sum 2500000000000",
    "Argument big 10000000000000000000",
    "Argument money tokens",
    `Argument pair (${to}, "${zeros}".hexToBytes(), [-10000000000000000000])`,
  ])
    await cardOf(page, "Signed").getByRole("row", { name, exact: true }).waitFor();
});

visit("a call's arguments have names only if the ledger compared them", async (page) => {
  net.write("till.rho", 'service "till" ends never { method pay(sum: Stack) { refund(sum) } }');
  const born = await net.run("deploy", "till.rho", "--key", "dev:137", "--json");
  await net.reach((JSON.parse(born) as { height: number }).height);
  for (const [sum, name] of [
    ["5", "sum"],
    ["4000000000000000", "#1"],
  ]) {
    const printed = await net
      .run("call", "dev:137", "till", "pay", `--arg=sum=${sum}`, "--json")
      .catch((thrown: unknown) => (thrown as { stdout: string }).stdout);
    const { id, height } = JSON.parse(printed) as { id: string; height: number };
    await net.reach(height);
    await search(page, id);
    await cardOf(page, "Signed")
      .getByRole("row", { name: `Argument ${name} ${sum}` })
      .waitFor();
  }
});

visit("a service's page names its enumerations and its columns", async (page) => {
  const source = `enum State { Open, Shut }
    service "gate" ends never {
      cell state: State = State.Open // cell state: Nat
      table passes: Nat -> (holder: Address, last: State)
      method set(next: State) { state = next }
    }`;
  await net.deploy(await net.build("gate", net.write("gate.rho", source)), { signers: [alice] });
  await search(page, `${publisher}/gate`);
  const text = await cardOf(page, "Service").innerText();
  assert.match(text, /state\s+State\s+The ledger has String<\d+>/);
  assert.match(text, /passes\s+Nat -> \(holder: Address, last: State\)/);
  assert.match(
    await page.locator("main").innerText(),
    /rows are not shown here. Run tollgate state/,
  );
  assert.match(text, /set\s+\(next: State\)/);
  assert.match(text, /Enumeration\s+State\s+{Open, Shut}/);
});

visit(
  "a balance that its validator has changed is not shown",
  async (page) => {
    await page.route(/\/v1\/purses\/[^/?]+(\?|$)/, async (route) => {
      const response = await route.fetch();
      const body = (await response.text()).replace(
        /("balance": ?"?)\d+/,
        (_, key: string) => `${key}777777`,
      );
      await route.fulfill({ response, body });
    });
    await search(page, publisher);
    await page.getByText("Balance").first().waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /777,?777/);
  },
  "journal/bugs/explorer-shows-the-ledgers-types.md",
);

visit("a refusal says why, to the last digit", async (page) => {
  const refused = await net.deploy(transfer, {
    signers: [alice],
    arguments: { to: formatAddress(publisher), amount: 2n ** 60n + 1n },
    purses: { wallet: new Purse(1, [alice], "empty") },
  });
  await search(page, refused.id);
  const why = await cardOf(page, "Why it was refused").textContent();
  assert.match(why ?? "", /short-of-funds.*Short by1,152,921,504,606,846,977/);
});

visit("users' text stays text", async (page) => {
  const source = `// ${MARKUP} \u202E
param text: String, zero: Int
new name, out(\`rho:io:stdout\`), err(\`rho:io:stderr\`), later in {
  publish name as "x/" ++ text | contract name() = { Nil } |
  out!(text) | err!(text) | emit(deployer(), text) |
  later!(zero) | for (@n <- later) { out!(1 / n) }
}`;
  const program = await net.build("markup", net.write("markup.rho", source));
  const receipt = await net.deploy(program, {
    signers: [alice],
    arguments: { text: MARKUP, zero: 0n },
  });
  async function showsAsText(...titles: string[]) {
    for (const title of titles) await cardOf(page, title).getByText(MARKUP).first().waitFor();
    assert.equal(await page.locator("main img, main script").count(), 0);
  }

  await search(page, MARKUP);
  await showsAsText("Nothing to show");
  await search(page, publisher);
  await showsAsText("History");
  await search(page, receipt.id);
  await cardOf(page, "Names")
    .getByRole("link", { name: `x/${MARKUP}` })
    .click();
  await page.locator(".heading").getByText(`x/${MARKUP}`).waitFor();
  await showsAsText("Source");
  await page.goBack();
  await showsAsText("Output", "Error output", "Events", "Names", "Source");
  assert.equal(await page.locator(".source li").first().textContent(), `// ${MARKUP} ‹U+202E›`);
  assert.match((await page.locator(".source .marked").textContent()) ?? "", /1 \/ n/);
});

test("the policy would stop markup even if a script tried to insert it", async (t) => {
  const page = await browser.newPage();
  t.after(() => page.close());
  const policy = (await page.goto(origin))?.headers()["content-security-policy"] ?? "";
  assert.match(policy, /^default-src 'self';/);
  assert.doesNotMatch(policy, /unsafe/);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>x</b>'"), /TrustedHTML/);
});

visit("a validator that goes away is not shown as ready", async (page) => {
  await page.goto(origin);
  await page.getByText("· ready").waitFor();
  await page.route("**/v1/status*", (route) => route.abort());
  await page.getByText("Validator unreachable").waitFor();
  await page.unrouteAll();
  await page.getByText("· ready").waitFor();
});

visit("300 made-up validators fit a laptop and a phone", async (page) => {
  const regions = ["us-east", "us-west", "europe", MARKUP];
  const validators = Array.from({ length: 300 }, (_, i) => ({ region: regions[i % 4] }));
  const events = Array.from({ length: 1200 }, (_, i) => {
    // The last region is down.
    const lanes = validators
      .map((_, lane) => ({ lane, entries: 1 }))
      .filter(({ lane }) => lane % 4 !== 3 && ((lane + 7) * (i + 11) * 7919) % 1009 < 180);
    const receipts = { executed: lanes.length };
    const cut = {
      height: i + 1,
      timeMs: 50 * i,
      ageMs: 300,
      supply: { held: 0, spent: 0 },
      receipts,
      lanes,
    };
    return `event: cut\ndata: ${JSON.stringify(cut)}\n\n`;
  });
  const unlinked = [...validators.keys()].filter((lane) => lane % 4 === 3);
  const status = { validator: 0, phase: "ready", ready: true, height: 1200, ageMs: 300, unlinked };
  await page.route("**/v1/status*", (route) =>
    route.fulfill({ json: { ...status, regions: validators.map(({ region }) => region) } }),
  );
  await page.route("**/v1/live", (route) =>
    route.fulfill({ contentType: "text/event-stream", body: events.join("") }),
  );
  await page.goto(origin);
  // The marks leave the timeline in 15 s.
  await page.waitForFunction(markedPixels);
  await page.locator(".figure", { hasText: "Certified height1,200" }).waitFor();
  await page.getByText("201 make a quorum").waitFor();
  await page
    .getByText("75 validators are down, or cut off from this one. 24 more can go.")
    .waitFor();
  await page.locator(".region", { hasText: `${MARKUP}0 of 75 up` }).waitFor();
  assert.equal(await page.locator(".cell").count(), 300);
  assert.equal(await page.locator(".cell.active").count(), 225);
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 900 });
    await page.waitForFunction((width) => innerWidth === width, width);
    const label = () => document.querySelector(".plot text")?.getBoundingClientRect().height ?? 0;
    assert.ok((await page.evaluate(label)) >= 9, "a chart's labels can be read");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  }
});

visit(
  "a follower that has heard from no source does not say which validators are up",
  async (page) => {
    const says = (phase: string) => {
      const regions = ["here", "here", "here", "here"];
      const json = { validator: -1, phase, height: 1, ageMs: 300, unlinked: [], regions };
      return page.route("**/v1/status*", (route) => route.fulfill({ json }));
    };
    await says("ready");
    await page.goto(origin);
    await page.getByText("· ready").waitFor();
    await page.locator(".figure", { hasText: "Validators up" }).waitFor();
    await says("stale");
    await page.locator(".banner").waitFor();
    const shown = await page.locator("body").innerText();
    assert.doesNotMatch(shown, /4 of 4|more can go|quorum is linked|Validator -1/);
    assert.match(shown, /A follower cannot tell/);
  },
);

visit("the last page does not stand for one that is still loading", async (page) => {
  await page.goto(`${origin}/#/purse/${publisher}`);
  await page.getByText("Held in terms", { exact: true }).waitFor();
  await page.route("**/v1/cuts*", () => undefined);
  await Promise.all([
    page.waitForRequest("**/v1/cuts*"),
    page.evaluate(() => (location.hash = "#/cut/1")),
  ]);
  assert.equal(await page.locator("#page").innerText(), "Loading…");
});

visit("a page that is turned away as busy is asked for again", async (page) => {
  const json = { error: { code: "busy", message: "too many reads wait" } };
  await page.route(`**/v1/purses/${publisher}`, (route) => route.fulfill({ status: 429, json }), {
    times: 2,
  });
  await page.goto(`${origin}/#/purse/${publisher}`);
  await page.locator("#page .card").first().waitFor();
  assert.match(await page.locator("#page").innerText(), /Balance/);
});

visit("a balance of tokens past 2^53 is exact", async (page) => {
  const body = `{"address":"${publisher}","balance":9007199254740993,"held":0,"height":1,"holdings":[]}`;
  await page.route(`**/v1/purses/${publisher}`, (route) => route.fulfill({ body }));
  await page.goto(`${origin}/#/purse/${publisher}`);
  await page.locator(".figure", { hasText: "Balance9,007,199,254,740,993" }).waitFor();
});

visit("the count follows a change of committee, in an open page too", async (page) => {
  const says = (size: number, unlinked: number[]) => {
    const regions = Array.from({ length: size }, () => "here");
    const json = { validator: 0, phase: "ready", height: 1, ageMs: 300, unlinked, regions };
    return page.route("**/v1/status*", (route) => route.fulfill({ json }));
  };
  await says(7, [5]);
  await page.goto(origin);
  await page.getByText("Validator 5 is down, or cut off from this one. 1 more can go.").waitFor();
  await says(6, [5]);
  await page.getByText("Validator 5 is down, or cut off from this one. No more can go.").waitFor();
  await page.locator(".figure", { hasText: "5 of 65 make a quorum, so 0 more" }).waitFor();
  assert.equal(await page.locator(".cell").count(), 6);
});

visit("an id with no receipt is not shown as an empty purse", async (page) => {
  await search(page, "ab".repeat(32));
  await page.getByRole("heading", { name: "No receipt" }).waitFor();
  assert.equal(await page.getByText("Balance").count(), 0);
  await page.getByText("with expired once it is safe to make another").waitFor();
});

visit("a purse says how much its list of holdings leaves out", async (page) => {
  const source = `param n: Nat
    new post, kept, take in { publish take as "take" | post!(n) |
      contract take() = { for (@_ <- kept) { Nil } until now() else { Nil } } |
      contract post(@i) = { if (i > 0) { kept!(i) | post!(i - 1) } } }`;
  const keep = await net.build("keep", net.write("keep.rho", source));
  const owner = SigningKey.development(7);
  await net.deploy(keep, { signers: [owner], arguments: { n: 150n } });
  await search(page, Purse.of(owner).address);
  await page.getByText(/Only 100 places are listed. [\d,]+ more tokens/).waitFor();
});

visit("an ended program's name shows its result on a phone, and a slip does not", async (page) => {
  const source = `new bid in { publish bid as "bid/9" | contract bid() = { Nil } |
    emit(("won", "a lot with a long name", 12345)) | retire() }`;
  const sale = await net.build("sale", net.write("sale.rho", source));
  await net.deploy(sale, { signers: [alice], arguments: {} });
  await page.setViewportSize({ width: 390, height: 800 });
  await search(page, `${publisher}/bid/99`);
  await page.getByText("Check its spelling").waitFor();
  await search(page, `${publisher}/bid/9`);
  await page.locator(".heading", { hasText: "retired" }).waitFor();
  const gist = cardOf(page, "History").locator(".gist", { hasText: "12345" });
  assert.ok(await gist.evaluate((it) => it.clientWidth > 250 && it.scrollWidth <= it.clientWidth));
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

visit("a purse's history names no one who did not pay, and no deposit's program", async (page) => {
  const [shipper, consignee] = [SigningKey.development(11), SigningKey.development(12)];
  const carrier = formatAddress(new Purse(1, [alice], "carrier").address);
  const [escrow, confirm] = await Promise.all([net.build("escrow"), net.build("confirm")]);
  const { id: pin } = await net.deploy(escrow, {
    signers: [shipper],
    arguments: {
      shipment: "s",
      consignee: address(Purse.of(consignee)),
      carrier,
      amount: 5_000n,
      deadline: 2n ** 50n,
    },
  });
  await search(page, Purse.of(shipper).address);
  await cardOf(page, "Where it is held").getByRole("cell", { name: "deposit" }).first().waitFor();
  assert.equal(await page.getByTitle("00".repeat(32)).count(), 0);

  await net.deploy(confirm, {
    signers: [consignee],
    arguments: { shipment: "s" },
    imports: { confirm: { publisher: Purse.of(shipper).address, label: "confirm/s", pin } },
  });
  await search(page, carrier);
  const row = cardOf(page, "History").getByRole("row", { name: "+5,000" });
  assert.equal(
    await row.locator(".parties a").getAttribute("title"),
    formatAddress(Purse.of(shipper).address),
  );
});

visit("an asset is shown in a purse, in its history, and on a page of its own", async (page) => {
  const holder = formatAddress(new Purse(1, [alice], "holder").address);
  const source = `param to: Address
    service "mint" ends never { freezable asset coin; on start { deposit(mint(coin, 4200), to) } }`;
  await net.deploy(await net.build("mint", net.write("mint.rho", source)), {
    signers: [alice],
    arguments: { to: holder },
  });
  await search(page, holder);
  await cardOf(page, "History")
    .getByRole("row", { name: /\+4,200 .* coin/ })
    .waitFor();
  await cardOf(page, "Assets").getByRole("row", { name: "4,200" }).getByText("coin").click();
  await cardOf(page, "Issue").getByText("its issuer can stop any purse").waitFor();
});

visit("a name shows how its auction ended, and not a late bidder's fault", async (page) => {
  const [expiring, opened] = [await openLot("a", BigInt(Date.now() + 3_000)), await openLot("b")];
  const closed = await opened.close();
  await page.route("**/bid%2Fb/history?limit=*", async (route) => {
    const json = (await (await fetchOnceReady(route.request().url())).json()) as {
      receipts: object[];
    };
    const fault = { kind: "bounce", code: "no-contract", message: "late", program: opened.program };
    const late = {
      id: "11".repeat(32),
      status: "faulted",
      height: closed.height,
      faults: [fault],
      program: closed.program,
      charge: { spent: 1, held: 0, returned: 0, paid: 0 },
    };
    await route.fulfill({
      json: { ...json, receipts: [{ ...json.receipts[0], ...late }, ...json.receipts] },
    });
  });
  await search(page, `${publisher}/bid/b`);
  await cardOf(page, "Output").getByText('("unsold", "b")').waitFor();
  assert.equal(await cardOf(page, "Faults").count(), 0);

  await expiring.expiry();
  await search(page, `${publisher}/bid/a`);
  await cardOf(page, "Output").getByText('("unsold", "a")').waitFor();
});

/** Opens an auction of Alice's. */
async function openLot(lot: string, closeAt = 2n ** 50n) {
  const opened = await net.deploy(auction, {
    signers: [alice],
    arguments: { lot, proceeds: formatAddress(publisher), reserve: 100n, closeAt },
  });
  const pinned = (name: string) => ({
    [name]: { publisher, label: `${name}/${lot}`, pin: opened.id },
  });
  return {
    ...opened,
    bid: (user: number, amount: bigint) =>
      net.deploy(bidding, {
        signers: [SigningKey.development(user)],
        arguments: { lot, amount },
        imports: pinned("bid"),
      }),
    close: () =>
      net.deploy(closing, { signers: [alice], arguments: { lot }, imports: pinned("close") }),
    expiry: async () => {
      const next = await net.client.events({ deployment: opened.id }, opened.height).next();
      await net.reach((next.value as News).receipt.height);
    },
  };
}

/** Has the validator seem to keep names' receipts only from a height on. */
function pruneBelow(page: Page, height: number) {
  return page.route("**/v1/names/**/history?*", async (route) => {
    const json = (await (await fetchOnceReady(route.request().url())).json()) as {
      receipts: { height: number }[];
    };
    const receipts = json.receipts.filter((it) => it.height >= height);
    await route.fulfill({ json: { ...json, receipts, retainedFromHeight: height } });
  });
}

visit("a sold lot cannot be listed again, so its name keeps its own ending", async (page) => {
  const first = await openLot("again");
  await first.bid(31, 300n);
  await first.close();
  const second = await openLot("again", BigInt(Date.now() + 3_000));
  assert.notEqual(second.status, "executed");
  await search(page, second.id);
  await page.getByText("label-taken").first().waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /line 0/);
  await search(page, `${formatAddress(publisher)}/bid/again`);
  await cardOf(page, "Interface").getByTitle(first.id).waitFor();
  await cardOf(page, "Output").getByText('("sold", "again"').waitFor();
});

visit("an ending is found behind refused bids and pruning, or said to be unknown", async (page) => {
  const lot = await openLot("late");
  const closed = await lot.close();
  await Promise.all(Array.from({ length: 26 }, (_, i) => lot.bid(40 + i, 300n)));
  await pruneBelow(page, lot.height);
  await search(page, `${publisher}/bid/late`);
  await cardOf(page, "Output").getByText('("unsold", "late")').waitFor();
  await pruneBelow(page, closed.height);
  await search(page, `${publisher}/bid/late`);
  await page.getByText("What came before is not kept here").waitFor();
  await search(page, `${publisher}/close/late`);
  await page.getByText("may not be how it ended").waitFor();
  await cardOf(page, "Output").getByText('("unsold", "late")').waitFor();
});

visit("a held bid names its own deployment, and not a rival's losing one", async (page) => {
  const lot = await openLot("held");
  const [leading, losing] = [await lot.bid(32, 7_000n), await lot.bid(33, 200n)];
  await search(page, Purse.of(SigningKey.development(32)).address);
  const held = cardOf(page, "Where it is held");
  await held.getByRole("row", { name: "7,000" }).getByTitle(leading.id).waitFor();
  assert.equal(await held.getByTitle(losing.id).count(), 0);
});

test("a name is found by a path that a proxy has decoded, and its events are not held", async () => {
  const lot = await openLot("by/proxy");
  const path = `${origin}/v1/names/${publisher}/bid/by/proxy`;
  for (const below of ["", "/history", "/state"])
    assert.match(await (await fetchOnceReady(path + below)).text(), new RegExp(lot.id));
  const stream = await fetch(`${path}/events`, { method: "HEAD" });
  assert.equal(stream.headers.get("x-accel-buffering"), "no");
});

visit("a deployment says that it has more follow-ups than it shows", async (page) => {
  const paid = await net.deploy(transfer, {
    signers: [alice],
    arguments: { to: formatAddress(publisher), amount: 2n },
  });
  await page.route(`**/v1/deployments/${paid.id}`, async (route) => {
    const json = (await (await fetchOnceReady(route.request().url())).json()) as object;
    await route.fulfill({ json: { ...json, moreFollowUps: true } });
  });
  await search(page, paid.id);
  await page.getByText("It may have more follow-ups").waitFor();
  await cardOf(page, "History").getByTitle(paid.id).waitFor();
});

visit("a validator that is away or starting says nothing of the others", async (page) => {
  await page.goto(origin);
  await page.getByText("4 of 4").waitFor();
  await page.route("**/v1/status*", (route) => route.abort());
  await page.locator(".figure", { hasText: "Validators up–" }).waitFor();
  assert.equal(await page.getByText("1 of 1 up").count(), 0);
  const json = { validator: 0, phase: "starting", height: 1, ageMs: 9_000, unlinked: [1, 2, 3] };
  const regions = ["a", "b", "c", "d"];
  await page.route("**/v1/status*", (route) => route.fulfill({ json: { ...json, regions } }));
  await page.getByText("· starting").waitFor();
  assert.doesNotMatch((await page.locator(".banner").textContent()) ?? "", /stalled/);

  // In a stall's first seconds it is still ready, and cannot tell whose fault that is.
  const alone = { ...json, phase: "ready", ready: true, regions };
  await page.route("**/v1/status*", (route) => route.fulfill({ json: alone }));
  await page.getByText("is cut off or behind, or the network has just stopped").waitFor();
});

visit("a service's page shows its members, its cells, and who can replace it", async (page) => {
  const meter = await net.build("meter", resolve("examples/services/meter.rho"));
  await net.deploy(meter, { signers: [alice], arguments: { noticeMs: 86_400_000n } });
  await net.run("upgrade", "dev:0", "meter", resolve("examples/services/meter-2.rho"));
  await net.deploy(transfer, {
    signers: [alice],
    arguments: { to: formatAddress(publisher), amount: 1n },
  });
  await page.goto(origin);
  await search(page, `${formatAddress(publisher)}/meter`);
  const service = cardOf(page, "Service");
  const terms = cardOf(page, "Terms");
  await terms.getByText("can take all that it holds after 1 day of notice").waitFor();
  await terms.getByText("Next code").waitFor();
  await service.getByText("(plate: String<16>, hours: Nat, pay: Stack): ()").waitFor();
  await service.getByText("String<16> -> Int").waitFor();
  await service.getByText("Its rows are not shown here").first().waitFor();
  await service
    .getByRole("row", { name: `Cell operator Address ${formatAddress(publisher)}` })
    .waitFor();
});

/** Issues 2^60 + 1 doubloons to a new purse. */
async function openVault(label: string) {
  const [issuer, holder] = [publisher, new Purse(1, [alice], label).address].map(formatAddress) as [
    string,
    string,
  ];
  const source = `param to: Address
    service "${label}" ends never { asset doubloon; on start { deposit(mint(doubloon, 1152921504606846977), to) } }`;
  const { id } = await net.deploy(await net.build("vault", net.write("vault.rho", source)), {
    signers: [alice],
    arguments: { to: holder },
  });
  return { issuer, holder, id, money: assetId(id, "doubloon") };
}

visit("an asset is named in terms", async (page) => {
  const { issuer, money } = await openVault("chest");
  const lot = ["lot=x", `money=${money}`, `closeAt=${Date.now() + 3_600_000}`];
  const deployed = await net.run(
    "deploy",
    resolve("examples/services/asset-auction.rho"),
    ...lot.flatMap((it) => ["--arg", it]),
    "--json",
  );
  await search(page, `${issuer}/${/"label": *"([^"]*x)"/.exec(deployed)?.[1] ?? ""}`);
  for (const title of ["Terms", "Service"])
    await cardOf(page, title).getByText("doubloon").first().waitFor();
});

visit("an asset or a pinned service is found by its name", async (page) => {
  const { issuer, id, money } = await openVault("vault");
  for (const [query, title] of [
    [`${issuer}/vault/doubloon`, "Issue"],
    [`${issuer}@${id}/vault`, "Service"],
    [`${issuer}@${id}/vault/doubloon`, "Issue"],
    [`${issuer}@${money}/vault`, "Nothing to show"],
  ] as const) {
    await search(page, query);
    await cardOf(page, title).waitFor();
  }
});

visit("an asset's amounts are whole on a phone", async (page) => {
  const { holder, id, money } = await openVault("hoard");
  await page.setViewportSize({ width: 320, height: 800 });
  await search(page, money);
  const brokenGroups = (supply: Element) =>
    [...supply.childNodes].filter((group) => {
      const range = new Range();
      range.selectNodeContents(group);
      return range.getClientRects().length > 1;
    }).length;
  const supply = cardOf(page, "Issue").locator("dd", { hasText: "1,152,921" });
  assert.equal(await supply.evaluate(brokenGroups), 0);
  await page.setViewportSize({ width: 390, height: 800 });
  for (const [query, title] of [
    [holder, "Assets"],
    [id, "Movements"],
    [holder, "History"],
  ] as const) {
    await search(page, query);
    const amounts = cardOf(page, title).locator(".scroll", {
      hasText: "1,152,921,504,606,846,977",
    });
    await amounts.getByText("doubloon").first().waitFor();
    assert.ok(await amounts.evaluate((it) => it.scrollWidth <= it.clientWidth), title);
  }
});

async function upgradeMeter(user: number) {
  const meter = await net.build("meter", resolve("examples/services/meter.rho"));
  const admin = SigningKey.development(user);
  const { id } = await net.deploy(meter, { signers: [admin], arguments: { noticeMs: 0n } });
  const posted = await net.run(
    "upgrade",
    `dev:${user}`,
    "meter",
    resolve("examples/services/meter-2.rho"),
    "--from",
    `dev:${user}`,
    "--json",
  );
  await until("it is upgraded", async () =>
    (await (await fetchOnceReady(`${origin}/v1/deployments/${id}/terms`)).text()).includes(
      "upgradeProgram",
    ),
  );
  return { admin, id, upgrade: (JSON.parse(posted) as { id: string }).id };
}

visit("an upgraded service shows the code that runs", async (page) => {
  const { admin, id } = await upgradeMeter(5);
  const lines = readFileSync("examples/services/meter-2.rho", "utf8").trimEnd().split("\n");
  for (const [query, title] of [
    [id, "Bound and charge"],
    [`${Purse.of(admin).address}/meter`, "Service"],
  ] as const) {
    await search(page, query);
    await cardOf(page, title).waitFor();
    assert.deepEqual(await page.locator(".source").first().locator("li").allTextContents(), lines);
    await cardOf(page, "Replaced source").waitFor();
  }
});

visit("an upgrade's event names its service", async (page) => {
  await search(page, (await upgradeMeter(6)).upgrade);
  await cardOf(page, "Bound and charge").waitFor();
  await cardOf(page, "Events").getByRole("link", { name: "meter" }).first().waitFor();
  await cardOf(page, "Signed")
    .getByText(/^[\d,]+ bytes$/)
    .waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /[\da-f]{300}/);
});

visit("a service's id shows its whole terms and its upgrades, to its end", async (page) => {
  const endMs = Date.now() + 3_600_000;
  const source = (version: number) => `param rates: List<Nat, 4>
    purse founder
    service "rates" ends by ${endMs} to founder upgradable by founder after 0 {
      view rate(): List<Nat, 4> { return rates } // version ${version}
      method stop() { require caller() == founder else "no"; endAt(now()) }
    }`;
  const from = ["--from", "dev:7", "--json"];
  const rates = "[125000, 250000, 375000, 1500000]";
  const made = await net.run(
    "deploy",
    net.write("rates.rho", source(1)),
    "--arg",
    `rates=${rates}`,
    "--purse",
    "founder=dev:7",
    "--json",
  );
  const { id } = JSON.parse(made) as { id: string };
  const terms = () => fetchOnceReady(`${origin}/v1/deployments/${id}/terms`);
  await page.setViewportSize({ width: 390, height: 800 });
  await search(page, id);
  await cardOf(page, "Terms").getByText(rates).waitFor();
  const hidden = (all: Element[]) => all.filter((it) => it.scrollWidth > it.clientWidth).length;
  assert.equal(await page.locator(".scroll, .card").evaluateAll(hidden), 0);
  await page.getByText("who can take all").waitFor();

  await net.run("upgrade", "dev:7", "rates", net.write("rates-2.rho", source(2)), ...from);
  await until("it is upgraded", async () =>
    (await (await terms()).text()).includes("upgradeProgram"),
  );
  await page.reload();
  await page.getByText("Its calls now go to").getByRole("link").first().click();
  await cardOf(page, "Source").getByText("version 2").waitFor();

  await net.run("call", "dev:7", "rates", "stop", ...from);
  await until("it has ended", async () => (await terms()).status === 404);
  await search(page, id);
  await cardOf(page, "Replaced source").getByText("version 1").waitFor();
});

visit("a payment shows its signer, its arguments and its reference, as text", async (page) => {
  const payer = SigningKey.development(77);
  const order = { signers: [payer], to: Purse.of(SigningKey.development(78)), amount: 5n } as const;
  const { id } = await net.submit(payment(net.network, { ...order, reference: MARKUP }));
  await page.goto(origin);
  await search(page, id);
  await cardOf(page, "References").getByText(MARKUP).waitFor();
  await cardOf(page, "References").getByText("its payer").waitFor();
  await cardOf(page, "Signed").getByText(MARKUP).waitFor();
  await cardOf(page, "Signed")
    .getByText(formatAddress(Purse.of(payer).address))
    .first()
    .waitFor();

  const sponsor = SigningKey.development(138);
  const purses = { payer: Purse.of(sponsor) };
  await net.submit(payment(net.network, { ...order, purses, reference: "A" }).sponsoredBy(sponsor));
  await search(page, formatAddress(purses.payer.address));
  await cardOf(page, "History").getByText(`Payer's reference: "A"`).waitFor();
  await search(page, "tg1abc");
  await page.getByText("tg1abc is mistyped").waitFor();
});

visit("an event shows a party by its address, and any other 32 bytes as they are", async (page) => {
  const source = `purse wallet
    atomic { emit(wallet, ("won", wallet, sha256(toUtf8Bytes("a")))) }`;
  const { id } = await net.deploy(await net.build("won", net.write("won.rho", source)), {
    signers: [alice],
    arguments: {},
  });
  const said = `("won", ${formatAddress(publisher)}, ca978112`;
  await search(page, id);
  await cardOf(page, "Events").getByText(said).waitFor();
  await search(page, publisher);
  await cardOf(page, "History").getByText(said).waitFor();
});

visit("a label's history sets apart what came before its present contract", async (page) => {
  const [earlier, present] = [await openLot("earlier"), await openLot("present")];
  const historyOf = async (lot: string) => {
    const url = `${origin}/v1/names/${publisher}/${encodeURIComponent(`bid/${lot}`)}/history`;
    return (await (await fetchOnceReady(url)).json()) as { receipts: unknown[] };
  };
  // Only rules before 8 let a label be used again.
  const [newer, older] = [await historyOf("present"), await historyOf("earlier")];
  const json = { ...newer, receipts: [...newer.receipts, ...older.receipts] };
  await page.route("**/v1/names/**/history*", (route) => route.fulfill({ json }));
  await search(page, `${publisher}/bid/present`);
  const tables = cardOf(page, "History").locator(".receipts");
  await tables.first().getByTitle(present.id).waitFor();
  assert.equal(await tables.first().getByTitle(earlier.id).count(), 0);
  await page.getByText("Before this contract had the name").waitFor();
  await tables.last().getByTitle(earlier.id).waitFor();
});

// This stops validators, so it comes last.
visit(
  "it names who is down, says when the network stalls, and still shows receipts",
  async (page) => {
    const paid = await net.deploy(transfer, {
      signers: [alice],
      arguments: { to: formatAddress(publisher), amount: 1n },
    });
    const kill = (index: number) =>
      process.kill(Number(net.read(`net/validator-${index}/pid`)), "SIGKILL");
    await page.context().unrouteAll();
    await page.goto(origin);
    const up = await net.run("devnet", "up", "--dir", "net", "--followers", "1", "--json");
    const { followers } = JSON.parse(up) as { followers: { api: string }[] };
    const follower = await browser.newPage();
    follower.setDefaultTimeout(60_000);
    await follower.goto(followers[0]?.api ?? "");
    const both = (text: string | RegExp) =>
      Promise.all([page, follower].map((it) => it.getByText(text).waitFor()));
    await both("4 of 4");
    kill(3);
    await both(/Validator 3 is down, or cut off from (this one|its source). No more can go./);
    for (const it of [page, follower]) await it.locator(".cell.down", { hasText: "3" }).waitFor();
    kill(2);
    await both(/The network is stalled.*Validators 2, 3 are down/);
    await both("· stale");
    await search(page, paid.id);
    await cardOf(page, "Bound and charge").waitFor();
    await search(page, formatAddress(publisher));
    await cardOf(page, "History").getByTitle(paid.id).waitFor();
    await cardOf(page, "History").getByText("there may be receipts after cut").waitFor();
    await search(page, paid.program);
    await page.getByText("it cannot tell what that hash is").waitFor();
  },
);
