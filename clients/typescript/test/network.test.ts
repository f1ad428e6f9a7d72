// The package against real validators, some of them behind stand-ins that fail or lie.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { base64 } from "@scure/base";
import {
  address,
  Client,
  Committee,
  type Data,
  Deployment,
  formatAddress,
  formatPublicKey,
  parseAddress,
  formOf,
  type News,
  Purse,
  SigningKey,
  verifyReceipt,
} from "../src/index.js";
import { Encoder } from "../src/codec.js";
import { encodeArguments } from "../src/data.js";
import { Peer } from "../src/peer.js";
import { Devnet } from "./devnet.js";
import {
  clientOf,
  hangingUp,
  onlyAt,
  passingOn,
  saying,
  sending,
  silent,
  type StandIn,
} from "./stand-ins.js";
import { at } from "./vectors.js";
import { fetchOnceReady, until } from "./waiting.js";

const net = await Devnet.start();
after(() => net.stop());
const transfer = await net.build("transfer");
const [alice, bob] = [SigningKey.development(0), SigningKey.development(1)];
const addressOf = (key: SigningKey) => Purse.of(key).address;
let payees = 0;
const newPayee = () => new Purse(1, [bob], `payee ${payees++}`).address;
const paying = (to: string, amount = 5n) => ({
  signers: [alice] as const,
  arguments: { to: formatAddress(to), amount },
});

const clientWith = clientOf.bind(undefined, net.network);

test("a typed address is paid after a dry run that moves nothing, and a key is not", async () => {
  const payee = formatAddress(newPayee());
  const pay = (to: Data) =>
    transfer.call(net.network, { signers: [alice], arguments: { to, amount: 9n } });
  const key = formatPublicKey(bob.publicKey);
  assert.throws(() => pay(key), /is a public key/);
  assert.throws(() => address(key), /is a public key/);
  assert.throws(() => pay(bob.publicKey), /no checksum/);
  assert.throws(() => new Purse(1, [payee]), /is an address/);
  assert.throws(() => address(bob.publicKey), /no checksum/);
  assert.throws(() => address(addressOf(bob)), /no checksum/);
  assert.throws(() => Purse.of(addressOf(bob)), /no checksum/);
  assert.deepEqual(address(Purse.of(key)), address(formatAddress(addressOf(bob))));
  const tried = await net.client.dryRun(pay(payee));
  assert.deepEqual([tried.status, tried.charge.paid], ["executed", 9n]);
  const { height } = await net.deploy(transfer, paying(parseAddress(payee), 4n));
  assert.equal((await net.client.balance(payee, height)).tokens, 4n);
});

test("a co-signer has days, and the payer has a deposit held for the id meanwhile", async () => {
  const draft = transfer.call(net.network, {
    ...paying(addressOf(bob)),
    signers: [alice, bob.publicKey],
    purses: { wallet: Purse.of(alice) },
    validForMs: 30 * 24 * 3_600_000,
  });
  const signed = transfer.checked(Deployment.parse(draft.toText())).signedBy(bob);
  const fates = [await net.client.submit(signed), await net.client.submit(signed)];
  const receipts = fates.map((fate) => (fate.kind === "final" ? fate.receipt : undefined));
  assert.deepEqual([receipts[0]?.status, receipts[0]?.charge.held], ["executed", 1n]);
  assert.equal(receipts[1]?.height, receipts[0]?.height);
});

test("a purse's history comes in pages, newest first, and another's is not believed", async (t) => {
  const payee = newPayee();
  const older = await net.deploy(transfer, paying(payee));
  const newer = await net.deploy(transfer, paying(payee));
  const purses = `${at(net.network.validators, 1).api}/v1/purses`;
  const headers = { accept: "application/octet-stream" };
  const others = await fetchOnceReady(`${purses}/${addressOf(alice)}/history?limit=50`, {
    headers,
  });
  const { client } = await clientWith(t, [sending(new Uint8Array(await others.arrayBuffer()))]);
  assert.deepEqual((await client.history(newPayee())).items, []);
  const first = await client.history(formatAddress(payee), { limit: 1 });
  const second = await client.history(payee, { cursor: first.cursor });
  const ids = [first, second].map(({ items }) => items.map(({ receipt }) => receipt.id));
  assert.deepEqual(ids, [[newer.id], [older.id]]);
  assert.equal(second.more, false);
});

