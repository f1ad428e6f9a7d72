// The client in a real browser, on another origin than the validators', bundled with no shims.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after, test, type TestContext } from "node:test";
import { build } from "esbuild";
import type { Page } from "playwright-core";
import type * as Library from "../../../../../clients/typescript/src/index.js";
import {
  address,
  formatAddress,
  Purse,
  SigningKey,
} from "../../../../../clients/typescript/src/index.js";
import { Devnet } from "../../../../../clients/typescript/test/devnet.js";
import { launchChromium } from "./chromium.js";

const EXAMPLE = resolve("clients/typescript/examples/freight-board");
const SERVER = "clients/typescript/dist/examples/freight-board/server.js";
const MARKUP = "<img src=x onerror=alert(1)> to Łódź";

/** The global that the bundle of the whole package defines. */
declare const tollgate: typeof Library;

const browser = await launchChromium();
after(() => browser.close());
const net = await Devnet.start();
after(() => net.stop());
const transfer = await net.build("transfer");
await net.run("key", "new", "operator.key");
const operator = SigningKey.parse(net.read("operator.key"));
await pay(formatAddress(Purse.of(operator).address), 1_000_000n);
await asOperator("deploy", `${EXAMPLE}/bank.rho`, "--arg", "owner=operator.key");
await asOperator("deploy", `${EXAMPLE}/board.rho`, "--arg", "dollar=operator.key/bank/dollar");
const files = ["net/network.json", "operator.key"].map((file) => resolve(net.folder, file));
const server = spawn(process.execPath, [SERVER, ...files], {
  stdio: ["ignore", "pipe", "inherit"],
});
after(() => server.kill());
const origin = String(
  await Promise.race([once(server.stdout, "data"), once(server, "exit")]),
).trim();

async function asOperator(...words: string[]): Promise<void> {
  const printed = await net.run(...words, "--key", "operator.key", "--json");
  await net.reach((JSON.parse(printed) as { height: number }).height);
}

function pay(to: string, amount: bigint) {
  const signers = [SigningKey.development(0)] as const;
  return net.deploy(transfer, { signers, arguments: { to: address(to), amount } });
}

/** A browser of its own, with its own storage. A script error or a dialog fails the test. */
async function visitor(t: TestContext, path = "/"): Promise<Page> {
  const page = await browser.newPage();
  const mishaps: string[] = [];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("dialog", (dialog) => mishaps.push(dialog.message()));
  t.after(async () => {
    await page.close();
    assert.deepEqual(mishaps, []);
  });
  await page.goto(origin + path);
  return page;
}

async function withLibrary(t: TestContext): Promise<Page> {
  const page = await visitor(t, "/setup.json");
  const { outputFiles } = await build({
    stdin: { contents: 'export * from "@tollgate/client"', resolveDir: "." },
    bundle: true,
    globalName: "tollgate",
    write: false,
  });
  await page.addScriptTag({ content: outputFiles[0]?.text });
  return page;
}

async function addressOf(page: Page): Promise<string> {
  await page.locator("#dollars", { hasText: /\d/ }).waitFor();
  return page.locator("#me").innerText();
}

async function submit(page: Page, form: string, fields: Record<string, string>, ending: RegExp) {
  for (const [name, value] of Object.entries(fields))
    await page.locator(`#${form} [name=${name}]`).fill(value);
  await page.locator(`#${form} button`).click();
  assert.match(await page.locator("#status", { hasNotText: "Sending" }).innerText(), ending);
}

test("the example's bindings are those of its source, and its scenario passes", async () => {
  const written = await net.run("bindings", `${EXAMPLE}/board.rho`, "--typescript");
  const [kept, hash] = [readFileSync(`${EXAMPLE}/board.bindings.ts`, "utf8"), /[0-9a-f]{64}/];
  assert.equal(kept.replace(hash, ""), written.replace(hash, ""));
  assert.match(await net.run("scenario", `${EXAMPLE}/board.scenario`, "--json"), /"passed": ?2/);
});

