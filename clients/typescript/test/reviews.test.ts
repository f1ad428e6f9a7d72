import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Account,
  Client,
  Deployment,
  type Fate,
  payment,
  Program,
  Purse,
  replaceOwners,
  SigningKey,
} from "../src/index.js";
import { ApiError } from "../src/problem.js";
import { Reviews } from "../src/reviews.js";
import { Devnet } from "./devnet.js";
import { until } from "./waiting.js";

const net = await Devnet.start();
after(() => net.stop());
const owner = SigningKey.development(0);
const signers = [SigningKey.development(1)] as const;
const nameOf = (label: string) => ({ publisher: Purse.of(owner).address, label });
const shop = (label: string, otherwise: string, imports = "", more = "") => `purse owner
  ${imports}
  service "${label}" ends never to owner upgradable by owner after 0 {
    cell sold: Nat
    method buy(pay: Stack) { sold += 1; deposit(pay.split(100) else ${otherwise}, owner) }
    method sweep() { deposit(collect(), owner) }
    ${more}
  }`;

async function run(...words: string[]): Promise<void> {
  await net.reach((JSON.parse(await net.run(...words, "--json")) as { height: number }).height);
}

async function purchase(client: Client, label: string, allowFaults = false): Promise<Deployment> {
  const buy = await client.method(nameOf(label), "buy");
  return buy.call(net.network, { signers, arguments: { pay: 100n }, allowFaults });
}

const gistOf = (fate: Fate) => ("problem" in fate ? fate.problem.reason : fate.kind);
const pay = async (client: Client, label: string, allowFaults = false) =>
  gistOf(await client.submit(await purchase(client, label, allowFaults)));
const reviewOf = (label: string) => net.run("name", "dev:0", label, "--json");

test("a flawed contract is not paid, whatever the command has written of it", async () => {
  const file = net.write("flawed.rho", shop("flawed", "()"));
  await net.run("build", file, "--allow-faults", "--out", "careless.json");
  await run("deploy", "careless.json", "--allow-faults");
  await net.run("build", "careless.json", "--out", "flawed.json");
  const client = new Client(net.network);
  client.relyOn(net.read("flawed.json"));
  client.relyOn(await reviewOf("flawed"));

  const call = await purchase(client, "flawed");
  assert.equal(gistOf(await client.submit(call)), "unchecked-code");
  await assert.rejects(client.receipt(call.id), { code: "unknown" });

  await net.submit(call.allowingFaults());
  assert.equal(gistOf(await client.submit(call)), "final", "one that has run is reported");
  assert.equal(await pay(client, "flawed", true), "final");
});

test("a call that brings no money needs no review of its service", async () => {
  const client = new Client(net.network);
  const sweep = await client.method(nameOf("flawed"), "sweep");
  assert.equal(gistOf(await client.submit(sweep.call(net.network, { signers }))), "final");
});

test("a saved text waives the review as it was signed, and for no later signer", async () => {
  const client = new Client(net.network);
  const saved = (await purchase(client, "flawed", true)).toText();
  assert.equal(gistOf(await client.submit(Deployment.parse(saved))), "final");

  const sponsor = SigningKey.development(2);
  const offered = (await client.method(nameOf("flawed"), "buy")).call(net.network, {
    signers,
    arguments: { pay: 100n },
    purses: { payer: Purse.of(sponsor) },
    allowFaults: true,
  });
  const signed = Deployment.parse(offered.toText()).sponsoredBy(sponsor);
  assert.equal(gistOf(await client.submit(signed)), "unchecked-code");
});

test("a withheld call is not called refused once its twin has paid", async () => {
  const founder = SigningKey.development(900_001); // The genesis gives it nothing.
  const [ann, ben] = [SigningKey.development(171), SigningKey.development(172)];
  const fund = (amount: bigint) =>
    net.submit(
      payment(net.network, { signers, to: Purse.of(founder), amount, reference: "funds" }),
    );
  const first = Account.first(founder);
  const firm = first.withOwners([ann, ben], 1);
  await fund(500n);
  await net.submit(replaceOwners(net.network, first, firm));
  const buy = await net.client.method(nameOf("flawed"), "buy");
  const window = { fromMs: Date.now() - 5_000, untilMs: Date.now() + 400_000 };
  const invoice = (key: SigningKey) =>
    buy.call(net.network, {
      signers: [new Account(firm.owners, [key])],
      arguments: { pay: 1000n },
      window,
      nonce: 7n,
      allowFaults: true,
    });
  const short = invoice(ann);
  assert.equal((await net.submit(short)).status, "refused");
  await fund(5000n);
  const paid = await net.submit(invoice(ben));
  assert.equal(paid.status, "executed");

  // Its bytes do not waive the review.
  const fate = await new Client(net.network).submit(Deployment.fromBytes(short.toBytes()));
  assert.equal(fate.kind === "final" && fate.receipt.id, paid.id);
});

test("a copy that is queued is seen through, and an outage costs one wait", async () => {
  const call = await purchase(net.client, "flawed");
  let asked = 0;
  const receipt = (id: string) => {
    asked++;
    return id === call.id
      ? Promise.resolve({ status: "running", height: 5 })
      : Promise.reject(new ApiError("unknown", "there is none"));
  };
  const fateIf = (code: "unknown" | "unreachable") =>
    new Reviews(
      { receipt } as unknown as Client,
      () => Promise.reject(new ApiError(code, "no")),
      200,
    ).fateOf(call);

  assert.equal((await fateIf("unreachable"))?.kind, "unknown");
  assert.equal(asked, 0);
  assert.equal(await fateIf("unknown"), undefined);
});

