// examples/exchange on a running network, where its shipments are upgraded over open escrows.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after, test } from "node:test";
import {
  Account,
  assetId,
  formatAddress,
  Purse,
  replaceOwners,
  SigningKey,
  TOKEN,
  type TypedCall,
} from "../../../../../clients/typescript/src/index.js";
import { Devnet } from "../../../../../clients/typescript/test/devnet.js";
import { until } from "../../../../../clients/typescript/test/waiting.js";
import { launchChromium } from "./chromium.js";
import first from "./shipments.bindings.js";
import second from "./shipments-2.bindings.js";

const TOMORROW = BigInt(Date.now() + 86_400_000);
const USD = "dev:3/bank/dollar";
const source = (name: string) => resolve(`examples/exchange/${name}.rho`);
const user = (index: number) => SigningKey.development(index);
const addressOf = (index: number) => formatAddress(Purse.of(user(index)).address);
const args = (...all: string[]) => all.flatMap((it) => ["--arg", it]);

const net = await Devnet.start();
after(() => net.stop());

/** Runs a command that sends, and waits until every validator has its receipt. */
async function send(...words: string[]): Promise<string> {
  const printed = await net.run(...words);
  await net.reach(Number(/executed at height ([\d,]+)/.exec(printed)?.[1]?.replaceAll(",", "")));
  return printed;
}

async function executed<T>(call: TypedCall<T>) {
  const outcome = await call.submit();
  assert.ok(
    outcome.kind === "executed",
    "message" in outcome ? outcome.message : "problem" in outcome ? outcome.problem : outcome.kind,
  );
  await net.reach(outcome.receipt.height);
  return outcome;
}

function deployShipments(key: string, noticeMs: number): Promise<string> {
  const terms = args(`money=${USD}`, "objectMs=1", "rulingMs=1", `noticeMs=${noticeMs}`);
  return send("deploy", source("shipments"), "--key", key, "--import", "members=dev:0", ...terms);
}

const upgrade = (key: string) =>
  send(
    "upgrade",
    key,
    "shipments",
    source("shipments-2"),
    "--from",
    key,
    "--import",
    "insurer=dev:4",
  );
const enrol = (firm: string, role: string) =>
  send("call", "dev:0", "members", "enrol", ...args(`firm=${firm}`, "name=A firm", `role=${role}`));

await send("deploy", resolve("examples/services/dollar.rho"), "--key", "dev:3");
await send("call", "dev:3", "bank", "issue", "--from", "dev:3", ...args("to=dev:1", "amount=9000"));
await send("deploy", source("members"));
await enrol("dev:1", "Shipper");
await enrol("dev:2", "Carrier");
await deployShipments("dev:0", 1000);

const name = { publisher: Purse.of(user(0)).address, label: "shipments" };
const [, shipments] = /address +(tg1\w+)/.exec(await net.run("name", "dev:0", "shipments")) ?? [];
const partners = args(`money=${USD}`, `shipments=${shipments ?? ""}`, "adjuster=dev:0");
await send("deploy", source("insurer"), "--key", "dev:4", ...partners);
await send("call", "dev:3", "bank", "issue", "--from", "dev:3", ...args("to=dev:4", "amount=4000"));
const capital = args("pay=4000", `pay.asset=${USD}`);
await send("call", "dev:4", "insurer", "fund", "--from", "dev:4", ...capital);
const insurer = await net.client.published({
  publisher: Purse.of(user(4)).address,
  label: "insurer",
});
const bank = await net.client.published({ publisher: Purse.of(user(3)).address, label: "bank" });
const dollar = assetId(bank.pin, "dollar");
const dollarsOf = async (index: number) =>
  (await net.client.assetBalance(Purse.of(user(index)).address, dollar)).balance;

test("the command writes the bindings that this is compiled against", async () => {
  const hash = /[0-9a-f]{64}/g;
  for (const file of ["shipments", "shipments-2"]) {
    const kept = readFileSync(`network/api/src/test/browser/${file}.bindings.ts`, "utf8");
    const written = await net.run("bindings", source(file), "--typescript");
    assert.equal(written.replace(hash, ""), kept.replace(hash, ""));
  }
});