test("a payment runs once however often it is sent, and the command line accepts it", async () => {
  const payee = newPayee();
  const payment = transfer.call(net.network, paying(payee, 500n));
  const fates = await Promise.all(
    [0, 1, 2].map((i) => new Client(net.network, { prefer: [i] }).submit(payment)),
  );
  await net.run("submit", net.write("once.json", payment.toText()));
  for (const fate of fates) if (fate.kind === "final") await net.reach(fate.receipt.height);
  const receipt = await net.client.receipt(payment.id);
  assert.equal(receipt.status, "executed");
  assert.deepEqual(
    fates.map((fate) => fate.kind === "final" && fate.receipt.height),
    Array(3).fill(receipt.height),
  );
  assert.equal((await net.client.balance(payee, receipt.height)).tokens, 500n);
  await assert.rejects(net.client.receipt("0".repeat(64)), { code: "unknown" });
});

test("a short receipt is borne out by the full one, and the command line verifies it", async () => {
  // A validator that lags gets both forms at once, and gives the full one. So they take turns.
  let turns = 0;
  const next = () => {
    assert.ok(turns < 20, "short receipts seldom come");
    return turns++ % net.network.validators.length;
  };
  await until("a short receipt comes first", async () => {
    const client = new Client(net.network, { form: "short", patienceMs: 60_000, prefer: [next()] });
    const payment = transfer.call(net.network, paying(newPayee()));
    const fate = await client.submit(payment);
    assert.ok(fate.kind === "final");
    verifyReceipt(fate.receipt.proof, new Committee(net.network), payment.intent);
    await net.reach(fate.receipt.height);
    const full = await net.client.receipt(fate.receipt.id);
    assert.deepEqual({ ...fate.receipt, proof: full.proof }, full);
    return formOf(fate.receipt) === "short";
  });
  for (let tries = 0; tries < 5; tries++) {
    assert.equal(formOf(await net.deploy(transfer, paying(newPayee()))), "full");
  }

  const crowd = Array.from({ length: 20 }, () => transfer.call(net.network, paying(newPayee())));
  const patient = new Client(net.network, { form: "short", hedgeMs: 60_000, patienceMs: 60_000 });
  const fates = await Promise.all(crowd.map((each) => patient.submit(each)));
  const full = fates.filter((fate) => fate.kind === "final" && formOf(fate.receipt) === "full");
  assert.ok(full.length >= crowd.length - 4, "a busy client asks for the full form");

  turns = 0;
  const saved = await until("a short receipt comes as JSON", async () => {
    const deployment = base64.encode(transfer.call(net.network, paying(newPayee())).toBytes());
    const url = `${at(net.network.validators, next()).api}/v1/deployments?waitMs=30000&form=short`;
    const headers = { "content-type": "application/json" };
    const body = JSON.stringify({ deployment });
    const text = await (await fetchOnceReady(url, { method: "POST", headers, body })).text();
    return text.includes('"form":"short"') && text;
  });
  const verify = (text: string, ...words: string[]) =>
    net.run("verify", net.write("short.json", text), ...words);
  await assert.rejects(verify(saved), /Fetch the full one/);
  assert.match(await verify(saved, "--receipts", "short"), /in the short form/);
  const passedOff = saved.replace('"form":"short"', '"form":"full"');
  await assert.rejects(verify(passedOff, "--receipts", "short"), /"form" is not/);
});

test("a joint purse is co-signed here and by the command line", async () => {
  await net.run(
    "purse",
    "new",
    "joint.purse",
    "--owner",
    "dev:0",
    "--owner",
    "dev:1",
    "--threshold",
    "2",
  );
  const wallet = Purse.parse(`\uFEFF${net.read("joint.purse").replaceAll("\n", "\r\n")}`);
  const redirected = net.read("joint.purse").replace(/tg1\w+/, formatAddress("11".repeat(32)));
  assert.throws(() => Purse.parse(redirected), /was changed/);
  await net.deploy(transfer, paying(wallet.address, 1000n));
  const call = { ...paying(newPayee()), purses: { wallet } };

  const half = transfer.call(net.network, call);
  assert.deepEqual(half.awaitedSigners, [bob.publicKey]);
  const early = await net.client.submit(half);
  assert.equal(early.kind === "invalid" && early.problem.reason, "missing-signature");
  assert.throws(
    () => half.withSignature(bob.publicKey, alice.sign(half.statement)),
    /no signature/,
  );
  await net.run("sign", net.write("half.json", half.toText()), "--key", "dev:1");
  const whole = Deployment.parse(net.read("half.json"));
  assert.deepEqual(whole.toBytes(), half.signedBy(bob).toBytes());
  const fate = await net.client.submit(whole);
  assert.equal(fate.kind === "final" && fate.receipt.status, "executed");
});

