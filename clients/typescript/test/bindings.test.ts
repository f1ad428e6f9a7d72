// Each wrong use here must fail twice: `tsc` fails the build if it accepts one, and it throws.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after, test } from "node:test";
import {
  Account,
  type Address,
  type Bindings,
  checkAddress,
  Deployment,
  formatAddress,
  payment,
  Purse,
  referencesOf,
  replaceOwners,
  TOKEN,
  SigningKey,
  verifyParticulars,
  WebKey,
} from "../src/index.js";
import { Decoder, Encoder, MalformedError } from "../src/codec.js";
import { TypedCall } from "../src/typed-call.js";
import { Devnet } from "./devnet.js";
import { until } from "./waiting.js";
import kinds from "./kinds.bindings.js";

const SOURCE = resolve("clients/typescript/test/kinds.rho");

const net = await Devnet.start();
after(() => net.stop());
const [owner, bob] = [SigningKey.development(0), SigningKey.development(1)];
const bobs = formatAddress(Purse.of(bob).address);
const asBob = { signers: [bob] } as const;
const name = { publisher: Purse.of(owner).address, label: "kinds" };
const program = await net.build("kinds", SOURCE);
await net.deploy(program, { signers: [owner] });
const service = await net.client.service(kinds, name);
const { methods, views, tables } = service;

async function valueOf<T>(call: TypedCall<T>): Promise<T> {
  const outcome = await call.submit();
  assert.ok(outcome.kind === "executed", "message" in outcome ? outcome.message : outcome.kind);
  await net.reach(outcome.receipt.height);
  return outcome.value;
}

test("the command writes the bindings that these tests are compiled against", async () => {
  const kept = readFileSync(SOURCE.replace(".rho", ".bindings.ts"), "utf8");
  const expected = kept.replaceAll(kinds.program, program.hash);
  assert.equal(await net.run("bindings", SOURCE, "--typescript"), expected);
  assert.equal(await net.run("bindings", "kinds.json", "--typescript"), expected);
  const block = resolve("examples/services/bid.rho");
  await assert.rejects(net.run("bindings", block, "--typescript"), /has no service/);
});

test("a result has the source's names, and an abort the service's text", async () => {
  const result: { who: Address; count: bigint } = await valueOf(
    methods.bid({ load: 1n, note: "é", bond: 5n }, asBob),
  );
  assert.deepEqual(result, { who: bobs, count: 5n });
  assert.deepEqual(await valueOf(methods.change({ pay: 9n }, asBob)), { left: 7n, kept: 2n });
  assert.equal((await views["constructor'"]()).value, 2n);
  const outcome = await methods.bid({ load: 0n, note: "", bond: 1n }, asBob).submit();
  assert.ok(outcome.kind === "aborted");
  assert.match(outcome.message, /no such load/);
});