test("carriers with no tokens bid, see each other's bids come, and one is paid", async (t) => {
  const [shipper, carrier, rival] = await Promise.all([visitor(t), visitor(t), visitor(t)]);
  const [shippers, carriers] = await Promise.all([
    addressOf(shipper),
    addressOf(carrier),
    addressOf(rival),
  ]);
  await asOperator(
    "call",
    "operator.key",
    "bank",
    "issue",
    `--arg=to=${shippers}`,
    "--arg=amount=1000",
  );
  await submit(shipper, "post", { route: MARKUP, budget: "900" }, /^executed/);
  await carrier.getByText(`Load 1: ${MARKUP}, up to 900`).waitFor();
  await submit(carrier, "bid", { load: "1", price: "700" }, /^executed/);
  await rival.getByText(`700 from ${carriers.slice(0, 12)}`).waitFor();
  await submit(rival, "bid", { load: "1", price: "901" }, /^aborted.*over the budget/);
  await submit(rival, "bid", { load: "1", price: "750" }, /^executed/);
  await carrier.getByText("750 from tg1").waitFor();

  await carrier.reload();
  assert.equal(await addressOf(carrier), carriers);
  await carrier.getByText("700 on load 1").waitFor();
  assert.deepEqual(await carrier.locator("#mine li").allInnerTexts(), ["700 on load 1Withdraw"]);
  const folder = process.env.SCREENSHOTS;
  if (folder) await carrier.screenshot({ path: `${folder}/freight-board.png` });

  await rival.getByText("750 on load 1").waitFor();
  await shipper.getByText("700 from tg1").getByRole("button", { name: "Award" }).click();
  await carrier.locator("#dollars", { hasText: /^700$/ }).waitFor();
  await shipper.locator("#dollars", { hasText: /^300$/ }).waitFor();
  await rival.locator("#mine li").waitFor({ state: "detached" });
});

test("a carrier bids with a passkey and no tokens, and finds the bid on another device", async (t) => {
  const device = async () => {
    const page = await visitor(t);
    const session = await page.context().newCDPSession(page);
    await session.send("WebAuthn.enable");
    const { authenticatorId } = await session.send("WebAuthn.addVirtualAuthenticator", {
      options: {
        protocol: "ctap2",
        transport: "internal",
        hasResidentKey: true,
        hasUserVerification: true,
        isUserVerified: true,
      },
    });
    return { page, session, authenticatorId };
  };
  const enter = async (page: Page, name: string) => {
    await page.getByRole("button", { name }).click();
    await page.getByRole("button", { name: "Sign out" }).waitFor();
    return addressOf(page);
  };
  const [phone, laptop] = [await device(), await device()];
  const guest = await addressOf(phone.page);
  const carrier = await enter(phone.page, "Create a passkey");
  assert.notEqual(carrier, guest);
  const shipper = await shipperWith(t, 100);
  await submit(shipper, "post", { route: "by passkey", budget: "90" }, /^executed/);
  const [load = ""] = /\d+/.exec(await shipper.getByText("by passkey").innerText()) ?? [];
  await submit(phone.page, "bid", { load, price: "70" }, /^executed/);

  const { credentials } = await phone.session.send("WebAuthn.getCredentials", {
    authenticatorId: phone.authenticatorId,
  });
  const { session, authenticatorId, page } = laptop;
  for (const credential of credentials)
    await session.send("WebAuthn.addCredential", { authenticatorId, credential });
  assert.equal(await enter(page, "Sign in with a passkey"), carrier);
  await page.getByText(`70 on load ${load}`).waitFor();
  await shipper.getByText("70 from tg1").getByRole("button", { name: "Award" }).click();
  await page.locator("#dollars", { hasText: /^70$/ }).waitFor();
  await submit(page, "bid", { load: "0", price: "1" }, /^aborted/);

  await session.send("WebAuthn.setUserVerified", { authenticatorId, isUserVerified: false });
  await submit(page, "bid", { load: "0", price: "1" }, /not allowed/);
});

async function shipperWith(t: TestContext, dollars: number): Promise<Page> {
  const page = await visitor(t);
  const to = `--arg=to=${await addressOf(page)}`;
  await asOperator("call", "operator.key", "bank", "issue", to, `--arg=amount=${dollars}`);
  return page;
}