test("a program's own purse is the payer's that is bound to it, as for the command", async () => {
  for (const [index, name] of ["#P", "payer (*) #P"].entries()) {
    const source = net.write(`own${index}.rho`, `new it in { {% it!(1) %}[${name}] }`);
    const program = await net.build(`own${index}`, source);
    const file = `own${index}-call.json`;
    await net.run("deploy", `own${index}.json`, "--key", "dev:0", "--out", file);
    const { purses } = program.call(net.network, { signers: [alice] }).intent;
    assert.deepEqual(purses, Deployment.parse(net.read(file)).intent.purses);
    const paidByBob = { signers: [alice] as const, purses: { payer: Purse.of(bob) } };
    assert.deepEqual(
      program.call(net.network, paidByBob).intent.purses.at(-1),
      new Purse(1, [bob], "", program),
    );
  }
});

test("a refusal is final, and its amounts are exact past 2^53", async () => {
  const amount = 2n ** 60n + 1n;
  const wallet = new Purse(1, [alice], "empty");
  const receipt = await net.deploy(transfer, { ...paying(newPayee(), amount), purses: { wallet } });
  assert.ok(receipt.status === "refused" && receipt.refusal.code === "short-of-funds");
  assert.equal(receipt.refusal.demand, amount);
});

test("every kind of argument arrives as it was meant", async () => {
  const echo = await net.build(
    "echo",
    net.write("echo.rho", "param x: Any\nnew out(`rho:io:stdout`) in { out!(x) }"),
  );
  const x: Data = [
    { set: ["\uFFFD", "😀", 10n, -9n, true, null, [1n, 2n], [1n]] },
    {
      map: [
        ["b", 3n],
        ["a", 2n],
      ],
    },
    { tuple: [{ uri: "rho:x" }, false] },
  ];
  const { output, outputData } = await net.deploy(echo, { signers: [alice], arguments: { x } });
  assert.deepEqual(output, [
    '[Set(Nil, true, -9, 10, "😀", "\uFFFD", [1], [1, 2]), {"a" : 2, "b" : 3}, (`rho:x`, false)]',
  ]);
  assert.deepEqual(encodeArguments(outputData as Data[]), encodeArguments([x]));
  const twice = [1n, 2n].map((tokens) => ["payee", tokens] as const);
  assert.throws(() => encodeArguments([{ map: twice }]), /twice/);
  assert.throws(() => encodeArguments([{ set: [1n, 2n, 1n] }]), /twice/);
});

test("a user's text forges no field of an event, and no kind passes for another", async () => {
  const source = "param x: Any\nnew out(`rho:io:stdout`) in { emit(x) | out!(x) }";
  const say = await net.build("say", net.write("say.rho", source));
  const bytes = (...each: number[]) => Uint8Array.from(each);
  const x = {
    tuple: [
      'L1", 900000, "x\\',
      10n,
      bytes(0x10),
      bytes(),
      [bytes()],
      { uri: "a`b" },
      -(2n ** 63n),
    ],
  };
  const { events, output } = await net.deploy(say, { signers: [alice], arguments: { x } });
  assert.deepEqual(
    events.map(({ data }) => data),
    [x],
  );
  assert.deepEqual(output, ['("L1", 900000, "x\\", 10, 10, , [], `a`b`, -9223372036854775808)']);
});