test("a sponsored caller finds its call in its history, with its method and arguments", async () => {
  const driver = SigningKey.development(7);
  const outcome = await methods
    .add({ amount: 0n }, { signers: [driver, bob], purses: { payer: Purse.of(bob) } })
    .submit();
  assert.ok(outcome.kind === "executed");
  const { id, height } = outcome.receipt;
  await net.reach(height);
  const { items } = await net.client.history(Purse.of(driver).address);
  const found = (await net.client.particulars(items.map((it) => it.receipt))).get(id);
  assert.ok(found);
  assert.deepEqual(found.signers, [Purse.of(driver).address, Purse.of(bob).address]);
  assert.deepEqual(found.call, { service: service.name, method: "add" });
  assert.deepEqual(found.arguments, [{ name: "amount", value: 0n }]);
  assert.deepEqual(found.purses[0], { name: "payer", address: Purse.of(bob).address });

  const unaccepted = await net.client.particulars([{ ...outcome.receipt, status: "running" }]);
  assert.deepEqual(unaccepted.get(id)?.arguments, [{ value: 0n }], "no name was compared");

  const birth = await net.client.receipt(service.name.pin);
  const other = (await net.client.particulars([birth])).get(birth.id);
  assert.ok(other && other.call === undefined);
  assert.deepEqual(verifyParticulars(outcome.receipt, found.bytes), found);
  assert.deepEqual(verifyParticulars(id, found.bytes), { ...found, arguments: [{ value: 0n }] });
  assert.throws(() => verifyParticulars(id, other.bytes), /another's/);
  assert.throws(() => verifyParticulars(id, { ...found.bytes, code: other.bytes.code }), /signed/);
});

test("a payment has its payer's reference, and a forged one is dropped", async () => {
  const order = { signers: [owner], to: bobs, amount: 5n, reference: '=1, "é"\n' } as const;
  const paid = await net.submit(payment(net.network, order));
  const [payee, payer] = [Purse.of(bob).address, name.publisher];
  assert.deepEqual(referencesOf(paid), [
    { payee, asset: TOKEN, amount: 5n, text: order.reference, emitter: paid.id, payer },
  ]);
  assert.throws(() => payment(net.network, { ...order, reference: "é".repeat(71) }), /140/);
  const printed = await net.run("transfer", "5", "--to", bobs, "--reference", "7", "--json");
  assert.equal((JSON.parse(printed) as { program: string }).program, paid.program);

  assert.deepEqual(referencesOf({ ...paid, events: [...paid.events, ...paid.events] }), []);
  assert.deepEqual(referencesOf({ ...paid, id: service.name.pin })[0]?.payer, undefined);
  const toOther = paid.events.map((it) => ({ ...it, topic: payer }));
  assert.deepEqual(referencesOf({ ...paid, events: toOther }), []);
  const withOneLessDrawn = { ...paid, bound: paid.bound + 1n };
  assert.deepEqual(referencesOf(withOneLessDrawn), [], "fuel backs no reference");
});

test("a debit of a purse that may not have signed gives no payer's reference", async () => {
  const order = { signers: [owner], to: bobs, amount: 5n, reference: "A" } as const;
  const paid = await net.submit(payment(net.network, order));
  const other = Purse.of(SigningKey.development(5)).address;
  // As if another had signed and paid the fuel, and a service had collected from the purse.
  const collected = {
    ...paid,
    debits: [
      { purse: other, tokens: paid.bound + paid.surcharge.deposit + paid.surcharge.fee },
      { purse: name.publisher, tokens: 5n },
    ],
    credits: paid.credits.map((it) => (it.purse === name.publisher ? { ...it, purse: other } : it)),
    events: paid.events.map((it) => ({ ...it, emitter: { deployment: paid.id, signer: other } })),
  };
  const payersIn = (program: string) =>
    referencesOf({ ...collected, program }).map((it) => it.payer);
  assert.deepEqual(payersIn(program.hash), [undefined]);
  assert.deepEqual(payersIn(paid.program), [name.publisher], "this block collects nothing");
});

test("a call that has run is executed, though its result does not fit the bindings", async () => {
  const { deployment } = methods.add({ amount: 0n }, asBob);
  const receipt = await net.submit(deployment);
  const older = new TypedCall(net.client, deployment, [], { list: { oneOf: ["Open"] }, max: 2 });
  const ending = older.endingIn({ ...receipt, outputData: [["Open", "Lost"]] });
  assert.ok(ending.kind === "executed");
  assert.deepEqual(ending.value, ["Open", "Lost"]);
  assert.match(ending.misfit ?? "", /write them again/);
  assert.equal((await older.submit()).kind, "executed");
});

test("a stranger's serial of 2^60 leaves particulars readable", async (t) => {
  const [stranger, unused] = [SigningKey.development(5), SigningKey.development(6)];
  // Only an account whose keys have changed may list approvers.
  const first = Account.first(stranger);
  const next = first.withOwners([stranger, SigningKey.development(25)], 1);
  const change = await net.submit(replaceOwners(net.network, first, next));
  await net.client.owners(first.address, change.height);
  const plain = payment(net.network, { signers: [stranger], to: bobs, amount: 1n, reference: "A" });
  const encode = Object.getOwnPropertyDescriptor(Encoder.prototype, "nat")?.value as Encoder["nat"];
  t.mock.method(Encoder.prototype, "nat", function (this: Encoder, value: number) {
    return value === 2 ** 60 ? this.tokens(BigInt(value)) : encode.call(this, value);
  });
  const intent = {
    ...plain.intent,
    approvers: [[{ key: stranger.publicKey, serial: 0 }]],
    seats: [{ name: unused.publicKey, approvers: [{ key: unused.publicKey, serial: 2 ** 60 }] }],
  };
  const odd = await net.submit(
    Deployment.unsigned(intent, Reflect.get(plain, "program") as Uint8Array).fundedBy(stranger),
  );
  t.mock.restoreAll();
  const found = await net.client.particulars([odd]);
  assert.deepEqual(found.get(odd.id)?.signers, [Purse.of(stranger).address]);

  // An intent that cannot be read at all is left out, and no validator is blamed.
  t.mock.method(Decoder.prototype, "roughNat", () => {
    throw new MalformedError("unreadable");
  });
  const birth = await net.client.receipt(service.name.pin);
  assert.deepEqual([...(await net.client.particulars([odd, birth])).keys()], [birth.id]);
});

test("a call that is submitted twice runs once, and wide numbers are exact", async () => {
  const call = methods.add({ amount: 2n ** 63n }, asBob);
  assert.deepEqual([await valueOf(call), await valueOf(call)], [2n ** 63n, 2n ** 63n]);
  assert.equal(await valueOf(methods.add({ amount: -1n }, asBob)), 2n ** 63n - 1n);
  const least = 2n ** 63n - 1n - 2n ** 255n;
  assert.equal(await valueOf(methods.add({ amount: -(2n ** 255n) }, asBob)), least);
  assert.equal((await service.cells()).value.total, least);
});

test("lists, bytes and texts come back as they went", async () => {
  const all = [
    { "to'": bobs, data: Uint8Array.of(0x12, 0x34), text: '"), (\\ \n😀' },
    { "to'": bobs, data: new Uint8Array(), text: "" },
  ];
  assert.deepEqual(await valueOf(methods.mirror({ all }, asBob)), all);
  assert.deepEqual(await valueOf(methods.mirror({ all: [] }, asBob)), []);
});

test("names that mean something in TypeScript are only names", async () => {
  const größe = Uint8Array.of(7);
  for (const word of ["ab", "abc"]) {
    const call = methods.delete({ "new'": word, constructor: [-4n, true], größe }, asBob);
    assert.equal(await valueOf(call), null);
  }
  assert.deepEqual((await tables.pairs.rows({ under: [-4n] })).value, [
    { key: [-4n, true], row: größe },
  ]);
  assert.equal((await tables.words.get("ab")).value, null);
  assert.equal((await tables.words.get("a")).value, undefined);
  await valueOf(methods.then({ function: 3n, "toString'": "x" }, asBob));
  assert.deepEqual((await service.cells()).value.__proto__, { class: 3n, length: "x" });
  const x = { ["__proto__"]: -1n, tuple: true };
  assert.deepEqual((await views.typeof({ x })).value, x);
});

test("a key that cannot be exported calls, with a sponsor's fuel, and lists its own rows", async () => {
  const key = await WebKey.generate();
  await assert.rejects(crypto.subtle.exportKey("pkcs8", key.pair.privateKey));
  const bidder = Purse.of(key);
  const sponsored = { signers: [key], purses: { payer: Purse.of(owner) } } as const;
  for (const load of [7n, 8n]) {
    const call = methods.bid({ load, note: "mine", bond: 0n }, sponsored);
    await assert.rejects(call.submit(), /not yet signed by/);
    const outcome = await call.submit(call.deployment.sponsoredBy(owner));
    assert.ok(outcome.kind === "executed");
    await net.reach(outcome.receipt.height);
  }
  const held = await net.client.hold();
  const first = await tables.bids.rows({ ...held, under: { bidder }, limit: 1 });
  const key7 = { bidder: formatAddress(bidder.address), load: 7n };
  assert.deepEqual(first.value, [{ key: key7, row: { note: "mine", bond: 0n } }]);
  assert.ok(first.more);
  const rest = await tables.bids.rows({ ...held, under: { bidder }, after: key7 });
  const all = await tables.bids.all({ under: { bidder } });
  assert.deepEqual(all.value, [...first.value, ...rest.value]);
  assert.deepEqual([rest.value.map((each) => each.key.load), rest.more], [[8n], false]);

  const purses = { payer: bidder, wallet: bidder };
  const greedy = methods.bid({ load: 9n, note: "", bond: 1n }, { ...asBob, purses });
  await assert.rejects(
    greedy.signed().then((it) => it.signedWith(key)),
    /only fuel and deposit/,
  );
});

test("a wrong member, name or type fails tsc, and throws", async () => {
  const bid = { load: 1n, note: "", bond: 1n };
  const row = { "to'": bobs, data: new Uint8Array(), text: "" };
  const hexadecimal = Purse.of(bob).address;
  const wrong: [() => unknown, RegExp][] = [
    // @ts-expect-error -- no such method
    [() => (methods.bidd as () => void)(), /not a function/],
    // @ts-expect-error -- a view is no method
    [() => (methods.typeof as () => void)(), /not a function/],
    // @ts-expect-error -- a number may be rounded
    [() => methods.bid({ ...bid, load: 1 }, asBob), /bid.load has the type Nat/],
    // @ts-expect-error -- no such parameter
    [() => methods.bid({ ...bid, lode: 1n }, asBob), /bid has no lode/],
    // @ts-expect-error -- it has no parameters
    [() => methods.close({ now: true }, asBob), /close has no now/],
    // @ts-expect-error -- one is left out
    [() => methods.bid({ load: 1n, note: "" }, asBob), /bid.bond is missing/],
    // @ts-expect-error -- an address needs its checksum
    [() => methods.mirror({ all: [{ ...row, "to'": hexadecimal }] }, asBob), /no checksum/],
    // @ts-expect-error -- not the key's first column
    [() => tables.bids.rows({ under: { load: 1n } }), /under has no load/],
    // @ts-expect-error -- only a part of the key
    [() => tables.bids.get({ bidder: bobs }), /key.load is missing/],
    // @ts-expect-error -- the columns are swapped
    [() => tables.pairs.get([true, 1n]), /key.0 has the type Int/],
    // @ts-expect-error -- a view's arguments are needed
    [() => views.typeof(), /typeof.x is missing/],
    // These have the right type in TypeScript.
    [() => methods.bid({ ...bid, load: -1n }, asBob), /from 0 to/],
    [() => methods.bid({ ...bid, note: "é".repeat(9) }, asBob), /String<16>/],
    [() => methods.add({ amount: 2n ** 255n }, asBob), /256 bits/],
    [() => methods.mirror({ all: [row, row, row] }, asBob), /at most 2/],
    [() => methods.mirror({ all: [{ ...row, "to'": `${bobs}q` }] }, asBob), /mistyped/],
    [() => checkAddress(`${bobs}q`), /mistyped/],
  ];
  for (const [use, message] of wrong) await assert.rejects(Promise.resolve().then(use), message);
  // @ts-expect-error -- a result has its type
  const pot: string = (await service.cells()).value.pot;
  assert.equal(typeof pot, "bigint");
});

test("a live service must have all that the bindings have, and may have more", async () => {
  const { add } = kinds.methods;
  const others: [Partial<Bindings>, RegExp][] = [
    [{ methods: { add: { ...add, result: "Int" } } }, /is \(amount: Wide\): Wide, not .*: Int/],
    [{ methods: { add: { ...add, parameters: [["n", "Wide"]] } } }, /not \(n: Wide\)/],
    [{ views: { add } }, /it has no view add/],
    [{ cells: { total: "Nat" } }, /its cell total is Wide, not Nat/],
    [{ tables: { words: { key: "String<9>", row: [] } } }, /its table words is String<8> -> \(\)/],
  ];
  for (const [other, message] of others)
    await assert.rejects(net.client.service({ ...kinds, ...other }, name), message);
  const hasSameCode = async (hash: string) =>
    (await net.client.service({ ...kinds, program: hash, cells: {} }, name)).hasSameCode;
  assert.deepEqual([await hasSameCode(program.hash), await hasSameCode("")], [true, false]);
});

test("neither calls nor reads go to a later holder of the name", async () => {
  // A busy machine may miss a short life. That uses the label up, so each try has its own publisher.
  let user = 76;
  const signersNow = () => [SigningKey.development(user)] as const;
  const labelNow = () => ({ publisher: Purse.of(signersNow()[0]).address, label: "kinds" });
  const source = await readFile("clients/typescript/test/kinds.rho", "utf8");
  let brief: typeof service | undefined;
  for (let lifeMs = 8_000; brief === undefined; lifeMs *= 2) {
    assert.ok(lifeMs < 200_000);
    user++;
    const file = `${net.folder}/brief${lifeMs}.rho`;
    await writeFile(file, source.replace("4_000_000_000_000", String(Date.now() + lifeMs)));
    await net.deploy(await net.build(`brief${lifeMs}`, file), { signers: signersNow() });
    brief = await net.client.service(kinds, labelNow()).catch(() => undefined);
  }
  const [signers, label] = [signersNow(), labelNow()];
  const gone = () =>
    net.client.published(label).then(
      () => false,
      () => true,
    );
  await until("it has ended", gone);
  assert.notEqual((await net.deploy(program, { signers })).status, "executed");
  assert.equal((await brief.methods.add({ amount: 1n }, asBob).submit()).kind, "refused");

  // Only earlier rules give a label again. Such a handle then has a live label and an old pin.
  Object.assign(brief.name, name);
  await assert.rejects(brief.cells(), /now names another service/);
  const saved = JSON.parse(JSON.stringify(brief.name)) as typeof brief.name;
  await assert.rejects(net.client.service(kinds, saved), /now names another service/);
  assert.equal((await brief.methods.add({ amount: 1n }, asBob).submit()).kind, "refused");
});

test("a pin that is given is never replaced", async () => {
  const { client } = net;
  const uses = (pinned: typeof service.name) => [
    () => client.service(kinds, pinned),
    () => client.method(pinned, "add"),
    () => client.published(pinned),
    () => client.terms(pinned),
    () => client.cells(pinned),
    () => client.rows(pinned, "words"),
    () => client.view(pinned, "constructor'"),
  ];
  for (const use of uses(service.name)) await use();
  for (const use of uses({ ...service.name, pin: program.hash }))
    await assert.rejects(use, /now names another service/);
});

test("columns of one type must have the order of the bindings", async () => {
  const order = [
    ["price", "Nat"],
    ["count", "Nat"],
  ] as const;
  const none = { program: "", methods: {}, views: {}, cells: {}, tables: {} };
  const members: Partial<Bindings>[] = [
    { cells: { last: order } },
    { cells: { apart: [["lot", [["name", "Bool"], order[0]]], order[1]] } },
    { tables: { all: { key: "String<8>", row: { list: order, max: 2 } } } },
    { methods: { place: { parameters: [["given", order]], result: [] } } },
    { views: { latest: { parameters: [], result: order } } },
  ];
  for (const label of ["price: Nat, count: Nat", "count: Nat, price: Nat"]) {
    const source = `type Order = (${label}) // type Order = (price: Nat, count: Nat)
      service "${label}" ends never {
        cell last: Order
        cell apart: (lot: (name: Bool, ${label.replace(",", "),")})
        table all: String<8> -> List<Order, 2>
        method place(given: (${label})) { last = given }
        view latest(): Order { return last }
      }`;
    await net.deploy(await net.build("book", net.write("book.rho", source)), { signers: [owner] });
    for (const member of members) {
      const found = net.client.service({ ...none, ...member }, { ...name, label });
      await (label.startsWith("price")
        ? found
        : assert.rejects(found, /price, count, in that order/));
    }
  }
});

test("terms by id tell of an upgradable service's admin, and of what is posted", async () => {
  const meter = await net.build("meter", resolve("examples/services/meter.rho"));
  const { id } = await net.deploy(meter, { signers: [owner], arguments: { noticeMs: 600_000n } });
  await net.run("upgrade", "dev:0", "meter", resolve("examples/services/meter-2.rho"));
  await until("it is posted", async () => (await net.client.terms(id)).posted !== undefined);
  assert.equal((await net.client.terms(id)).admin, name.publisher);
});

test("a purse is not left out beside a signer who has none", () => {
  const signers = [owner, bob] as const;
  assert.throws(() => methods.change({ pay: 5n }, { signers }), /wallet is left out/);
  const payer = new Purse(2, [owner, bob]);
  assert.throws(() => methods.change({ pay: 5n }, { signers, purses: { payer } }), /is left out/);
  methods.change({ pay: 5n }, { signers, purses: { wallet: Purse.of(bob) } });
});

test("a deployment that was received draws on a key only if that is agreed", async () => {
  for (const signers of [[owner, bob.publicKey], [bob.publicKey]] as const) {
    const call = methods.change({ pay: 5n }, { signers, purses: { wallet: Purse.of(bob) } });
    const received = Deployment.parse(call.deployment.toText());
    assert.throws(() => received.signedBy(bob), /fundedBy/);
    await assert.rejects(received.signedWith(bob), /fundedBy/);
    assert.deepEqual(
      received.allowingFaults().fundedBy(bob).toBytes(),
      call.deployment.signedBy(bob).toBytes(),
    );
  }
});

test("no asset but the token is drawn unless it is named", async () => {
  const source = `service "mint" ends never { asset coin
    method melt(pay: Stack<coin>) { burn(pay) } }`;
  await net.deploy(await net.build("mint", net.write("mint.rho", source)), { signers: [owner] });
  const melt = await net.client.method({ ...name, label: "mint" }, "melt");
  const call = { ...asBob, arguments: { pay: 5n } };
  assert.throws(() => melt.call(net.network, call), /add assets: \{ pay:/);
  melt.call(net.network, { ...call, assets: melt.assets });
});

// It ends the service that the other tests share, so it comes last.
test("a method that takes and returns nothing can be called", async () => {
  await valueOf(methods.close({}, asBob));
});