/** Counts the calls that the page has made, once one more has been to the ledger and back. */
function counting(page: Page): () => Promise<number> {
  let calls = 0;
  page.on("request", (request) => (calls += request.url().endsWith("/sponsor") ? 1 : 0));
  return async () => {
    await submit(page, "bid", { load: "0", price: "1" }, /^(aborted|executed)/);
    return calls - 1;
  };
}

test("a double click makes one call, however slow the click or the network is", async (t) => {
  const page = await shipperWith(t, 100);
  const calls = counting(page);
  await page.locator("[name=route]").fill("twice");
  await page.locator("[name=budget]").fill("10");
  await page.locator("#post").evaluate((form: HTMLFormElement) => {
    form.requestSubmit();
    form.requestSubmit();
  });
  await page.locator("#status", { hasText: "executed" }).waitFor();
  // The second half of a double click, on whatever has come to lie under the pointer.
  for (const name of ["Cancel", "Post a load"]) {
    await page.getByRole("button", { name }).first().hover();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
  }
  assert.equal(await calls(), 1);
});

test("a second tap on Award, 350 ms later, does not pay the next load", async (t) => {
  const page = await shipperWith(t, 100);
  for (const route of ["first tapped", "second tapped"]) {
    await submit(page, "post", { route, budget: "10" }, /^executed/);
    const [load = ""] = /\d+/.exec(await page.getByText(route).innerText()) ?? [];
    await submit(page, "bid", { load, price: "5" }, /^executed/);
  }
  const awards = page.getByRole("button", { name: "Award" });
  await awards.nth(1).waitFor();
  const calls = counting(page);
  // Each is a click of its own, and bears its time, so that the first has run however slow we are.
  const tapAt = (value: number) =>
    awards.first().evaluate((button, value) => {
      const tap = new MouseEvent("click", { detail: 1 });
      button.dispatchEvent(Object.defineProperty(tap, "timeStamp", { value }));
    }, value);
  await tapAt(0);
  await page.getByText("first tapped").waitFor({ state: "detached" });
  await page.locator("#status", { hasText: "executed" }).waitFor();
  await tapAt(350);
  assert.equal(await calls(), 1);
  await tapAt(2_000);
  await page.getByText("second tapped").waitFor({ state: "detached" });
});

test("a reload resumes the call that was under way, and takes no other", async (t) => {
  const page = await shipperWith(t, 100);
  const calls = counting(page);
  const isSubmission = (url: URL) => url.pathname.startsWith("/v1/batches");
  await page.route(isSubmission, (route) => route.abort());
  await page.locator("[name=route]").fill("resumed");
  await page.locator("[name=budget]").fill("10");
  await Promise.all([
    page.waitForRequest((request) => isSubmission(new URL(request.url()))),
    page.locator("#post button").click(),
  ]);
  await page.reload();
  await addressOf(page);
  assert.match(await page.locator("#status").innerText(), /^Sending/);
  assert.ok(await page.locator("#post button").isDisabled());
  await page.unrouteAll();
  await page.locator("#dollars", { hasText: /^90$/ }).waitFor();
  assert.equal(await calls(), 1);
});

test("the board shows dollars as they are issued", async (t) => {
  const page = await shipperWith(t, 77);
  await page.locator("#dollars", { hasText: /^77$/ }).waitFor();
});

test("a board that could reach no one says so, and then shows the present", async (t) => {
  const page = await shipperWith(t, 55);
  await page.route("**/v1/**", (route) => route.abort());
  await page.reload();
  assert.doesNotMatch(await page.locator("body").innerText(), /You are ,|with dollars/);
  await page.getByText("This page may be out of date").waitFor();
  await page.unrouteAll();
  await page.locator("#dollars", { hasText: /^55$/ }).waitFor();
});