test("a contract's state is read as data, by key and in pages, and by the command line", async () => {
  const source = `param key: Any
    new take, rows in { publish take as "rows" | rows!(key, draw(payer, 9)) | rows!("other", ()) |
      contract take() = { for (@_, @stack <- rows) { Nil } until now() else { Nil } } }`;
  const table = await net.build("rows", net.write("rows.rho", source));
  const key = {
    tuple: [2n ** 60n + 1n, "a+b &", Uint8Array.of(1), { map: [[null, [true]]] }],
  } as const;
  const { id, height: minHeight } = await net.deploy(table, { signers: [bob], arguments: { key } });
  const name = { publisher: addressOf(bob), label: "rows" };

  const found = await net.client.state(name, { channel: "rows", key, minHeight });
  assert.equal(found.deployment, id);
  assert.deepEqual(found.messages, [{ channel: "rows", fields: [key, { tokens: 9n }] }]);
  const { cursor } = await net.client.state(name, { limit: 1, minHeight });
  const rest = await net.client.state(name, { cursor, minHeight });
  assert.deepEqual(
    [rest.messages.map(({ fields }) => fields[0]), rest.cursor],
    [["other"], undefined],
  );
  const printed = await net.run(
    "state",
    "dev:1",
    "rows",
    "--key",
    '"other"',
    "--min-height",
    String(minHeight),
  );
  assert.match(printed, /rows +"other", 0 tokens/);
});

test("every movement and event of a run over several cuts is found from its receipt", async () => {
  const source = `param n: Nat
    new c in { emit("first") | c!(n) | contract c(@i) = { if (i > 0) { c!(i - 1) } else { emit("last") } } }`;
  const long = await net.build("long", net.write("long.rho", source));
  const last = await net.deploy(long, { signers: [alice], arguments: { n: 200_000n } });
  const { receipts, debits, credits, events } = await net.client.run(last);
  const sum = (amounts: typeof debits) => amounts.reduce((all, { tokens }) => all + tokens, 0n);
  assert.ok(receipts.length > 1);
  assert.equal(sum(debits) - sum(credits), last.charge.spent + last.charge.held);
  assert.deepEqual(
    events.map(({ data }) => data),
    ["first", "last"],
  );

  const saved = await net.run("receipt", last.id, "--json");
  await net.run("verify", net.write("run.json", saved));
  await assert.rejects(
    net.run("verify", net.write("run.json", saved.replace('["first"', '["forged"'))),
  );
});

test("an old receipt is found at the one archive, and one that none has will not run", async (t) => {
  const { id } = await net.deploy(transfer, paying(newPayee()));
  const forgetful = Array<StandIn>(4).fill(saying(404, "unknown", "maybe-pruned"));
  const { client } = await clientWith(t, forgetful.slice(1));
  assert.equal((await client.receipt(id)).id, id);
  await assert.rejects((await clientWith(t, forgetful)).client.receipt(id), {
    reason: "maybe-pruned",
  });

  const pruned = await clientWith(t, [...Array<StandIn>(3).fill(saying(410, "pruned")), hangingUp]);
  const fate = await pruned.client.submit(transfer.call(net.network, paying(newPayee())));
  assert.equal(fate.kind === "unknown" && fate.problem.code, "pruned");
});

test("a call that does not fit its program is refused before it is signed", () => {
  const to = address(formatAddress(newPayee()));
  const call = (values: Record<string, Data>) => () =>
    transfer.call(net.network, { signers: [alice], arguments: values });
  assert.throws(call({ to }), /no value is given for parameter amount/);
  assert.throws(call({ to, amount: -1n }), /amount must be of sort Nat/);
  assert.throws(call({ to, amount: 1n, memo: "" }), /no parameter memo. It has to, amount/);
  assert.throws(() => SigningKey.parse(net.read("transfer.json")), /expected a tollgate-key file/);
});

test("a deployment gets past validators that fail or lie", async (t) => {
  const other = await net.deploy(transfer, paying(newPayee()));
  const rounds = [
    [hangingUp, silent, saying(503, "not-ready")],
    [saying(410, "expired"), saying(400, "invalid"), saying(429, "not-admitted")],
    [sending(other.proof), sending("junk"), saying(202, "pending")],
  ];
  for (const standIns of rounds) {
    const { client, asked } = await clientWith(t, standIns, { hedgeMs: 200 });
    const payment = transfer.call(net.network, paying(newPayee()));
    const fate = await client.submit(payment);
    assert.equal(fate.kind === "final" && fate.receipt.id, payment.id);
    assert.ok(asked.every((count) => count > 0));
  }
});