test("a pin that is only queued is not taken for one that has gone", async () => {
  const call = await purchase(net.client, "flawed");
  const unknown = () => Promise.reject(new ApiError("unknown", "there is none"));
  for (const [status, expected] of [
    ["running", "unknown"],
    ["executed", undefined],
  ] as const) {
    const receipt = (id: string) =>
      id === call.id ? unknown() : Promise.resolve({ status, height: 5 });
    const reviews = new Reviews({ receipt } as unknown as Client, unknown, 200);
    assert.equal((await reviews.fateOf(call))?.kind, expected);
  }
});

test("a clock that is ahead does not waive the review, and the network's does", async (t) => {
  const client = new Client(net.network);
  const buy = await client.method(nameOf("flawed"), "buy");
  const callFor = (validForMs: number) =>
    buy.call(net.network, { signers, arguments: { pay: 100n }, validForMs });
  const brief = callFor(1);
  await until("it expires", async () => (await client.submit(brief)).kind !== "unknown");

  const call = callFor(20_000);
  const trueNow = Date.now.bind(Date);
  t.mock.method(Date, "now", () => trueNow() + 21_000);
  assert.equal(gistOf(await client.submit(call)), "unchecked-code");
});

test("a call that is read from the feed has its arguments' names", async () => {
  const receipt = await net.submit(await purchase(net.client, "flawed", true));
  for await (const { receipts } of net.client.feed(receipt.height - 1)) {
    const found = await net.client.particulars(receipts);
    assert.equal(found.get(receipt.id)?.arguments[0]?.name, "pay");
    break;
  }
});

/** A file that is built against an upgraded import covers both. */
async function paysThroughAnImporter(): Promise<void> {
  const passOn = "method pass(pay: Stack) { stall.buy(pay) }";
  const file = net.write("agent.rho", shop("agent", 'abort "no"', "import service stall", passOn));
  await net.run("build", file, "--import", "stall=dev:0", "--out", "agent.json");
  await run("deploy", file);
  const client = new Client(net.network);
  client.relyOn(net.read("agent.json"));
  assert.equal(await pay(client, "agent"), "final");
}

test("a review holds until an upgrade, and the next passes only sound code", async () => {
  await net.build("stall", net.write("stall.rho", shop("stall", 'abort "no"')));
  await net.deploy(Program.parse(net.read("stall.json")), { signers: [owner] });
  const client = new Client(net.network);
  assert.equal(await pay(client, "stall"), "unchecked-code");
  client.relyOn(net.read("stall.json"));
  assert.equal(await pay(client, "stall"), "final");

  const passOn = "method pass(pay: Stack) { flawed.buy(pay) }";
  for (const [source, expected] of [
    [shop("stall", 'abort "na"'), "final"],
    [shop("stall", 'abort "no"', "import service flawed", passOn), "unchecked-code"],
  ] as const) {
    await run("upgrade", "dev:0", "stall", net.write("next.rho", source));
    await until("the upgrade is seen", async () => (await pay(client, "stall")) !== "final");
    client.relyOn(await reviewOf("stall"));
    assert.equal(await pay(client, "stall"), expected);
    if (expected === "final") await paysThroughAnImporter();
  }
  const sweep = (await client.method(nameOf("stall"), "sweep")).call(net.network, { signers });
  assert.equal(gistOf(await client.submit(sweep)), "unchecked-code", "it can pay a flawed one");
});

test("a program that is safe only with some imports goes to no others, however sound", async () => {
  const guarded = "if (caller() == deployer()) { for (@all <- pot) { deposit(all, to) } }";
  const publisher = (start: string, body: string) =>
    `new pay, pot in { publish pay | ${start} | contract pay(@to: Address) = { ${body} } }`;
  const vault = await net.build(
    "vault",
    net.write("vault.rho", publisher("pot!(draw(payer, 500))", guarded)),
  );
  const mute = await net.build("mute", net.write("mute.rho", publisher("Nil", "Nil")));
  const source =
    'import pay from "mute.rho" new poke in { publish poke | contract poke(@to: Address) = { pay!(to) } }';
  const front = await net.build("front", net.write("front.rho", source));

  for (const [callee, key, expected] of [
    [vault, owner, "unchecked-code"],
    [mute, signers[0], "final"],
  ] as const) {
    const { id } = await net.deploy(callee, { signers: [key] });
    const imports = { pay: { publisher: Purse.of(key).address, label: "pay", pin: id } };
    const call = front.call(net.network, { signers: [key], imports });
    const restarted = new Client(net.network);
    // It has never seen the built file, and knows of the sound callee only from the text.
    restarted.relyOn(net.read("vault.json"));
    assert.equal(gistOf(await restarted.submit(Deployment.parse(call.toText()))), expected);
    const bare = Deployment.fromBytes(
      front.call(net.network, { signers: [key], imports }).toBytes(),
    );
    if (callee === mute)
      assert.equal(
        gistOf(await restarted.submit(bare)),
        "unchecked-code",
        "a text vouches for no other",
      );
    for (const file of ["mute", "front"]) restarted.relyOn(net.read(`${file}.json`));
    assert.equal(gistOf(await restarted.submit(bare)), expected);
    const fate = await net.client.submit(call);
    assert.equal(gistOf(fate), expected);
    if ("problem" in fate) assert.match(fate.problem.message, /built against/);
  }
});
