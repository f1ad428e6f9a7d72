// Sums over pages, on four real validators, with writes between the pages.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  Committee,
  Purse,
  type Row,
  type RowsQuery,
  SigningKey,
  verifyRows,
} from "../src/index.js";
import { Devnet } from "./devnet.js";
import { clientOf, onlyAt, saying, sending } from "./stand-ins.js";

const ROWS = 1200;
const net = await Devnet.start();
after(() => net.stop());
const signers = [SigningKey.development(0)] as const;
const publisher = Purse.of(SigningKey.development(0)).address;
const book = { publisher, label: "book" };
const source = `service "book" ends never {
  table rows: Nat -> Int
  method fill(from: Nat) {
    each i in [0, 10, 20, 30, 40, 50, 60, 70, 80, 90] {
      each j in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { rows.put(from + i + j, 100) }
    }
  }
  method move(a: Nat, b: Nat) { rows.put(a, (rows.get(a) else 0) - 1); rows.put(b, (rows.get(b) else 0) + 1) }
}`;
await net.deploy(await net.build("book", net.write("book.rho", source)), {
  signers,
});

async function call(name: string, values: Record<string, bigint>) {
  const method = await net.client.method(book, name);
  await net.submit(method.call(net.network, { signers, arguments: values }));
}

const move = () => call("move", { a: 0n, b: BigInt(ROWS - 1) });
const sumOf = (rows: readonly Row[]) => rows.reduce((sum, [, row]) => sum + Number(row), 0);
await Promise.all(
  Array.from({ length: ROWS / 100 }, (_, i) => call("fill", { from: BigInt(100 * i) })),
);

test("the pages of a held height add up", async () => {
  const held = await net.client.hold();
  const first = await net.client.rows(book, "rows", { ...held, limit: 600 });
  await move();
  const rest = await net.client.rows(book, "rows", { ...held, limit: 600, after: 599n });
  assert.deepEqual([first.height, rest.height], [held.height, held.height]);
  assert.equal(sumOf([...first.value, ...rest.value]), 100 * ROWS);
  await assert.rejects(net.client.rows(book, "rows", { after: 599n }), /client\.hold\(\)/);
});

test("a whole table adds up under writes, though a validator holds nothing", async (t) => {
  const old = onlyAt(/holds$/, saying(404, "no-such-path", "no-such-path", "no such path"));
  const { client } = await clientOf(net.network, t, [old]);
  const done = new AbortController();
  const writing = (async () => {
    while (!done.signal.aborted) await Promise.all([move(), move()]);
  })();
  try {
    for (let round = 0; round < 5; round++) {
      const all = await client.allRows(book, "rows");
      assert.deepEqual([all.value.length, sumOf(all.value)], [ROWS, 100 * ROWS]);
    }
  } finally {
    done.abort();
    await writing;
  }
});

test("a cursor stays at the height of its first page", async () => {
  const queue = `new turn, line in { publish turn | line!(1) | line!(2) | line!(3) |
    contract turn() = { for (@n <- line) { line!(n) } until now() else { Nil } } }`;
  await net.deploy(await net.build("queue", net.write("queue.rho", queue)), { signers });
  const name = { publisher, label: "turn" };
  const first = await net.client.state(name, { limit: 1 });
  await net.run("deploy", net.write("turn.rho", "import turn\nturn!()"), "--import", "turn=dev:0");
  const rest = await net.client.state(name, { cursor: first.cursor });
  assert.deepEqual([rest.height, rest.messages.length], [first.height, 2]);
});

async function proofOf(query: RowsQuery): Promise<Uint8Array> {
  const [proof] = (await net.client.rows(book, "rows", query)).proofs ?? [];
  assert.ok(proof);
  return proof;
}

test("no liar can pass off another range, or do without a proof", async (t) => {
  const absence = await proofOf({ under: [5000n] });
  const { value, more, under } = verifyRows(absence, new Committee(net.network));
  assert.deepEqual([value, more, under], [[], false, [5000n]]);
  for (const lie of [sending(absence), saying(405, "wrong-method")]) {
    const liar = onlyAt(/rows$/, lie);
    const { client } = await clientOf(net.network, t, [liar, liar, liar, liar]);
    await assert.rejects(client.rows(book, "rows", { under: [7n] }));
    const one = await clientOf(net.network, t, [liar]);
    assert.deepEqual((await one.client.rows(book, "rows", { under: [7n] })).value, [[7n, 100n]]);
  }
});

test("a row from before an upgrade is blank in its new columns", async () => {
  const sourceOf = (columns: string, values: string) => `purse owner
    service "grown" ends never upgradable<16> by owner after 0 {
      table t: Nat -> (a: Nat, b: Nat${columns})
      on start { t.put(1, (2, 3${values})) }
    }`;
  await net.deploy(await net.build("grown", net.write("grown.rho", sourceOf("", ""))), { signers });
  const wide = sourceOf(", c: String<4>, d: Option<Address>", ', "x", none');
  await net.run("upgrade", "dev:0", "grown", net.write("wide.rho", wide));
  await move();
  await move();
  const { value } = await net.client.rows({ publisher, label: "grown" }, "t");
  assert.deepEqual(value, [[1n, { tuple: [2n, 3n, "", []] }]]);
});

test("no other height passes for the one that was asked for", async (t) => {
  await assert.rejects(net.client.rows(book, "rows", { height: 0 }), { reason: "height-gone" });
  const old = onlyAt(/rows$/, sending(await proofOf({})));
  const { client } = await clientOf(net.network, t, [old, old, old, old]);
  await assert.rejects(client.rows(book, "rows", { height: 8 }), { reason: "height-gone" });
});