test("one validator's word that it expired is not believed, however often it is given", async (t) => {
  const standIns = [saying(410, "expired"), hangingUp, hangingUp, hangingUp];
  const { client } = await clientWith(t, standIns, { patienceMs: 1_500 });
  assert.equal(
    (await client.submit(transfer.call(net.network, paying(newPayee())))).kind,
    "unknown",
  );
});

test("nor with its window closed, when only the count of witnesses stands in the way", async (t) => {
  let lies = 0;
  const liar: StandIn = (...asked) => (lies++, saying(410, "expired")(...asked));
  const late: StandIn = (...asked) => (lies < 3 ? hangingUp : passingOn)(...asked);
  const standIns = [liar, late, late, late].map((each) => onlyAt(/batches/, each));
  const { client } = await clientWith(t, standIns);
  const window = { fromMs: Date.now() - 90_000, untilMs: Date.now() - 60_000 };
  await client.submit(transfer.call(net.network, { ...paying(newPayee()), window }));
  assert.ok(lies >= 3, "it took the liar's word");
});

test("a deployment whose window has closed is reported as expired", async () => {
  const window = { fromMs: Date.now() - 90_000, untilMs: Date.now() - 60_000 };
  const late = transfer.call(net.network, { ...paying(newPayee()), window });
  assert.deepEqual(await net.client.submit(late), { kind: "expired" });
});

test("a balance that is another purse's, too low a height or too old is not believed", async (t) => {
  const payee = newPayee();
  const [before, others] = await Promise.all([
    net.client.balance(payee),
    net.client.balance(addressOf(bob)),
  ]);
  const { height } = await net.deploy(transfer, paying(payee, 7n));
  const { client, asked } = await clientWith(t, [sending(others.proof), sending(before.proof)]);
  assert.equal((await client.balance(payee, height)).tokens, 7n);
  await client.balance(payee, height);
  assert.deepEqual(asked, [1, 1], "a liar is avoided");

  // With no request to wait for, the answers come before patience can run out.
  t.mock.method(Peer.prototype, "fetch", () => Promise.resolve(before.proof));
  const hasty = new Client(net.network, { patienceMs: 3_000 });
  t.mock.method(Date, "now", () => before.timeMs + 30_001);
  await assert.rejects(hasty.balance(payee), { reason: "stale" });
});

test("a stream resumes on another validator with no gap, repeat or stranger", async (t) => {
  const payee = newPayee();
  const stranger = await net.deploy(transfer, paying(newPayee()));
  const [first, second] = [
    await net.deploy(transfer, paying(payee)),
    await net.deploy(transfer, paying(payee)),
  ];
  const pageOf = (...receipts: (typeof first)[]) => {
    const out = new Encoder().u8(1);
    out.list(receipts, ({ height, proof }) => out.text(`${height}.0`).raw(proof));
    return onlyAt(/history/, sending(out.text(`${second.height}`).bool(false).nat(0).toBytes()));
  };
  const standIns = [pageOf(stranger), pageOf(first, first)];
  const { client } = await clientWith(t, standIns, { streamSilenceMs: 2_000 });
  const seen = [];
  for await (const { receipt } of client.events(payee, 0)) {
    if (seen.push(receipt.id) === 2) break;
  }
  assert.deepEqual(seen, [first.id, second.id]);

  const stop = new AbortController();
  const quiet = net.client.events(payee, second.height, stop.signal).next();
  stop.abort();
  assert.equal((await quiet).done, true);
  const gone = saying(410, "pruned");
  const archived = await clientWith(t, [gone, gone, gone]);
  const found = archived.client.events(payee, 1);
  assert.equal(((await found.next()).value as News).receipt.id, first.id);
  await found.return(undefined);
  const lacking = onlyAt(/history/, gone);
  const held = new AbortController();
  const unsure = await clientWith(t, [lacking, lacking, lacking, hangingUp], {
    patienceMs: 3_000,
    onBehind: () => held.abort(),
  });
  assert.equal((await unsure.client.events(payee, 1, held.signal).next()).done, true);
  const pruned = await clientWith(t, [lacking, lacking, lacking, lacking]);
  await assert.rejects(pruned.client.events(payee, 1).next(), { code: "pruned" });
});