test("a board whose sponsor hangs says that nothing was sent, and works again", async (t) => {
  const page = await visitor(t);
  await addressOf(page);
  await page.route("**/sponsor", () => undefined);
  await page.evaluate(() => {
    const timeout = AbortSignal.timeout.bind(AbortSignal);
    AbortSignal.timeout = (ms) => timeout(ms === 15_000 ? 100 : ms);
  });
  await submit(page, "bid", { load: "0", price: "1" }, /^Not sent: the board's server/);
  assert.ok(await page.locator("#bid button").isEnabled());
});

test("a board whose refresh has failed tries again", async (t) => {
  const page = await shipperWith(t, 55);
  await page.route("**/v1/**/rows*", (route) => route.abort());
  await submit(page, "post", { route: "offline", budget: "10" }, /^executed/);
  await page.getByText("Failed to fetch").waitFor();
  await page.unrouteAll();
  await page.locator("#dollars", { hasText: /^45$/ }).waitFor();
  await page.getByText("Failed to fetch").waitFor({ state: "detached" });
});

test("the board lists every load, however many pages they take", async (t) => {
  const shipper = SigningKey.development(4);
  const to = `--arg=to=${formatAddress(Purse.of(shipper).address)}`;
  await asOperator("call", "operator.key", "bank", "issue", to, "--arg=amount=60");
  const name = { publisher: Purse.of(operator).address, label: "freight" };
  net.client.relyOn(await net.run("name", "operator.key", "freight", "--json"));
  const post = await net.client.method(name, "post");
  const posting = { signers: [shipper], arguments: { route: "many", budget: 1n } } as const;
  const { dollar } = (await (await fetch(`${origin}/setup.json`)).json()) as { dollar: string };
  await Promise.all(
    Array.from({ length: 60 }, () =>
      net.submit(post.call(net.network, { ...posting, assets: { budget: dollar } })),
    ),
  );
  const page = await visitor(t);
  // A proof names its limit, so it is the page's own code that must ask for less.
  await page.route("**/*.js", async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace(/(?<=\.\.\.[\w$]+,limit:)[\w$]+/g, "25");
    return route.fulfill({ response, body });
  });
  let laterPages = 0;
  page.on("request", (it) => (laterPages += Number(/"loads".*"after"/.test(it.postData() ?? ""))));
  await page.reload();
  await addressOf(page);
  assert.equal(await page.getByText("many, up to 1").count(), 60);
  assert.ok(laterPages >= 2);
});

test("under a long list, a phone shows why a bid failed", async (t) => {
  const page = await visitor(t);
  await page.setViewportSize({ width: 390, height: 700 });
  await addressOf(page);
  await page.addStyleTag({ content: "#loads { min-height: 2000px }" });
  await submit(page, "bid", { load: "0", price: "1" }, /^aborted/);
  assert.ok(((await page.locator("#status").boundingBox())?.y ?? -1) >= 0);
});

test("the board gives an error in words", async (t) => {
  const page = await visitor(t);
  await addressOf(page);
  await submit(page, "post", { route: "x".repeat(65), budget: "1" }, /^(?!\w*Error).*64/);
});

test("the sponsor pays for nothing but the board", async () => {
  const other = transfer.call(net.network, {
    signers: [SigningKey.development(1)],
    arguments: { to: address(Purse.of(operator)), amount: 1n },
    purses: { payer: Purse.of(operator) },
  });
  const answer = await fetch(`${origin}/sponsor`, { method: "POST", body: other.toText() });
  assert.match(await answer.text(), /only calls of the board/);
});