test("a role is given and read by its name", async () => {
  await assert.rejects(enrol("dev:5", "Delivered"));
  assert.match(
    await net.run("view", "dev:0", "members", "roleOf", ...args("firm=dev:2")),
    /Carrier/,
  );
});

test("a new import's pin is shown during the notice", async () => {
  await deployShipments("dev:5", 86_400_000);
  await upgrade("dev:5");
  assert.ok((await net.run("name", "dev:5", "shipments")).includes(insurer.pin));
  await assert.rejects(net.run("view", "dev:5", "shipments", "policyOf", ...args("id=1")));
});

test("open escrows outlast an upgrade, and a change of their parties' keys", async (t) => {
  const old = await net.client.service(first, name);
  const tender = (pay: bigint) =>
    old.methods.tender(
      { lane: "CHI-DAL", deliverBy: TOMORROW, pay },
      { signers: [user(1)], assets: { pay: dollar } },
    );
  for (const pay of [4000n, 2000n, 1000n]) await executed(tender(pay));
  const accepted = await executed(old.methods.accept({ id: 1n }, { signers: [user(2)] }));

  await upgrade("dev:0");
  const next = await until("it is upgraded", () =>
    net.client.service(second, name).catch(() => false as const),
  );
  await net.reach((await next.cells()).height);
  net.client.relyOn(await net.run("name", "dev:0", "shipments", "--json"));
  const row = { lane: "CHI-DAL", shipper: addressOf(1), assignee: [], due: TOMORROW, policy: [] };
  const open = { ...row, state: "Accepted", carrier: [addressOf(2)], pay: 4000n };
  assert.deepEqual((await next.tables.loads.get(1n)).value, open);

  const premium = args("id=1", "premium=50", `premium.asset=${USD}`);
  await send("call", "dev:0", "shipments", "insure", "--from", "dev:1", ...premium);
  const rows = (await next.tables.loads.all()).value.map((it) => it.row.policy);
  assert.deepEqual(rows, [[1n], [], []]);
  assert.match(await net.run("view", "dev:0", "shipments", "policyOf", ...args("id=1")), /\[1]/);
  const table = await net.run("state", "dev:0", "shipments", "--table", "loads");
  assert.match(table, /"Accepted".*\[1]\)\n.*"Tendered".*\[]\)/);
  assert.match(await net.run("name", "dev:0", "shipments"), /verified/);

  // A client that was started before the upgrade still calls. The driver may only deliver.
  const carrier = Account.first(user(2));
  const allowed = carrier.allowing(user(6), {
    untilMs: Number(TOMORROW),
    periodMs: 86_400_000,
    allowances: [{ asset: TOKEN, amount: 100_000n }],
    payees: [],
    methods: [{ service: old.name.pin, name: "deliver" }],
  });
  await net.submit(replaceOwners(net.network, carrier, allowed));
  const asDriver = { signers: [Account.limited(allowed.owners, user(6))] } as const;
  const theft = await old.methods.assign({ id: 1n, to: addressOf(6) }, asDriver).submit();
  assert.equal(theft.kind, "refused");
  await executed(old.methods.deliver({ id: 1n, proof: new Uint8Array(32) }, asDriver));
  await until("the carrier is paid", async () => (await dollarsOf(2)) === 3900n);

  const shipper = Account.first(user(1));
  const rotated = shipper.withOwners([user(7)], 1);
  await net.submit(replaceOwners(net.network, shipper, rotated));
  await executed(next.methods.withdraw({ id: 2n }, { signers: [rotated] }));
  await send("call", "dev:4", "insurer", "drawDown", "--from", "dev:4", ...args("amount=40"));
  assert.deepEqual([await dollarsOf(1), await dollarsOf(4)], [9000n - 4000n - 1000n - 40n, 40n]);

  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await until("the explorer names the state", async () => {
    await page.goto(net.network.validators[0]?.api ?? "");
    await page.getByRole("searchbox").fill(accepted.receipt.id);
    await page.keyboard.press("Enter");
    const shown = page.getByText('("Accepted", 1)').first().waitFor({ timeout: 10_000 });
    return shown.then(
      () => true,
      () => false,
    );
  });
});