test("a busy purse is caught up on from whole cuts, or from pages if no one proves those", async (t) => {
  const [payee, other] = [newPayee(), newPayee()];
  const pay = (to: string) => net.client.submit(transfer.call(net.network, paying(to)));
  const { height } = await net.deploy(transfer, paying(other));
  for (let round = 0; round < 3; round++)
    await Promise.all(Array.from({ length: 80 }, (_, i) => pay(i % 4 ? payee : other)));
  await net.deploy(transfer, paying(other));
  const catchUp = async (standIn: StandIn) => {
    const { client } = await clientWith(t, [standIn, standIn, standIn, standIn]);
    const seen: News[] = [];
    for await (const news of client.events(payee, height)) if (seen.push(news) === 180) break;
    return seen;
  };
  const cursors = new Set<string | null>();
  const fromCuts = await catchUp((response, asked) => {
    if (asked.url.pathname.endsWith("/history")) cursors.add(asked.url.searchParams.get("cursor"));
    return passingOn(response, asked);
  });
  const fromPages = await catchUp(onlyAt(/cuts/, sending("false")));

  const gist = (all: News[]) => all.map(({ cursor, receipt }) => [cursor, receipt.id]);
  assert.deepEqual(gist(fromCuts), gist(fromPages));
  assert.ok(cursors.size < 180 / 50, [...cursors].join());
  const stranger = new Committee(net.network);
  for (const { receipt } of fromCuts)
    assert.deepEqual(verifyReceipt(receipt.proof, stranger), receipt);
});

test("a name's stream has its publication, and what its program emits later", async () => {
  const source = `param due: Int
    new bell, ring in { publish bell as "bell/é" | contract bell() = { Nil } |
      ring!() at due | for (<- ring) { emit("rang") } }`;
  const bell = await net.build("bell", net.write("bell.rho", source));
  const hung = await net.deploy(bell, {
    signers: [bob],
    arguments: { due: BigInt(Date.now() + 3_000) },
  });
  const name = { publisher: addressOf(bob), label: "bell/é" };
  assert.equal((await net.client.published(name, hung.height)).pin, hung.id);
  const heard = [];
  for await (const { receipt } of net.client.events(name, 0, AbortSignal.timeout(60_000))) {
    heard.push(...receipt.events.map(({ value }) => value));
    if (heard.length > 0) break;
  }
  assert.deepEqual(heard, ['"rang"']);
});

test("the example bidder learns that it was outbid, and then that it won", async (t) => {
  const [auction, bid, close] = await Promise.all([
    net.build("auction"),
    net.build("bid"),
    net.build("close"),
  ]);
  const taunt = await net.build(
    "taunt",
    net.write(
      "taunt.rho",
      'param to: Address\nemit(to, ("won", "7", 200)) | emit(to, ("outbid", "7"))',
    ),
  );
  await net.run("key", "new", "carol.key");
  const carol = addressOf(SigningKey.parse(net.read("carol.key")));
  await net.deploy(transfer, paying(carol, 10_000n));
  const [lot, seller] = ["7", addressOf(alice)];
  const opened = await net.deploy(auction, {
    signers: [alice],
    arguments: { lot, proceeds: address(formatAddress(seller)), reserve: 100n, closeAt: 2n ** 50n },
  });
  const name = (label: string) => ({ publisher: seller, label, pin: opened.id });

  const script = resolve("clients/typescript/dist/examples/bidder.js");
  const words = [
    script,
    "net/network.json",
    "bid.json",
    "carol.key",
    seller,
    lot,
    "200",
    "250",
    "400",
  ];
  const bidder = spawn(process.execPath, words, {
    cwd: net.folder,
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(() => bidder.kill());
  const exit = once(bidder, "exit");
  const said = [];
  for await (const line of createInterface(bidder.stdout)) {
    said.push(line);
    if (line === "leading with 200") {
      await net.deploy(taunt, { signers: [bob], arguments: { to: address(formatAddress(carol)) } });
      await net.deploy(bid, {
        signers: [bob],
        arguments: { lot, amount: 300n },
        imports: { bid: name("bid/7") },
      });
    } else if (line === "leading with 400") {
      await net.deploy(close, {
        signers: [alice],
        arguments: { lot },
        imports: { close: name("close/7") },
      });
    }
  }
  assert.deepEqual(said, [
    "leading with 200",
    "outbid at 200",
    "250 does not lead",
    "leading with 400",
    "won at 400",
  ]);
  assert.deepEqual(await exit, [0, null]);
});