test("a page signs as Node.js does, and pays while it follows more than it has connections", async (t) => {
  const page = await withLibrary(t);
  const window = { fromMs: Date.now() - 10_000, untilMs: Date.now() + 600_000 };
  const given = { network: net.read("net/network.json"), built: net.read("transfer.json"), window };
  const seen = await page.evaluate(async ({ network, built, window }) => {
    const { Client, parseNetwork, Program, Purse, SigningKey, WebKey } = tollgate;
    const [send, polls] = [fetch, new Set<RequestInit>()];
    let pollsMax = 0;
    globalThis.fetch = (url, init = {}) => {
      if (typeof url === "string" && url.includes("/history?")) polls.add(init);
      pollsMax = Math.max(pollsMax, [...polls].filter((it) => !it.signal?.aborted).length);
      return send(url, init).finally(() => polls.delete(init));
    };
    // A proxy's password makes the browser ask leave for one more header.
    const client = new Client(parseNetwork(network.replaceAll("http://", "http://a:b@")));
    const payees = Array.from({ length: 30 }, (_, i) =>
      Purse.of(SigningKey.development(i + 9_000)),
    );
    const payee = payees.at(-1) as Library.Purse;
    const { height } = await client.balance(payee.address);
    const news = payees.map((each) => client.events(each.address, height).next());
    const payment = Program.parse(built).call(client.network, {
      signers: [SigningKey.development(2)],
      arguments: { to: tollgate.address(payee), amount: 5n },
      window,
      nonce: -7n,
    });
    const fate = await client.submit(payment);
    const heard = (await news.at(-1))?.value as Library.News;
    const { privateKey } = (await WebKey.generate()).pair;
    const exported = await crypto.subtle.exportKey("pkcs8", privateKey).catch(String);
    return { text: payment.toText(), kind: fate.kind, heard: heard.receipt.id, exported, pollsMax };
  }, given);
  const same = transfer.call(net.network, {
    signers: [SigningKey.development(2)],
    arguments: { to: address(Purse.of(SigningKey.development(9_029))), amount: 5n },
    window,
    nonce: -7n,
  });
  assert.deepEqual([seen.text, seen.kind, seen.heard], [same.toText(), "final", same.id]);
  // Three followers at a time, each of which may ask all four validators.
  assert.ok(seen.pollsMax > 0 && seen.pollsMax <= 3 * 4, `${seen.pollsMax} polls were open`);
  assert.match(seen.exported as string, /not extractable/);
});

test("a page on another origin can use a follower alone", async (t) => {
  const up = await net.run("devnet", "up", "--dir", "net", "--followers", "1", "--json");
  const followers = (JSON.parse(up) as { followers: { api: string }[] }).followers.map(
    (it) => it.api,
  );
  const page = await withLibrary(t);
  const given = {
    network: net.read("net/network.json"),
    built: net.read("transfer.json"),
    followers,
  };
  const tokens = await page.evaluate(async ({ network, built, followers }) => {
    const { address, Client, parseNetwork, Program, Purse, SigningKey, WebKey } = tollgate;
    const client = new Client(parseNetwork(network), { followers, onlyFollowers: true });
    const payee = Purse.of(await WebKey.generate());
    const fate = await client.submit(
      Program.parse(built).call(client.network, {
        signers: [SigningKey.development(3)],
        arguments: { to: address(payee), amount: 6n },
      }),
    );
    if (fate.kind !== "final") return fate.kind;
    return (await client.balance(payee.address, fate.receipt.height)).tokens;
  }, given);
  assert.equal(tokens, 6n);
});

test("a long route does not widen the board on a phone", async (t) => {
  const page = await shipperWith(t, 10);
  await page.setViewportSize({ width: 390, height: 700 });
  await submit(page, "post", { route: "W".repeat(64), budget: "10" }, /^executed/);
  await page.getByText("W".repeat(64)).waitFor();
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

test("in a stall the board says that it waits, and that the call is saved", async (t) => {
  const page = await shipperWith(t, 10);
  await page.locator("#dollars", { hasText: /^10$/ }).waitFor();
  const pids = [2, 3].map((index) => Number(net.read(`net/validator-${index}/pid`)));
  const signal = (name: string) => pids.forEach((pid) => process.kill(pid, name));
  t.after(() => signal("SIGCONT"));
  signal("SIGSTOP");
  await page.locator("[name=route]").fill("stalled");
  await page.locator("[name=budget]").fill("10");
  await page.locator("#post button").click();
  const waiting = page.locator("#status", { hasText: /is saved.*waiting for the network/ });
  await waiting.waitFor();
  await page.reload();
  await waiting.waitFor();
  await page.locator("#trouble", { hasText: /Waiting for the network|out of date/ }).waitFor();
  signal("SIGCONT");
  await page.locator("#status", { hasText: "Your last call: executed" }).waitFor();
  await page.locator("#trouble:empty").waitFor({ state: "attached" });
});
