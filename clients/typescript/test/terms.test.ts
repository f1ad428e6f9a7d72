// Reading a contract's terms from real validators, one of which may lie.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { base64, hex } from "@scure/base";
import { callProgram } from "../src/call-program.js";
import { Decoder, Encoder } from "../src/codec.js";
import { address, Purse, SigningKey } from "../src/index.js";
import { readSignature, writeSignature } from "../src/signature.js";
import { Devnet } from "./devnet.js";
import { clientOf, onlyAt, saying, sending } from "./stand-ins.js";
import { at } from "./vectors.js";
import { fetchOnceReady } from "./waiting.js";

const TERMS = /\/terms$|\/names\//;
const net = await Devnet.start();
after(() => net.stop());
const escrow = await net.build("escrow");
const shipper = SigningKey.development(0);
const payee = (user: number) => address(Purse.of(SigningKey.development(user)));

async function open(shipment: string, carrier: number) {
  const terms = {
    shipment,
    consignee: payee(3),
    carrier: payee(carrier),
    amount: 9n,
    deadline: 4_000_000_000_000n,
  };
  const { id } = await net.deploy(escrow, { signers: [shipper], arguments: terms });
  const answer = await fetchOnceReady(
    `${at(net.network.validators, 0).api}/v1/deployments/${id}/terms`,
  );
  return {
    id,
    terms,
    json: (await answer.json()) as { intent: string; code: string; program: object },
  };
}

const [real, decoy] = [await open("real", 1), await open("decoy", 2)];
const name = { publisher: Purse.of(shipper).address, label: "confirm/real" };
const lying = (fields: object) =>
  onlyAt(TERMS, sending(JSON.stringify({ ...real.json, ...fields })));
const otherCode = Buffer.from(real.json.code, "base64");
otherCode.write("PAID", otherCode.indexOf("paid"));
const forgeries = [
  lying({ intent: decoy.json.intent }),
  lying({ code: otherCode.toString("base64") }),
  lying({ program: { ...real.json.program, source: "Nil" } }),
];

test("terms are the same by name and by id, whatever one validator says", async (t) => {
  const evasions = [
    lying({ arguments: [] }),
    lying({ intent: undefined }),
    onlyAt(TERMS, saying(404, "unknown")),
  ];
  for (const liar of [...forgeries, ...evasions]) {
    for (const contract of [real.id, name]) {
      const { client } = await clientOf(net.network, t, [liar]);
      const terms = await client.terms(contract);
      assert.deepEqual(
        [terms.deployment, terms.program, terms.signers, terms.arguments],
        [real.id, escrow.hash, [name.publisher], real.terms],
      );
      assert.match(terms.uncheckedSource, /deposit\(pay, carrier\)/);
    }
  }
});

test("terms that do not hash to the id are not believed, though all validators give them", async (t) => {
  for (const liar of forgeries) {
    const { client } = await clientOf(net.network, t, [liar, liar, liar, liar], {
      patienceMs: 3_000,
    });
    await assert.rejects(client.terms(real.id));
  }
});

test("the receipt of a service's message is its whole run", async () => {
  const plain = "new bell in { publish bell | contract bell(@n: Nat) = { Nil } }";
  await net.deploy(await net.build("bell", net.write("bell.rho", plain)), { signers: [shipper] });
  const source = 'import bell\nservice "ringer" ends never { on start { bell!(1) } }';
  const out = await net.run("deploy", net.write("ringer.rho", source), "--dir", "net");
  const id = /"sent", \\?(\w+)/.exec(out)?.[1] ?? assert.fail(out);
  await net.reach(Number(/at height (\d+)/.exec(out)?.[1]));

  const run = await net.client.run(await net.client.receipt(id));
  assert.deepEqual(
    run.receipts.map(({ status }) => status),
    ["executed"],
  );
});

test("a service shows its terms, views, cells and rows, whatever one validator says", async (t) => {
  const source = `param first: Nat
    service "squares" ends never {
      cell base: Nat = first
      table squares: Nat -> Nat
      view of(n: Nat): Nat { return squares.get(n) else abort "no such square" }
      on start { squares.put(1, 1); squares.put(2, 4); squares.put(3, 9) }
    }`;
  const program = await net.build("squares", net.write("squares.rho", source));
  const { id, height } = await net.deploy(program, {
    signers: [shipper],
    arguments: { first: 7n },
  });
  const squares = { publisher: name.publisher, label: "squares" };
  const lie = JSON.stringify({ height, deployment: id, value: { int: "5" }, more: false });
  for (const liar of [sending(lie), saying(400, "bad-request", "aborted", "closed")]) {
    const { client } = await clientOf(net.network, t, [onlyAt(/query$/, liar)]);
    assert.equal((await client.view(squares, "of", [2n], height)).value, 4n);
    await assert.rejects(client.view(squares, "of", [8n]), {
      reason: "aborted",
      message: /no such square/,
    });
    assert.deepEqual((await client.cells(squares)).value, { base: 7n });
    const page = await client.rows(squares, "squares", { after: 1n, limit: 1, height: "newest" });
    assert.deepEqual([page.value, page.more], [[[2n, 4n]], true]);
    const terms = await client.terms(squares);
    assert.deepEqual([terms.arguments, terms.uncheckedSource], [{ first: 7n }, source]);
  }
});

test("the block that calls a method has the Java client's bytes", () => {
  const lines = readFileSync("vectors/calls.txt", "utf8").trim().split("\n").slice(1);
  assert.ok(lines.length > 0);
  for (const words of lines.map((line) => line.split(" "))) {
    const signature = Decoder.whole(hex.decode(at(words, 1)), readSignature);
    assert.equal(hex.encode(callProgram(signature)), at(words, 2));
  }
});

test("a method is called by name, whatever one validator says of it", async (t) => {
  const source = `purse owner
    service "till" ends never {
      method buy(feeMax: Nat, pay: Stack): Stack {
        deposit(pay.split(feeMax) else abort "too little", owner)
        return pay
      }
    }`;
  const program = await net.build("till", net.write("till.rho", source));
  const { id, height } = await net.deploy(program, { signers: [shipper] });
  const till = { publisher: name.publisher, label: "till" };
  const stack = { kind: "Stack", bound: 0, parts: [] } as const;
  const forged = writeSignature(
    {
      name: "buy",
      isPublic: true,
      isView: false,
      parameters: ["feeMax", "pay"].map((name) => ({ name, type: stack })),
      result: stack,
      cost: { steps: 99, room: 9, work: 9_999 },
    },
    new Encoder(),
  );
  const methods = [{ signature: base64.encode(forged.toBytes()) }];
  const lie = JSON.stringify({ deployment: id, program: { service: { methods } } });
  const { client } = await clientOf(net.network, t, [onlyAt(TERMS, sending(lie))]);

  client.relyOn(net.read("till.json"));
  const buy = await client.method(till, "buy", height);
  const signers = [SigningKey.development(1)] as const;
  const fate = await client.submit(
    buy.call(net.network, { signers, arguments: { feeMax: 30n, pay: 100n } }),
  );
  assert.ok(fate.kind === "final");
  assert.deepEqual(fate.receipt.output, ["70"]);
  assert.throws(() => buy.call(net.network, { signers, arguments: { pay: 1n } }), /feeMax/);
  const capped = { feeMax: 1n, pay: 1n, depositMax: 1n };
  assert.throws(() => buy.call(net.network, { signers, arguments: capped }), /no parameter/);
  await assert.rejects(client.method(till, "sell", height), /no method sell/);
  await assert.rejects(client.method(name, "buy", height), /no service/);
});
